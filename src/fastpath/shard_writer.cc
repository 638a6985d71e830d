#include "fastpath/shard_writer.h"

#include <algorithm>
#include <atomic>

#include "base/check.h"

namespace shardnat::fastpath {

void SetClusterKeys(const TableSet& tables, std::span<const tunnel::ClusterKey> keys) {
  using Entry = Versioned<tunnel::ClusterKey>;
  auto& entries = tables.shard().keys;
  for (Entry& entry : entries) {
    if (std::ranges::count(keys, entry.GetWritten()) == 0) entry.Write({});
  }
  for (const tunnel::ClusterKey& key : keys) {
    if (std::ranges::count(entries, key, &Entry::GetWritten) != 0) continue;
    const auto unused = std::ranges::find(entries, tunnel::ClusterKey(), &Entry::GetWritten);
    SHARDNAT_CHECK(unused != entries.end());
    unused->Write(key);
  }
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
