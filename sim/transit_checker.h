#pragma once

#include "absl/container/flat_hash_map.h"
#include "sim/options.h"
#include "sim/packet_tag.h"
#include "sim/world.h"

namespace shardnat::sim {

// Checks the bounds on a packet's time in the gateway and on its number of copies, which no fault
// excuses. It observes only the nodes' devices, and ignores packets without a tag.
class TransitChecker {
 public:
  // The original, and one replay for each link on which it went to a shard. A lookup over all nine
  // slices of a bucket, each behind a relaying buddy, has 18 such links.
  static constexpr int kMaxCopyCount = 19;

  TransitChecker(World& world, const Options& options);

  // A node has read `packet` from a device.
  void RecordArrival(Bytes packet);
  // For RoutedExclusions. `delay` does not count towards the packet's age, and a duplicate has its
  // own bound on copies.
  void ExcuseDelay(PacketId id, Duration delay);
  void ExcuseDuplicate(PacketId id);
  // A node writes `packet` to a device.
  void CheckDeparture(Bytes packet);

  // The most times that any packet has left the gateway.
  int GetMaxDepartureCount() const { return max_departure_count_; }

 private:
  struct Transit {
    Time last_arrival_time;
    Duration excused_delay{};
    int arrival_count = 0;  // A test may send one packet repeatedly.
    int departure_count = 0;
  };

  World& world_;
  const Duration max_age_;  // In true time, on the slowest possible clock.
  absl::flat_hash_map<PacketId, Transit> transits_;
  int max_departure_count_ = 0;
};

}  // namespace shardnat::sim
