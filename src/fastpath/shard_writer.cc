#include "fastpath/shard_writer.h"

#include <atomic>

#include "tunnel/keys.h"

namespace shardnat::fastpath {

void SetClusterKeys(const TableSet& tables, std::span<const tunnel::ClusterKey> keys) {
  tunnel::WriteKeyTable(keys, tables.shard().keys);
}

void RaiseMapVersion(const TableSet& tables, MapVersion version) {
  const std::atomic_ref shared(tables.shard().map_version);
  MapVersion current = shared.load();
  while (current < version && !shared.compare_exchange_weak(current, version)) {
  }
}

void ReportWorkerProgress(const TableSet& tables, uint32_t worker_index, Time finished_time,
                          Time heartbeat_end) {
  WorkerEntry& worker = tables.shard().workers[worker_index];
  tunnel::StoreShared(worker.finished_time_ns, ToNanoseconds(finished_time));
  tunnel::StoreShared(worker.heartbeat_end_ns, ToNanoseconds(heartbeat_end));
}

}  // namespace shardnat::fastpath
