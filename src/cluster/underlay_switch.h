#pragma once

#include <memory>
#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "bpf/object.h"
#include "cluster/manifest.h"
#include "cluster/switch_table.h"

namespace shardnat::cluster {

// The packets from one machine to another, optionally only those of some TCP or UDP ports.
struct Link {
  std::string source;
  std::string destination;
  PortRange source_ports;
  PortRange destination_ports;
  // Unless 0, a cut diverts the packets to this interface of the operator's namespace instead of
  // dropping them. Another cut that drops them takes precedence.
  uint32_t relay_interface_index = 0;
  bool excludes_tunnel = false;  // Its datagrams share their ports with the control links.
};

// The underlay: a veth pair from each machine's eth0 to a port in the operator's namespace, and BPF
// programs that forward between the ports. It drops the packets of a fault, so a sender sees no
// error. It outlives this object. See journal/underlay-switch.md.
//
// Each veth device has a receive ring for each CPU. So a CPU carries the packets that it sends
// through every XDP program on their path, and never fills a ring that another CPU has to empty.
class UnderlaySwitch {
 public:
  // Creates the switch if the operator's namespace has none. `manifest` must outlive the result.
  // Only ConnectMachine() needs `loads_programs`. Their verification can take 250 ms, which would
  // delay a fault.
  static absl::StatusOr<UnderlaySwitch> Open(const Manifest& manifest, bool loads_programs = false);

  // Creates the eth0 of `machine`, and sets it up. A remote machine only gets its route.
  absl::Status ConnectMachine(const Machine& machine) const;

  // An isolated machine sends and receives nothing.
  void SetIsolated(const Machine& machine, bool is_isolated) const;

  // The caller must serialize these with the calls of other threads and processes.
  absl::Status AddCut(CutId cut, std::span<const Link> links) const;
  void RemoveCut(CutId cut) const;  // Or kAllCuts.

 private:
  UnderlaySwitch(const Manifest& manifest, std::unique_ptr<bpf::Object> programs,
                 std::span<SwitchPort> ports)
      : manifest_(&manifest), programs_(std::move(programs)), ports_(ports) {}

  SwitchPort& GetPort(const Machine& machine) const { return ports_[machine.GetUnderlayNumber()]; }
  absl::Status PrepareForXdp(const Machine& machine) const;
  absl::Status AddRule(CutId cut, const Link& link) const;

  const Manifest* manifest_;
  std::unique_ptr<bpf::Object> programs_;
  std::span<SwitchPort> ports_;
};

// The name of the peer of the machine's eth0.
std::string GetSwitchPortName(const Machine& machine);

}  // namespace shardnat::cluster
