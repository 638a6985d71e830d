#include "nat/checkpoint_schedule.h"

#include <algorithm>
#include <array>
#include <utility>

namespace shardnat::nat {
namespace {

// It limits a slice to 54,400 checkpoints per second, and so their cost to about 1% of a core.
constexpr int kMaxRecordsPerCall = 8;
// A backlog of checkpoints leaves most of a slow buddy's capacity to new flows.
constexpr int kCommitDelaysPerCheckpoint = 4;
constexpr Duration kMaxPause = 1s;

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
    last_log_time_ = now;
  }
  next_batch_time_ = now;
  return changed_ids_.IsEmpty();
}

void CheckpointSchedule::HandleCommit(Time now, uint64_t commit_index) {
  if (uncommitted_log_index_ == 0 || uncommitted_log_index_ > commit_index) return;
  uncommitted_log_index_ = 0;
  const Duration delay = now - last_log_time_;
  // A single long delay comes from an outage, not from a slow buddy.
  const Duration repeated_delay = std::min(delay, std::exchange(last_commit_delay_, delay));
  const Time next_time =
      std::min(last_log_time_ + kCommitDelaysPerCheckpoint * repeated_delay, now + kMaxPause);
  next_batch_time_ = std::max(next_batch_time_, next_time - kCheckpointBatchInterval);
}

}  // namespace shardnat::nat
