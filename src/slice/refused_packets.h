#pragma once

#include <cstdint>
#include <deque>
#include <limits>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "base/time.h"
#include "placement/placement_map.h"
#include "slice/summary_messages.h"
#include "slice/transit_packet.h"

namespace shardnat::slice {

// Equal for the copies of an outbound packet, on every shard. A retransmission differs by its send
// tick, even if its bytes are the same.
uint64_t ComputeFingerprint(const TransitPacket& packet);

struct RefusedPacket {
  uint64_t fingerprint = 0;
  FlowHash flow_hash = 0;
  // Out of range if the slice had no map.
  placement::Bucket bucket = std::numeric_limits<placement::Bucket>::max();
};

// Stands for every packet of `flow`.
uint64_t ComputeFingerprint(const packet::FlowKey& flow);

// `map` may be null in both.
RefusedPacket DescribeEndedFlow(const packet::FlowKey& flow, const placement::PlacementMap* map);
RefusedPacket DescribeRefusedPacket(const TransitPacket& packet,
                                    const placement::PlacementMap* map);

// The recently refused packets. A replay can present a packet again, and the copy must be neither
// counted as a second refusal nor admitted. It also has the flows whose sessions have ended so soon
// that a copy of an admitted packet may remain, which must not count as refused either.
class RefusedPackets {
 public:
  // A copy can wait up to 1 s each in a socket, a hold queue, a router and two wait queues.
  static constexpr Duration kRetention = 5s;

  // A range of entries, numbered in the order of their insertion.
  struct Cursor {
    uint64_t next_index = 0;
    uint64_t end_index = 0;
  };

  // Returns false if `packet` is present. Beyond a bound, the oldest entry is forgotten.
  bool Insert(Time now, const RefusedPacket& packet);
  void Erase(uint64_t fingerprint) { fingerprints_.erase(fingerprint); }
  // Forgets a bounded number of entries older than kRetention.
  void EraseExpired(Time now);

  bool ContainsCopyOf(const TransitPacket& packet) const {
    return !fingerprints_.empty() && packet.CanOpenSession() &&
           fingerprints_.contains(ComputeFingerprint(packet));
  }
  bool ContainsEndedFlow(const packet::FlowKey& flow) const {
    return !fingerprints_.empty() && fingerprints_.contains(ComputeFingerprint(flow));
  }
  // Returns the newest entries of `flow`, at most as many as fit in one slice message.
  std::vector<RefusedPacket> ListEntries(const packet::FlowKey& flow) const;

  // The cursor covers the current entries, and stays valid across every change.
  Cursor StartReading() const { return {erased_count_, erased_count_ + entries_.size()}; }
  // Returns null at the end.
  const RefusedPacket* ReadNext(Cursor& cursor) const;

 private:
  struct Entry {
    RefusedPacket packet;
    Time insertion_time;
    uint64_t previous_number;  // Of the previous entry with this flow hash, or 0.
  };

  void EraseOldest();

  absl::flat_hash_set<uint64_t> fingerprints_;
  absl::flat_hash_map<FlowHash, uint64_t>
      newest_numbers_;         // An entry's number is its index plus 1.
  std::deque<Entry> entries_;  // Oldest first.
  uint64_t erased_count_ = 0;
};

}  // namespace shardnat::slice
