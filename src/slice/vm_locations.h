#pragma once

// Replicates the location of each VM that has a session in a slice, so that every replica can
// deliver replies without the store. A location includes the host's latest send time, so that a
// later owner can tell a SYN that an acked close notice has passed. The worker keeps both.

#include <memory>
#include <vector>

#include "replication/replicated_state.h"
#include "slice/slice_output.h"

namespace shardnat::slice {

replication::LogIndex LogVmLocation(const SliceOutput& worker, VmId vm, replication::Log& log);
// Covers `vms` and the worker's recently heard VMs. `worker` must outlive the reader.
std::unique_ptr<replication::SnapshotReader> StartVmLocationSnapshot(const SliceOutput& worker,
                                                                     std::vector<VmId> vms);
// `bytes` are a log record or a snapshot chunk of kVmLocationRecordType.
absl::Status ApplyVmLocations(Bytes bytes, SliceOutput& worker);

}  // namespace shardnat::slice
