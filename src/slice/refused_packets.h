#pragma once

#include <cstdint>
#include <deque>

#include "absl/container/flat_hash_map.h"
#include "base/time.h"
#include "slice/transit_packet.h"

namespace shardnat::slice {

// Equal for the copies of an outbound packet, on every shard. A retransmission usually differs,
// by its IP id.
uint64_t ComputeFingerprint(const TransitPacket& packet);

// The fingerprints of recently refused packets. A replay can present a packet again, and the copy
// must be neither counted as a second refusal nor admitted.
class RefusedPackets {
 public:
  // Packets with `fingerprint` that arrive before `end_time` are copies. Beyond a bound, the oldest
  // entry is forgotten.
  void Insert(uint64_t fingerprint, Time end_time);
  void Erase(uint64_t fingerprint) { end_times_.erase(fingerprint); }
  // Forgets a bounded number of the oldest entries that ended before `time`.
  void EraseEndedBefore(Time time);

  bool ContainsCopyOf(const TransitPacket& packet) const {
    if (end_times_.empty() || !packet.CanOpenSession()) return false;
    const auto found = end_times_.find(ComputeFingerprint(packet));
    return found != end_times_.end() && packet.arrival_time < found->second;
  }

 private:
  void EraseOldest();

  absl::flat_hash_map<uint64_t, Time> end_times_;
  std::deque<std::pair<uint64_t, Time>> insertions_;  // Oldest first.
};

}  // namespace shardnat::slice
