#pragma once

// A host's flow entries: a chained hash table that evicts nothing. A CPU changes a chain or its
// entries only while it holds the bucket's lock, and only in a context that no signal interrupts.
// Only the agent erases an entry, so it can follow a chain without the lock.

#include <cstdint>

#include "base/mix_bits.h"
#include "host/datapath/tables.h"
#include "tunnel/bounded_loop.h"
#include "tunnel/shared_memory.h"

namespace shardnat::host {

inline uint32_t HashFlow(const HostEntry& host, const FlowId& id) {
  const uint64_t prefix =
      MixBits(MixBits(host.settings.flow_hash_seed ^ ToNumber(id.attachment.vm)) ^
              id.attachment.move_counter);
  return MixBits(MixBits(prefix ^ ToNumber(id.tuple)) + ToNumber(id.protocol)) >> 32;
}

// A position in the chain of one flow. In BPF it must be in a map, so that the verifier does not
// follow its values.
struct FlowCursor {
  FlowIndex first_index = kNoFlow;
  FlowIndex previous_index = kNoFlow;
  FlowIndex index = kNoFlow;  // Of the flow's entry.
  bool has_lock = false;
  bool is_chain_full = false;
};

template <typename Memory>
class FlowTable {
 public:
  FlowTable(Memory& memory, HostEntry& host) : memory_(memory), host_(host) {}

  // These two return null for kNoFlow.
  FlowSlot* GetSlot(FlowIndex index) const {
    return memory_.template GetEntry<FlowSlot>(index - 1);
  }
  tunnel::CoarseTime* GetCheckTime(FlowIndex index) const {
    auto* block = memory_.template GetEntry<FlowCheckTimes>((index - 1) / FlowCheckTimes::kCount);
    return block == nullptr ? nullptr : &tunnel::GetElement(block->times, index - 1);
  }
  uint32_t* GetBucket(const FlowId& id) const {
    const uint32_t index =
        HashFlow(host_, id) & (host_.flows.capacity / FlowBuckets::kEntriesPerBucket - 1);
    auto* block = memory_.template GetEntry<FlowBuckets>(index / FlowBuckets::kCount);
    return block == nullptr ? nullptr : &tunnel::GetElement(block->words, index);
  }

  // Sets `cursor.has_lock` and `cursor.first_index`. It gives up after about 100 ms, which only a
  // virtual CPU that does not run can cause.
  static void LockBucket(uint32_t& bucket, FlowCursor& cursor) {
    constexpr uint16_t kPassCount = 256;
    const auto is_busy = [bucket = &bucket, cursor = &cursor](uint32_t /*index*/) {
      const uint32_t word = tunnel::LoadShared(*bucket);
      cursor->first_index = word;
      cursor->has_lock =
          (word & FlowBuckets::kLockFlag) == 0 &&
          __sync_val_compare_and_swap(bucket, word, word | FlowBuckets::kLockFlag) == word;
      return !cursor->has_lock;
    };
    if (!is_busy(0)) return;
    tunnel::RunBoundedLoop(kPassCount, [is_busy, cursor = &cursor](uint32_t /*index*/) {
      tunnel::RunBoundedLoop(UINT16_MAX, is_busy);
      return !cursor->has_lock;
    });
  }
  static void UnlockBucket(uint32_t& bucket, const FlowCursor& cursor) {
    tunnel::StoreShared(bucket, cursor.first_index);
  }

  // Searches the chain from `cursor.first_index`.
  void FindEntry(const FlowId& id, FlowCursor& cursor) const {
    cursor.previous_index = kNoFlow;
    cursor.index = cursor.first_index;
    cursor.is_chain_full = true;
    tunnel::RunBoundedLoop(kMaxChainLength, [*this, id = &id, cursor = &cursor](uint32_t) {
      const FlowSlot* slot = GetSlot(cursor->index);
      if (slot == nullptr || slot->entry.id == *id) return cursor->is_chain_full = false;
      cursor->previous_index = cursor->index;
      cursor->index = slot->next_index;
      return true;
    });
    if (cursor.is_chain_full) cursor.index = kNoFlow;
  }

  // The rest needs the lock, and a cursor from FindEntry().

  // Sets `cursor.index` unless there is no room. A share never takes more entries than remain free,
  // so busy VMs cannot exhaust the table.
  void InsertEntry(FlowCursor& cursor, uint32_t share_index, const FlowEntry& entry) const {
    FlowTableHeader& header = host_.flows;
    auto* share = memory_.template GetEntry<FlowShare>(share_index);
    if (share == nullptr || cursor.is_chain_full ||
        share->entry_count >= host_.settings.max_flow_count_per_vm ||
        share->entry_count + tunnel::LoadShared(header.entry_count) >= header.capacity) {
      return;
    }
    TakeFreeIndex(cursor);
    FlowSlot* slot = GetSlot(cursor.index);
    if (slot == nullptr) return;
    slot->next_index = cursor.first_index;
    slot->share_index = share_index;
    WriteEntry(cursor.index, *slot, entry, /*needs_check=*/true);
    cursor.first_index = cursor.index;
    __sync_fetch_and_add(&header.entry_count, 1);
    __sync_fetch_and_add(&share->entry_count, 1);
  }

  void WriteEntry(FlowIndex index, FlowSlot& slot, const FlowEntry& entry, bool needs_check) const {
    const bool had_redirect = !slot.entry.IsFree() && slot.entry.HasRedirect();
    if (had_redirect != entry.HasRedirect()) {
      __sync_fetch_and_add(&host_.flows.redirect_count, had_redirect ? -1 : 1);
    }
    tunnel::StoreShared(slot.revision, slot.revision + 1);
    tunnel::PreventReordering();
    slot.entry = entry;
    tunnel::StoreShared(slot.revision, slot.revision + 1);
    if (!needs_check) return;
    if (tunnel::CoarseTime* time = GetCheckTime(index)) {
      tunnel::StoreShared(*time, FlowCheckTimes::kAtOnce);
    }
  }

  // `slot` is that of `cursor.index`.
  void EraseEntry(FlowCursor& cursor, FlowSlot& slot) const {
    FlowTableHeader& header = host_.flows;
    FlowSlot* previous = GetSlot(cursor.previous_index);
    if (previous != nullptr) previous->next_index = slot.next_index;
    if (cursor.first_index == cursor.index) cursor.first_index = slot.next_index;
    if (slot.entry.HasRedirect()) __sync_fetch_and_add(&header.redirect_count, -1);
    slot.entry.id.protocol = kNoProtocol;
    slot.revision += 2;
    if (tunnel::CoarseTime* time = GetCheckTime(cursor.index)) *time = FlowCheckTimes::kNever;
    if (auto* share = memory_.template GetEntry<FlowShare>(slot.share_index)) {
      __sync_fetch_and_add(&share->entry_count, -1);
    }
    __sync_fetch_and_add(&header.entry_count, -1);
    tunnel::RunBoundedLoop(UINT16_MAX,
                           [header = &header, slot = &slot, cursor = &cursor](uint32_t) {
                             const uint64_t list = tunnel::LoadShared(header->free_list);
                             slot->next_index = static_cast<FlowIndex>(list);
                             return !TryReplaceFreeList(*header, list, cursor->index);
                           });
  }

 private:
  // In a full table, a chain reaches it with a probability below 10^-30.
  static constexpr uint16_t kMaxChainLength = 64;

  // The count of changes exposes an index that was taken and returned meanwhile.
  static bool TryReplaceFreeList(FlowTableHeader& header, uint64_t list, FlowIndex first_index) {
    return __sync_val_compare_and_swap(&header.free_list, list,
                                       ((list >> 32) + 1) << 32 | first_index) == list;
  }

  void TakeFreeIndex(FlowCursor& cursor) const {
    tunnel::RunBoundedLoop(UINT16_MAX, [*this, cursor = &cursor](uint32_t) {
      FlowTableHeader& header = host_.flows;
      const uint64_t list = tunnel::LoadShared(header.free_list);
      if (const FlowSlot* slot = GetSlot(static_cast<FlowIndex>(list))) {
        if (!TryReplaceFreeList(header, list, tunnel::LoadShared(slot->next_index))) return true;
        cursor->index = static_cast<FlowIndex>(list);
        return false;
      }
      const uint32_t count = tunnel::LoadShared(header.used_count);
      if (count == header.capacity) return false;
      if (__sync_val_compare_and_swap(&header.used_count, count, count + 1) != count) return true;
      cursor->index = count + 1;
      return false;
    });
  }

  Memory& memory_;
  HostEntry& host_;
};

}  // namespace shardnat::host
