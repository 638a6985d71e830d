#pragma once

#include <functional>
#include <vector>

#include "load/record/part_group.h"
#include "load/record/run_record.h"

namespace shardnat::load {

// Calls `task` on `part_count` threads, each with its own part of one group.
void RunPartsInThreads(size_t part_count, const std::function<void(PartGroup&)>& task);

// Returns what part `part_index` of `part_count` would have recorded of `record`. The last part has
// the tables that belong to no flow, and `select_number` modulo `part_count` has each flow.
RunRecord SelectPartRecord(const RunRecord& record, size_t part_index, size_t part_count,
                           const std::function<size_t(FlowIndex)>& select_number);

}  // namespace shardnat::load
