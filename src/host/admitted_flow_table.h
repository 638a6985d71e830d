#pragma once

#include <variant>
#include <vector>

#include "host/flow_table.h"

namespace shardnat::host {

// The UDP and ping flows that the VMs' limiters have admitted, for the limiters that replace them
// after a restart or a move. All VMs share it, so a running limiter does not depend on it.
class AdmittedFlowTable {
 public:
  using Entry = FlowTable<std::monostate>::Entry;
  static constexpr Duration kRetention = 60s;

  // See FlowTable for `entries`.
  explicit AdmittedFlowTable(std::span<Entry> entries) : table_(entries) {}

  void RecordFlow(Time now, const FlowTableKey& key) { table_.WriteEntry(now, key, {}); }

  bool HasFlow(Time now, const FlowTableKey& key) const {
    const Entry* entry = table_.FindEntry(key);
    return entry != nullptr && IsRecent(now, *entry);
  }

  std::vector<uint64_t> ListTuples(Time now, AttachmentKey attachment) const {
    std::vector<uint64_t> tuples;
    table_.VisitEntries(attachment, [&](const Entry& entry) {
      if (IsRecent(now, entry)) tuples.push_back(entry.key.tuple);
    });
    return tuples;
  }

 private:
  static bool IsRecent(Time now, const Entry& entry) {
    return now - Time(Duration(entry.write_time_ns)) < kRetention;
  }

  FlowTable<std::monostate> table_;
};

}  // namespace shardnat::host
