#pragma once

#include "absl/status/status.h"
#include "load/workload/table_reader.h"
#include "load/workload/workload.h"

namespace shardnat::load {

// Reads one table of [[events]]. Only the keys of the event's action count as known.
WorkloadEvent ReadEvent(const TableReader& table, const Workload& workload);

// Checks the times and selectors of the events against the rest of the workload.
absl::Status ValidateEvents(const Workload& workload);

}  // namespace shardnat::load
