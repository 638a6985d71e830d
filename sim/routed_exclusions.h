#pragma once

#include <vector>

#include "absl/container/flat_hash_set.h"
#include "sim/cluster.h"

namespace shardnat::sim {

// All that the checks excuse only on the routed data path. On the linked path it excuses nothing.
// journal/routed-simulation.md has a failing seed for each exclusion.
class RoutedExclusions {
 public:
  // The references must outlive the object.
  RoutedExclusions(World& world, Network& network, Cluster& cluster, Traffic& traffic);

  // Has one element for each refusal that the shards may count without a lost packet.
  const std::vector<packet::FlowKey>& excess_refusals() const { return excess_refusals_; }

 private:
  void ObserveArrival(Node node, MutableBytes datagram, Duration delay);
  void ExcuseDuplicate(const SentPacket& sent, Node node, Bytes datagram);
  void ExcuseCopyOfRefusedDatagram(const SentPacket& sent, const tunnel::HopHeader& hop);
  void ExcuseRevivalOnBuddy(const SentPacket& sent, Node shard, SliceId slice);

  World& world_;
  Cluster& cluster_;
  Traffic& traffic_;
  absl::flat_hash_set<std::string> arrived_datagrams_;  // Each starts with the name of its node.
  std::vector<packet::FlowKey> excess_refusals_;
};

}  // namespace shardnat::sim
