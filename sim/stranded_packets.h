#pragma once

#include "absl/container/flat_hash_map.h"
#include "sim/cluster.h"

namespace shardnat::sim {

// Finds the packets that a failure has stranded: a link has lost the original, or its copy was
// replayed while the original had last been sent to a node that has failed or is cut off. It reads
// only the network and the faults, and no state of the product.
class StrandedPackets {
 public:
  StrandedPackets(const Network& network, const Cluster& cluster, Traffic& traffic)
      : network_(network), cluster_(cluster), traffic_(traffic) {}

  // Call it with each datagram that a node sends. It calls Traffic::RecordStrandedPacket().
  void RecordDatagram(const Message& message, bool is_lost);

 private:
  struct Hop {
    Node to;
    uint64_t run_number = 0;  // Of the process on `to`.
  };

  bool HasFailed(const Hop& hop) const;

  const Network& network_;
  const Cluster& cluster_;
  Traffic& traffic_;
  absl::flat_hash_map<PacketId, Hop> last_hops_;  // Of the originals.
};

}  // namespace shardnat::sim
