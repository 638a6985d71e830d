#include "nat/checkpoint_schedule.h"

#include <algorithm>
#include <array>

namespace shardnat::nat {
namespace {

// It limits a slice to 46,400 checkpoints per second, and so their cost to about 1% of a core.
constexpr int kMaxRecordsPerCall = 8;

}  // namespace

Time CheckpointSchedule::GetDeadline() const {
  if (changed_ids_.IsEmpty() || uncommitted_log_index_ != 0) return kNever;
  // The full batches of several slices together would delay packets.
  return GetNextMultiple(next_batch_time_, kCheckpointBatchInterval, batch_phase_);
}

bool CheckpointSchedule::LogCheckpoints(Time now, RecordWriter write_record) {
  std::array<SessionId, kMaxIdsPerRecord> id_buffer;
  for (int count = 0; count < kMaxRecordsPerCall && !changed_ids_.IsEmpty(); ++count) {
    uncommitted_log_index_ = write_record(changed_ids_.TakeIds(id_buffer));
  }
  next_batch_time_ = now;
  return changed_ids_.IsEmpty();
}

void CheckpointSchedule::HandleCommit(uint64_t commit_index) {
  if (uncommitted_log_index_ <= commit_index) uncommitted_log_index_ = 0;
}

}  // namespace shardnat::nat
