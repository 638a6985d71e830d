#pragma once

#include "sim/address_checker.h"
#include "sim/administrator.h"
#include "sim/cluster.h"
#include "sim/replica_checker.h"
#include "sim/stranded_packets.h"
#include "sim/traffic.h"

namespace shardnat::sim {

// A cluster of real protocol cores in a simulated environment. Equal options and equal calls give
// equal runs. Time passes only in RunFor(), RunUntil() and the methods below that wait. Safety and
// replica checks run throughout, and add to violations(). See docs/testing.md.
class Simulation : public World {
 public:
  // Starts every node and VM, and waits until the cluster is healthy.
  explicit Simulation(const Options& options);

  Network& network() { return network_; }
  StoreService& store() { return store_; }
  Cluster& cluster() { return cluster_; }
  Administrator& administrator() { return administrator_; }
  Traffic& traffic() { return traffic_; }
  SafetyChecker& safety_checker() { return safety_checker_; }
  const AddressChecker& address_checker() const { return address_checker_; }
  ReplicaChecker& replica_checker() { return replica_checker_; }

  // The initial VM of `tenant` (from 1) on `host` (from 0). Tenants share inside addresses.
  Vm GetVm(int tenant = 1, int host = 0) const;
  // The home of the flow's bucket in the store's map.
  SliceId GetHomeSlice(const FlowSpec& spec) const;
  // Returns `spec` with a remote address for which `slice` is the home. There must be one.
  FlowSpec PlaceOnSlice(FlowSpec spec, SliceId slice) const;
  // The store's current records. `flow` must have a public endpoint.
  store::SliceRecord GetSlice(SliceId slice) const;
  store::SliceRecord GetSlice(const Flow& flow) const;

  // These wait, and return whether the condition was reached.
  [[nodiscard]] bool WaitUntilHealthy(Duration timeout = 3s);
  // Healthy, and every running, active shard owns its native slices.
  [[nodiscard]] bool WaitForFailback(Duration timeout = 70s);
  // Whether one packet from `side` arrives, with no retransmission.
  [[nodiscard]] bool ProbeFlow(const Flow& flow, Side side, Duration timeout = 1s);
  // Probes from the server, then from the VM.
  [[nodiscard]] bool AuditFlow(const Flow& flow);

  // Opens a flow and waits until it is established or refused, or for `timeout`.
  const Flow& ConnectFlow(const FlowSpec& spec, Duration timeout = 1s);

 private:
  bool HasFailedBack() const;

  Network network_;
  StoreService store_;
  Cluster cluster_;
  Administrator administrator_;
  SafetyChecker safety_checker_;
  Traffic traffic_;
  ReplicaChecker replica_checker_;
  AddressChecker address_checker_{*this, cluster_, traffic_};
  StrandedPackets stranded_packets_{*this, network_, cluster_, traffic_};
  std::vector<Vm> initial_vms_;
};

}  // namespace shardnat::sim
