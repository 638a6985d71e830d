#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/address.h"
#include "bench/switch/port.h"
#include "bench/switch/routes.h"
#include "bpf/object.h"

namespace shardnat::bench {

// Forwards IPv4 packets by destination among this network namespace's interfaces and the Ports.
//
// A NIC's driver receives raw frames, but a socket on a veth sends socket buffers. That would spare
// a kernel gateway their allocation and burden an XDP gateway with their conversion. So port N
// sends on the veth "port-N", and the switch's XDP program takes the frames from its peer
// "relay-N".
class Switch {
 public:
  static absl::StatusOr<Switch> Create(uint32_t port_count);

  // Of the routes that match a packet, the first that was added wins.
  absl::Status AddInterfaceRoute(Ipv4Prefix prefix, const std::string& interface_name);
  absl::Status AddRoute(const SwitchRoute& route);

  Port& GetPort(uint32_t index) { return ports_.at(index); }

 private:
  Switch() = default;

  std::unique_ptr<bpf::Object> object_;
  std::span<SwitchRoute> unused_routes_;
  std::vector<Port> ports_;
};

}  // namespace shardnat::bench
