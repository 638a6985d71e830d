#pragma once

// Replicates the location of each VM that has a session in a slice, so that every replica can
// deliver replies without the store. The locations themselves are kept by the worker.

#include <memory>
#include <vector>

#include "replication/replicated_state.h"
#include "slice/slice_output.h"

namespace shardnat::slice {

replication::LogIndex LogVmLocation(const SliceOutput& worker, VmId vm, replication::Log& log);
// `worker` must outlive the reader.
std::unique_ptr<replication::SnapshotReader> StartVmLocationSnapshot(const SliceOutput& worker,
                                                                     std::vector<VmId> vms);
// `bytes` are a log record or a snapshot chunk of kVmLocationRecordType.
absl::Status ApplyVmLocations(Bytes bytes, SliceOutput& worker);

}  // namespace shardnat::slice
