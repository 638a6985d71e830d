#pragma once

#include <cstdint>
#include <span>

#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "nat/id_set.h"
#include "nat/session.h"

namespace shardnat::nat {

// A packet's effect on its session is logged within this time, unless the previous such checkpoints
// are uncommitted or the slice exceeds its rate limit for them.
inline constexpr Duration kCheckpointInterval = 5ms;

// Decides which sessions an owner logs checkpoints of, and when. journal/session-checkpoints.md
// explains the design.
class CheckpointSchedule {
 public:
  static constexpr size_t kMaxIdsPerRecord = 34;
  // Logs one record with the checkpoints of the sessions, and returns its log index.
  using RecordWriter = absl::FunctionRef<uint64_t(std::span<const SessionId>)>;

  // A backlog is logged `backlog_phase` after the multiples of kCheckpointInterval.
  CheckpointSchedule(Arena& arena, SessionId id_limit, Duration backlog_phase)
      : changed_ids_(arena, id_limit), backlog_phase_(backlog_phase) {}

  void AddSession(Time now, SessionId id) {
    if (changed_ids_.IsEmpty()) StartInterval(now);
    changed_ids_.InsertId(id);
  }
  void RemoveSession(SessionId id) { changed_ids_.EraseId(id); }

  // Whether a session that needs a checkpoint may have changed before the current interval.
  bool HasBacklog() const { return has_backlog_; }
  // The time of the oldest packet whose checkpoint is about to be logged, or kNever.
  Time GetOldestUnloggedPacketTime() const {
    return changed_ids_.IsEmpty() || has_backlog_ ? kNever : interval_start_;
  }
  // When LogCheckpoints() is due, or kNever.
  Time GetDeadline() const;

  // Logs a bounded number of checkpoints. Returns whether none remains.
  bool LogCheckpoints(Time now, RecordWriter write_record);
  void HandleCommit(Time now, uint64_t commit_index);
  // Call it on each poll in which the replica may not log.
  void RecordSkippedPoll() { has_backlog_ = true; }
  // Forgets the uncommitted checkpoints of an earlier epoch's log.
  void StartNewLog() { uncommitted_log_index_ = 0; }

 private:
  void StartInterval(Time now) {
    interval_start_ = now;
    has_backlog_ = !changed_ids_.IsEmpty();
  }

  IdSet changed_ids_;  // The sessions that need a checkpoint.
  Duration backlog_phase_;
  Time interval_start_;
  uint64_t uncommitted_log_index_ = 0;  // 0 once the last checkpoints are committed.
  Time last_log_time_;
  Duration last_commit_delay_{};
  bool has_backlog_ = false;
};

}  // namespace shardnat::nat
