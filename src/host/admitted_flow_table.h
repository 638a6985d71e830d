#pragma once

#include <functional>
#include <variant>
#include <vector>

#include "host/flow_table.h"

namespace shardnat::host {

// The UDP and ping flows that the VMs' limiters have admitted, for the limiters that replace them
// after a restart or a move. All VMs share it, so a running limiter does not depend on it.
// Entries have no timeout, because only the shard knows how long a session lasts.
class AdmittedFlowTable {
 public:
  using Entry = FlowTable<std::monostate>::Entry;

  // See FlowTable for `entries`.
  AdmittedFlowTable(std::span<Entry> entries, std::function<bool(AttachmentKey)> is_attached)
      : table_(entries), is_attached_(std::move(is_attached)) {}

  // A full set evicts a flow of an ended attachment, or else of the one with the most entries.
  void RecordFlow(Time now, const FlowTableKey& key) {
    table_.WriteEntry(now, key, {}, [&](const Entry& entry, std::span<const Entry> set) {
      if (HasAttachmentEnded(now, entry)) return std::ssize(set);
      return std::ranges::count(set, entry.key.attachment,
                                [](const Entry& other) { return other.key.attachment; });
    });
  }

  void EraseFlow(const FlowTableKey& key) { table_.EraseEntry(key); }

  bool HasFlow(const FlowTableKey& key) const { return table_.FindEntry(key) != nullptr; }

  std::vector<uint64_t> ListTuples(AttachmentKey attachment) const {
    std::vector<uint64_t> tuples;
    table_.VisitEntries(attachment, [&](const Entry& entry) { tuples.push_back(entry.key.tuple); });
    return tuples;
  }

 private:
  // A move imports flows before their attachment starts.
  static constexpr Duration kAttachTimeout = 60s;

  bool HasAttachmentEnded(Time now, const Entry& entry) const {
    return now - Time(Duration(entry.write_time_ns)) >= kAttachTimeout &&
           !is_attached_(entry.key.attachment);
  }

  FlowTable<std::monostate> table_;
  std::function<bool(AttachmentKey)> is_attached_;
};

}  // namespace shardnat::host
