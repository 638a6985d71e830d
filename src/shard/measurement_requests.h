#pragma once

#include <algorithm>

#include "shard/shard_worker.h"

namespace shardnat::shard {

// Whether a shard that shares a slice with `worker` asks for UplinkMonitor::StartMeasurement().
inline bool IsUplinkMeasurementRequested(const ShardWorker& worker) {
  return std::ranges::any_of(worker.GetSlices(), [](const auto& entry) {
    return entry.second->replica().IsUplinkMeasurementRequested();
  });
}

}  // namespace shardnat::shard
