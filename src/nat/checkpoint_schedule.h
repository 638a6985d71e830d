#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "nat/id_set.h"
#include "nat/session.h"

namespace shardnat::nat {

// An owner starts to log checkpoints this long after the first packet that needs one. A takeover
// may lose any number of them, and so may a handoff on a slow path.
inline constexpr Duration kCheckpointDelay = 1s;
// It then logs them in batches at this interval until none remains.
inline constexpr Duration kCheckpointBatchInterval = 5ms;

// Decides which sessions an owner logs checkpoints of, and when. journal/session-checkpoints.md
// explains the design.
class CheckpointSchedule {
 public:
  static constexpr size_t kMaxIdsPerRecord = 29;
  // Logs one record with the checkpoints of the sessions, and returns its log index.
  using RecordWriter = absl::FunctionRef<uint64_t(std::span<const SessionId>)>;

  // Batches are logged `batch_phase` after the multiples of kCheckpointBatchInterval.
  explicit CheckpointSchedule(Duration batch_phase) : batch_phase_(batch_phase) {}

  void AddSession(Time now, SessionId id) {
    if (changed_ids_.IsEmpty()) next_batch_time_ = now + kCheckpointDelay;
    changed_ids_.InsertId(id);
    last_change_time_ = now;
  }
  void RemoveSession(SessionId id) { changed_ids_.EraseId(id); }

  // No change that still needs a checkpoint is later. Nothing if there is none.
  std::optional<Time> GetLastUnloggedChangeTime() const {
    return changed_ids_.IsEmpty() ? std::nullopt : std::optional(last_change_time_);
  }
  // When LogCheckpoints() is due, or kNever.
  Time GetDeadline() const;

  // Logs a bounded number of checkpoints. Returns whether none remains.
  bool LogCheckpoints(Time now, RecordWriter write_record);
  void HandleCommit(uint64_t commit_index);
  // Forgets the uncommitted checkpoints of an earlier epoch's log.
  void StartNewLog() { uncommitted_log_index_ = 0; }

 private:
  IdSet changed_ids_;  // The sessions that need a checkpoint.
  Duration batch_phase_;
  Time next_batch_time_;
  Time last_change_time_;
  uint64_t uncommitted_log_index_ = 0;  // 0 once the last checkpoints are committed.
};

}  // namespace shardnat::nat
