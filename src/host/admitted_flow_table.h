#pragma once

#include <vector>

#include "host/flow_table.h"

namespace shardnat::host {

// The UDP and ping flows that the VMs' limiters have admitted, for the limiters that replace them
// after a restart or a move. All VMs share it, so a running limiter does not depend on it.
// Entries have no timeout, because only the shard knows how long a session lasts.
class AdmittedFlowTable {
 public:
  struct Flow {
    bool IsEstablished() const { return true; }
  };
  using Entry = FlowTable<Flow>::Entry;

  // See FlowTable for `entries`.
  AdmittedFlowTable(std::span<Entry> entries, AttachmentPredicate is_attached)
      : table_(entries, std::move(is_attached)) {}

  void RecordFlow(Time now, const FlowTableKey& key) { table_.WriteEntry(now, key, {}); }

  void EraseFlow(const FlowTableKey& key) { table_.EraseEntry(key); }

  bool HasFlow(const FlowTableKey& key) const { return table_.FindEntry(key) != nullptr; }

  std::vector<uint64_t> ListTuples(AttachmentKey attachment) const {
    std::vector<uint64_t> tuples;
    table_.VisitEntries(attachment, [&](const Entry& entry) { tuples.push_back(entry.key.tuple); });
    return tuples;
  }

 private:
  FlowTable<Flow> table_;
};

}  // namespace shardnat::host
