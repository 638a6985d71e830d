#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "sim/simulation.h"

namespace shardnat::sim {

// Collects the shards' counts as their usage services do, and bounds them by what the network has
// carried. A VM is billed for each delivered packet whose original has reached only owners and was
// not lost between two shards, unless a shard has stopped before the next collection. All VMs
// together are billed for at most the originals that have reached a shard.
class UsageChecker {
 public:
  // It must not be destroyed while `simulation` runs.
  explicit UsageChecker(Simulation& simulation);

  // It is also called periodically.
  void CheckCounts();

 private:
  using BytesBySender = std::array<uint64_t, 2>;  // Indexed by Side.

  struct Transit {
    size_t size = 0;
    bool may_be_unbilled = false;
    std::map<Node, uint64_t> run_numbers;  // Of the shards that it has reached.
  };

  void ScheduleCheck();
  void RecordArrival(Node node, Bytes datagram);
  void RecordLostRelay(const Message& message);
  void CollectCounts();
  // Adds `packet` to `min_bytes_` if it must be billed. Returns false while that is not known.
  bool ResolveTransit(const SentPacket& packet, const Transit& transit);

  Simulation& simulation_;
  Cluster& cluster_;
  std::map<PacketId, Transit> transits_;
  absl::flat_hash_set<std::string> relayed_datagrams_;
  std::map<VmId, BytesBySender> counted_bytes_;
  std::map<VmId, BytesBySender> min_bytes_;
  BytesBySender max_bytes_{};
};

}  // namespace shardnat::sim
