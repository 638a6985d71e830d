#pragma once

// A host's flow entries: a chained hash table in flat memory, which may outlive any process. It
// evicts nothing. One thread uses it at a time.

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/mix_bits.h"
#include "host/datapath/flow_entry.h"
#include "tunnel/shared_memory.h"

namespace shardnat::host {

// An entry's position, counted from 1, so that zeroed memory is an empty table.
using FlowIndex = uint32_t;
inline constexpr FlowIndex kNoFlow = 0;

// One attachment's part of the table.
struct FlowShare {
  uint32_t entry_count = 0;
  uint32_t max_entry_count = 0;
};

// The memory holds this header, the buckets, and then blocks, of which only the first
// `usable_count` entries need exist. Only the entries matter after a crash: see Rebuild().
struct FlowTableHeader {
  uint64_t hash_seed = 0;     // Secret, so that a VM cannot fill the chains of another.
  uint32_t usable_count = 0;  // The agent raises it, up to the capacity.
  uint32_t used_count = 0;    // The highest index that has ever held an entry.
  uint32_t entry_count = 0;
  uint32_t redirect_count = 0;
  FlowIndex first_free_index = kNoFlow;
  tunnel::CoarseTime last_scan_time = 0;
};

struct FlowBlock {
  static constexpr uint32_t kEntryCount = 1024;

  // When the agent has to look at each entry. They are apart, so that its scan reads little.
  std::array<tunnel::CoarseTime, kEntryCount> check_times;
  std::array<FlowIndex, kEntryCount> next_indexes;  // In a bucket's chain, or in the free list.
  std::array<FlowEntry, kEntryCount> entries;
};

class FlowTable {
 public:
  static constexpr tunnel::CoarseTime kCheckAtOnce = 0;
  static constexpr tunnel::CoarseTime kCheckNever = UINT32_MAX;

  // The size of the memory up to the block with the entry `index`.
  static constexpr size_t GetByteCount(uint32_t capacity, FlowIndex index) {
    return sizeof(FlowTableHeader) + capacity / kEntriesPerBucket * sizeof(FlowIndex) +
           (index + FlowBlock::kEntryCount - 1) / FlowBlock::kEntryCount * sizeof(FlowBlock);
  }

  // `capacity` is a power of two, and at least FlowBlock::kEntryCount.
  FlowTable(uint8_t* memory, uint32_t capacity)
      : header_(reinterpret_cast<FlowTableHeader*>(memory)),
        buckets_(reinterpret_cast<FlowIndex*>(header_ + 1)),
        blocks_(reinterpret_cast<FlowBlock*>(memory + GetByteCount(capacity, kNoFlow))),
        capacity_(capacity) {}

  FlowTableHeader& header() const { return *header_; }
  uint32_t capacity() const { return capacity_; }

  // `index` is from 1 to `used_count`.
  const FlowEntry& GetEntry(FlowIndex index) const { return GetSlot(&FlowBlock::entries, index); }
  tunnel::CoarseTime& GetCheckTime(FlowIndex index) const {
    return GetSlot(&FlowBlock::check_times, index);
  }

  FlowIndex FindEntry(const FlowId& id) const {
    const FlowIndex* link = FindLink(id);
    return link == nullptr ? kNoFlow : *link;
  }

  // Returns kNoFlow if there is no room. `entry.id` must not be in the table. A share never takes
  // more entries than remain free, so busy VMs cannot exhaust the table.
  FlowIndex InsertEntry(FlowShare& share, const FlowEntry& entry) {
    FlowIndex* link = FindLink(entry.id);
    if (link == nullptr || share.entry_count >= share.max_entry_count ||
        share.entry_count >= capacity_ - header_->entry_count ||
        header_->entry_count == header_->usable_count) {
      return kNoFlow;
    }
    FlowIndex index = header_->first_free_index;
    if (index == kNoFlow) {
      index = ++header_->used_count;
    } else {
      header_->first_free_index = GetNextIndex(index);
    }
    WriteEntry(index, entry);
    GetCheckTime(index) = kCheckAtOnce;
    GetNextIndex(index) = kNoFlow;
    *link = index;
    ++header_->entry_count;
    ++share.entry_count;
    return index;
  }

  // If the process is killed meanwhile, the entry is lost, but never torn.
  void WriteEntry(FlowIndex index, const FlowEntry& entry) {
    FlowEntry& slot = GetSlot(&FlowBlock::entries, index);
    const bool had_redirect = !slot.IsFree() && slot.HasRedirect();
    header_->redirect_count += int{entry.HasRedirect()} - int{had_redirect};
    FlowEntry free_entry = entry;
    free_entry.id.protocol = kNoProtocol;
    tunnel::StoreShared(slot.id.protocol, kNoProtocol);
    tunnel::PreventReordering();
    slot = free_entry;
    tunnel::StoreShared(slot.id.protocol, entry.id.protocol);
  }

  // The entry at `index` is in use, and belongs to `share`.
  void EraseEntry(FlowShare& share, FlowIndex index) {
    if (FlowIndex* link = FindLink(GetEntry(index).id)) *link = GetNextIndex(index);
    FreeEntry(index);
    --header_->entry_count;
    --share.entry_count;
  }

  // Recomputes all else from the entries, and erases those for which `should_keep(entry)` is false.
  // Only for the agent's start.
  void Rebuild(const auto& should_keep) {
    if (header_->used_count == 0) return;
    for (uint32_t index = 0; index < GetBucketCount(); ++index) buckets_[index] = kNoFlow;
    header_->first_free_index = kNoFlow;
    uint32_t entry_count = 0;
    uint32_t redirect_count = 0;
    for (FlowIndex index = header_->used_count; index != kNoFlow; --index) {
      const FlowEntry& entry = GetEntry(index);
      FlowIndex* link = entry.IsFree() ? nullptr : FindLink(entry.id);
      if (link == nullptr || *link != kNoFlow || !should_keep(entry)) {
        FreeEntry(index);
        continue;
      }
      *link = index;
      GetNextIndex(index) = kNoFlow;
      GetCheckTime(index) = kCheckAtOnce;
      ++entry_count;
      redirect_count += entry.HasRedirect();
    }
    header_->entry_count = entry_count;
    header_->redirect_count = redirect_count;
  }

 private:
  static constexpr uint32_t kEntriesPerBucket = 8;
  // In a full table, a chain reaches it with a probability below 10^-30.
  static constexpr int kMaxChainLength = 64;

  template <typename Value>
  Value& GetSlot(std::array<Value, FlowBlock::kEntryCount> FlowBlock::*column,
                 FlowIndex index) const {
    return tunnel::GetElement(blocks_[(index - 1) / FlowBlock::kEntryCount].*column, index - 1);
  }
  FlowIndex& GetNextIndex(FlowIndex index) const {
    return GetSlot(&FlowBlock::next_indexes, index);
  }
  uint32_t GetBucketCount() const { return capacity_ / kEntriesPerBucket; }

  // Returns the link to the entry of `id`, or else the end of its chain, or null if that is full.
  FlowIndex* FindLink(const FlowId& id) const {
    const uint64_t prefix = MixBits(MixBits(header_->hash_seed ^ ToNumber(id.attachment.vm)) ^
                                    id.attachment.move_counter);
    const uint64_t hash = MixBits(MixBits(prefix ^ ToNumber(id.tuple)) + ToNumber(id.protocol));
    FlowIndex* link = &buckets_[(hash >> 32) & (GetBucketCount() - 1)];
    for (int length = 0; length < kMaxChainLength; ++length) {
      if (*link == kNoFlow || GetEntry(*link).id == id) return link;
      link = &GetNextIndex(*link);
    }
    return nullptr;
  }

  void FreeEntry(FlowIndex index) {
    WriteEntry(index, {});
    GetCheckTime(index) = kCheckNever;
    GetNextIndex(index) = header_->first_free_index;
    header_->first_free_index = index;
  }

  FlowTableHeader* header_;
  FlowIndex* buckets_;
  FlowBlock* blocks_;
  uint32_t capacity_;
};

}  // namespace shardnat::host
