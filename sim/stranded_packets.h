#pragma once

#include "absl/container/flat_hash_map.h"
#include "sim/cluster.h"

namespace shardnat::sim {

// Finds the packets that a failure has stranded: a link has lost the original, or its copy was
// replayed while the original had last been sent to a node that has failed or is cut off. It reads
// only the network and the faults, and no state of the product.
class StrandedPackets {
 public:
  StrandedPackets(const World& world, const Network& network, const Cluster& cluster,
                  Traffic& traffic)
      : world_(world), network_(network), cluster_(cluster), traffic_(traffic) {}

  // Call it with each datagram that a node sends. It calls Traffic::RecordStrandedPacket().
  void RecordDatagram(const Message& message, bool is_lost);
  void ObserveStore(const store::ClusterState& state);

 private:
  struct Hop {
    Node to;
    uint64_t run_number = 0;  // Of the process on `to`.
    bool was_running = false;
  };

  struct Replicas {
    store::SliceRecord record;
    std::vector<Ipv4Prefix> prefixes;
    Time start_time;  // Of the newest.
  };

  bool HasFailed(const Hop& hop) const;
  void RecordPacket(PacketId id);

  const World& world_;
  const Network& network_;
  const Cluster& cluster_;
  Traffic& traffic_;
  absl::flat_hash_map<PacketId, Hop> last_hops_;  // Of the originals.
  std::map<SliceId, Replicas> replicas_;
};

}  // namespace shardnat::sim
