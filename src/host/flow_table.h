#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <functional>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/mix_bits.h"
#include "base/time.h"

namespace shardnat::host {

// Identifies an attachment. A VM that has returned from another host may have reused its tuples.
enum class AttachmentKey : uint64_t {};

constexpr AttachmentKey MakeAttachmentKey(VmId vm, uint32_t move_counter) {
  return AttachmentKey{uint64_t{ToNumber(vm)} << 32 | move_counter};
}

constexpr VmId GetVmId(AttachmentKey key) { return static_cast<VmId>(ToNumber(key) >> 32); }

using AttachmentPredicate = std::function<bool(AttachmentKey)>;

struct FlowTableKey {
  AttachmentKey attachment{};
  uint64_t tuple = 0;  // The remote address and both ports.

  bool operator==(const FlowTableKey&) const = default;
};

// A set-associative cache of flows. Its memory may outlive the process, even if that is killed in
// the middle of an update. `Value::IsEstablished()` is false if a flow is needed only briefly.
template <typename Value>
class FlowTable {
 public:
  struct alignas(std::bit_ceil(sizeof(FlowTableKey) + sizeof(int64_t) + sizeof(Value))) Entry {
    FlowTableKey key;
    int64_t write_time_ns = 0;  // 0 if the entry is free.
    Value value;
  };

  // `entries` are zeroed or from an earlier table, and must outlive this one. Their count is a
  // multiple of 8. Without any, the table allocates a few thousand.
  FlowTable(std::span<Entry> entries, AttachmentPredicate is_attached)
      : own_entries_(entries.empty() ? kDefaultEntryCount : 0),
        entries_(entries.empty() ? std::span(own_entries_) : entries),
        is_attached_(std::move(is_attached)) {}

  const Entry* FindEntry(const FlowTableKey& key) const { return FindInSet(GetSet(key), key); }

  void WriteEntry(Time now, const FlowTableKey& key, const Value& value) {
    const std::span<Entry> set = GetSet(key);
    Entry* entry = FindInSet(set, key);
    if (entry == nullptr) {
      entry = &*std::ranges::min_element(set, {}, &Entry::write_time_ns);
      if (entry->write_time_ns != 0) {
        entry = &*std::ranges::max_element(
            set, {}, [&](const Entry& candidate) { return GetEvictionRank(now, candidate, set); });
      }
    }
    entry->write_time_ns = 0;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    entry->key = key;
    entry->value = value;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    entry->write_time_ns = now.time_since_epoch().count() | 1;
  }

  void EraseEntry(const FlowTableKey& key) {
    if (Entry* entry = FindInSet(GetSet(key), key)) entry->write_time_ns = 0;
  }

  void VisitEntries(AttachmentKey attachment, const auto& visit_entry) const {
    for (const Entry& entry : entries_) {
      if (entry.write_time_ns != 0 && entry.key.attachment == attachment) visit_entry(entry);
    }
  }

 private:
  static constexpr size_t kWayCount = 8;
  static constexpr size_t kDefaultEntryCount = 4096;
  // A move imports flows before their attachment starts, and a shard probes after a close.
  static constexpr Duration kGracePeriod = 60s;
  // The ratio of the default `timeouts.tcp_established` to kGracePeriod.
  static constexpr int kEstablishedAgeDivisor = 140;

  // A full set evicts a flow that nobody needs any more, or else the oldest of the attachment with
  // the most entries.
  auto GetEvictionRank(Time now, const Entry& entry, std::span<const Entry> set) const {
    const Duration age = now - Time(Duration(entry.write_time_ns));
    const bool is_established = entry.value.IsEstablished();
    const bool is_obsolete =
        age >= kGracePeriod && !(is_established && is_attached_(entry.key.attachment));
    const auto entry_count = std::ranges::count(
        set, entry.key.attachment, [](const Entry& other) { return other.key.attachment; });
    return std::tuple(is_obsolete, entry_count,
                      is_established ? age / kEstablishedAgeDivisor : age);
  }

  std::span<Entry> GetSet(const FlowTableKey& key) const {
    const uint64_t hash = MixBits(MixBits(ToNumber(key.attachment)) ^ key.tuple);
    return entries_.subspan(hash % (entries_.size() / kWayCount) * kWayCount, kWayCount);
  }

  static Entry* FindInSet(std::span<Entry> set, const FlowTableKey& key) {
    for (Entry& entry : set) {
      if (entry.write_time_ns != 0 && entry.key == key) return &entry;
    }
    return nullptr;
  }

  std::vector<Entry> own_entries_;
  std::span<Entry> entries_;
  AttachmentPredicate is_attached_;
};

}  // namespace shardnat::host
