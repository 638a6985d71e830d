#pragma once

#include <cstdint>

#include "base/address.h"
#include "base/ids.h"
#include "base/prefetch.h"
#include "nat/arena.h"
#include "nat/port_space.h"
#include "nat/release_deque.h"
#include "nat/tick.h"

namespace shardnat::nat {

// The recent releases of a slice's ports in order of time, also chained by port. Each entry has a
// position, which is consecutive and stable. It holds one entry for each session that ended within
// the same-remote quarantine. Ports share a chain only if there are fewer chains than ports.
class QuarantineQueue {
 public:
  using Position = int64_t;

  using Entry = SavedRelease;

  QuarantineQueue(Arena& arena, const TableStorage& storage, uint32_t chain_count)
      : entries_(storage), chain_heads_(arena.AllocateRandomAccessArray<uint32_t>(chain_count)) {}

  Position GetBegin() const { return begin_; }
  Position GetEnd() const { return end_; }
  const Entry& GetEntry(Position position) const { return entries_[position - begin_]; }

  // `release` must not be older than any entry.
  void PushNewest(const PortRelease& release, uint32_t flow_fingerprint);
  // `release` must have happened before every entry. Its tick is lowered to theirs if necessary.
  void PushOldest(PortRelease release);
  void PopOldest();
  // See SessionTable::ReleaseMemoryStep().
  bool ReleaseMemoryStep() { return entries_.FreeSomeBlocks(); }

  // Precedes the reads for a push of `port`, with a write that changes nothing. A first read would
  // map the kernel's zero page, whose replacement then interrupts the CPUs of all other workers.
  void TouchChainHead(PortIndex port) {
    asm volatile("orl $0, %0" : "+m"(GetChainHead(port))::"cc");
  }

  void PrefetchLatest(PortIndex port) const { PrefetchRange(&GetChainHead(port), 1); }
  // The same for the `count` ports from `first_port`.
  void PrefetchHeads(PortIndex first_port, uint32_t count) const;
  // Starts loading the newest `count` entries in the chain of `port`. It reads all but the last.
  void PrefetchEntries(PortIndex port, int count) const;
  // Of the newest entry in the chain of `port`, or below GetBegin() if there is none.
  Position GetHeadPosition(PortIndex port) const;
  // Returns the newest entry of `port`, or null.
  const Entry* FindLatest(PortIndex port) const;
  bool IsLatest(Position position) const { return GetEntry(position).is_superseded == 0; }
  bool HasServed(PortIndex port, Endpoint remote) const;

 private:
  uint32_t& GetChainHead(PortIndex port) const {
    return chain_heads_[port < chain_heads_.size() ? port : port % chain_heads_.size()];
  }
  // These return a position below `begin_` if there is no such entry.
  Position GetLatestPosition(PortIndex port) const;
  Position GetPreviousPosition(Position position) const;

  ReleaseDeque entries_;
  Position begin_ = 0;
  Position end_ = 0;
  std::span<uint32_t> chain_heads_;  // 0, or the result of CompressPosition().
};

}  // namespace shardnat::nat
