#pragma once

#include <array>
#include <cstdint>
#include <deque>

#include "absl/functional/function_ref.h"
#include "nat/checkpoint_schedule.h"
#include "nat/session_table.h"

namespace shardnat::nat {

// Logs an owner's changes of its sessions, and completes each Create and Delete at its commit.
class SessionLogger {
 public:
  struct CreateResult {
    Session* session = nullptr;  // Null if refused.
    PortRefusal refusal = PortRefusal::kNone;
  };
  struct UncommittedChange {
    uint64_t log_index;
    SessionId id;
    std::optional<EndStamp> stamp;  // Of a Delete.
  };

  SessionLogger(SessionTable& table, SessionDelegate& delegate, Random random);

  // Logs each unconfirmed session again.
  void StartOwning(Time now);
  // For a restored session, which the next StartOwning() logs again.
  void AddUnconfirmedSession(SessionId id) { uncommitted_creates_.push_back({0, id}); }
  // Makes pending and deleting sessions unconfirmed.
  void StopOwning();

  // Adds a pending session for `flow`, which must have none in any status, and logs its Create.
  // It takes no public endpoint for which `is_withheld` returns true.
  CreateResult Create(
      Time now, const packet::FlowKey& flow, VmId vm,
      tunnel::ConnectionNumber connection_number = {}, SliceId referrer = kNoReferrer,
      absl::FunctionRef<bool(Endpoint)> is_withheld = [](Endpoint) { return false; });
  // Whether Create() would refuse `flow`.
  PortRefusal CheckCreate(const packet::FlowKey& flow, VmId vm) const;
  // Logs the Delete of the live `session`. The commit removes it and quarantines its port.
  // A session that has ended keeps its reason.
  void Delete(Time now, Session& session, EndReason reason = EndReason::kClosed);
  // Deletes the live `session`, or sets Session::has_ended while its port must stay bound. Returns
  // the index of the record, or 0 if it has logged none.
  uint64_t EndSession(Time now, Session& session, EndReason reason = EndReason::kClosed);
  // Gives the live, ended `session` to the next connection of its flow.
  void ReviveSession(Time now, Session& session, tunnel::ConnectionNumber connection_number);
  // Raises the number of the live `session` to at least `connection_number`, and sets
  // Session::is_number_uncommitted until the commit of the record that it logs.
  void RaiseConnectionNumber(Time now, Session& session,
                             tunnel::ConnectionNumber connection_number);
  // Logs each session again whose Delete is not committed, as an ended one. The commit makes it
  // live.
  void RevokeUncommittedDeletes(Time now);
  // Logs each session again whose Create or connection number is not committed.
  void RepeatUncommittedSessions(Time now);
  // Logs the current state of `session` and returns the log index.
  uint64_t LogUpdate(Time now, const Session& session);
  // The same within about kCheckpointDelay, for a change that a takeover may lose.
  void ScheduleCheckpoint(Time now, const Session& session) {
    checkpoints_.AddSession(now, table_.GetId(session));
  }
  // Logs a bounded number of checkpoints. Returns whether none remains.
  bool LogCheckpoints(Time now);
  // Calls LogCheckpoints() if that is due. Returns the time of the next call.
  Time Poll(Time now);
  void HandleCommit(Time now, uint64_t commit_index);

  uint64_t GetCommitIndex() const { return commit_index_; }
  // The sessions whose Create is not committed.
  uint32_t GetPendingCount() const { return table_.IsOwned() ? uncommitted_creates_.size() : 0; }
  const std::deque<UncommittedChange>& uncommitted_deletes() const { return uncommitted_deletes_; }

 private:
  struct UncommittedNumber {
    uint64_t log_index;
    SessionId id;
    tunnel::ConnectionNumber connection_number;
  };

  template <typename Entry>
  uint64_t LogRecord(const Entry& record, const std::optional<EndStamp>& stamp = std::nullopt) {
    std::array<uint8_t, 3 * kMaxEncodedRecordSize> buffer;
    size_t size = stamp ? EncodeRecord(EncodeEndStamp(*stamp), buffer) : 0;
    if constexpr (std::is_same_v<Entry, SessionRecord>) {
      const SessionId id = record.binding.id;
      if (const Tick delay = table_.GetSession(id)->revival_delay; delay != 0) {
        size += EncodeRecord(EncodeRevival(id, delay), MutableBytes(buffer).subspan(size));
      }
    }
    size += EncodeRecord(record, MutableBytes(buffer).subspan(size));
    return delegate_.AppendRecord({buffer.data(), size});
  }
  UpdateRecord DescribeUpdate(Time now, const Session& session) const;
  void MarkEnded(Time now, Session& session);
  void CommitNumbers(Time now, uint64_t commit_index);
  void CommitCreates(Time now, uint64_t commit_index);
  void CommitCreate(Time now, Session& session);
  void CommitDeletes(Time now, uint64_t commit_index);

  SessionTable& table_;
  SessionDelegate& delegate_;
  Random random_;
  CheckpointSchedule checkpoints_;
  // After StopOwning(), these list the unconfirmed sessions.
  std::deque<UncommittedChange> uncommitted_creates_;
  std::deque<UncommittedChange> uncommitted_deletes_;
  std::deque<UncommittedNumber> uncommitted_numbers_;
  uint64_t commit_index_ = 0;
};

}  // namespace shardnat::nat
