#pragma once

#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "sim/options.h"
#include "sim/packet_tag.h"
#include "sim/world.h"

namespace shardnat::sim {

// Checks the bounds on a packet's time in the gateway and on its number of copies, which no fault
// excuses. It ignores packets without a tag.
class TransitChecker {
 public:
  // The original, and one replay for each hop on which it went to a shard. A lookup over all nine
  // slices of a bucket, each behind a relaying buddy, has 18 such hops.
  static constexpr int kMaxCopyCount = 19;

  TransitChecker(World& world, const Options& options);

  // A node has read `packet` from a device.
  void RecordArrival(Bytes packet);
  // `datagram` has reached `node` after `delay`. As docs/guarantees.md states, that time is no part
  // of a packet's age, and a duplicate that the network has made is a packet of its own.
  void RecordDatagram(Node node, MutableBytes datagram, Duration delay);
  // A node writes `packet` to a device.
  void CheckDeparture(Bytes packet);

  // The most times that any packet has left the gateway.
  int GetMaxDepartureCount() const { return max_departure_count_; }
  // Has one element for each such duplicate, and for each datagram that the network has delayed for
  // so long that it looks like a new packet.
  const std::vector<PacketId>& duplicated_ids() const { return duplicated_ids_; }

 private:
  struct Transit {
    Time last_arrival_time;
    Duration network_delay{};
    int arrival_count = 0;  // A test may send one packet repeatedly.
    int departure_count = 0;
  };

  World& world_;
  const Duration max_age_;  // In true time, on the slowest possible clock.
  absl::flat_hash_map<PacketId, Transit> transits_;
  absl::flat_hash_set<std::string> arrived_datagrams_;  // Each starts with the name of its node.
  std::vector<PacketId> duplicated_ids_;
  int max_departure_count_ = 0;
};

}  // namespace shardnat::sim
