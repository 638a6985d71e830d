#pragma once

// Changes to the ShardEntry.

#include <span>

#include "fastpath/table_set.h"

namespace shardnat::fastpath {

// Only one thread may call it. A key that stays is valid throughout. VmWriter::RefreshAllVms() then
// removes the keys that were derived from the others.
void SetClusterKeys(const TableSet& tables, std::span<const tunnel::ClusterKey> keys);

// The version that deliveries tell hosts. Any thread may call it, and it never decreases.
void RaiseMapVersion(const TableSet& tables, MapVersion version);

// See WorkerEntry. Each worker calls it in every iteration.

void ReportWorkerProgress(const TableSet& tables, uint32_t worker_index, Time finished_time,
                          Time heartbeat_end);

}  // namespace shardnat::fastpath
