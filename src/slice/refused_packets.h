#pragma once

#include <cstdint>
#include <deque>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"
#include "nat/arena.h"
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
  // Exceeds the largest permitted `max_packet_age` and two waits of `first_packet_timeout`.
  static constexpr Duration kRetention = 5s;

  // A range of entries, numbered in the order of their insertion.
  struct Cursor {
    uint64_t next_index = 0;
    uint64_t end_index = 0;
  };

  RefusedPackets();

  // Returns false if `packet` is present. Beyond a bound, the oldest entry is forgotten.
  bool Insert(Time now, const RefusedPacket& packet);
  void Erase(uint64_t fingerprint);
  // Forgets a bounded number of entries older than kRetention.
  void EraseExpired(Time now);

  bool Contains(uint64_t fingerprint) const { return !entries_.empty() && FindOffset(fingerprint); }
  bool ContainsCopyOf(const TransitPacket& packet) const {
    return !entries_.empty() && packet.CanOpenSession() && FindOffset(ComputeFingerprint(packet));
  }
  bool ContainsEndedFlow(const packet::FlowKey& flow) const {
    return !entries_.empty() && FindOffset(ComputeFingerprint(flow));
  }
  // Returns the newest entries of `flow`, at most as many as fit in one slice message.
  std::vector<RefusedPacket> ListEntries(const packet::FlowKey& flow) const;

  // The cursor covers the current entries, and stays valid across every change.
  Cursor StartReading() const { return {first_index_, first_index_ + entries_.size()}; }
  // Returns null at the end.
  const RefusedPacket* ReadNext(Cursor& cursor) const;

 private:
  // The low bits of an entry's index plus 1. Hash chains lead from newer to older entries and end
  // at the first link to a forgotten one, so forgetting touches no chain and nothing is rehashed.
  using ChainLink = uint32_t;

  struct Entry {
    RefusedPacket packet;
    Time insertion_time;
    ChainLink next_by_fingerprint;
    ChainLink next_by_flow;
    bool is_erased = false;
  };

  // The position in `entries_`, which is out of range if the entry is forgotten.
  size_t GetOffset(ChainLink link) const { return static_cast<ChainLink>(link - 1 - first_index_); }
  ChainLink& GetFingerprintHead(uint64_t fingerprint) const;
  std::optional<size_t> FindOffset(uint64_t fingerprint) const;
  void EraseOldest();

  nat::Arena arena_;
  std::span<ChainLink> fingerprint_heads_;
  std::span<ChainLink> flow_heads_;
  std::deque<Entry> entries_;  // Oldest first.
  uint64_t first_index_ = 0;   // The index of entries_.front().
};

}  // namespace shardnat::slice
