#pragma once

#include <optional>
#include <vector>

#include "absl/container/btree_set.h"
#include "base/time.h"
#include "nat/session_store.h"

namespace shardnat::nat {

// The end of the interval `time`, which is near `now`, or nullopt if `time` has never been set.
std::optional<Time> ToLatestTime(tunnel::CoarseTime time, Time now);
// Of the fast path's last translation, and never earlier than the true time. Nullopt if none.
std::optional<Time> ReadLastPacketTime(Time now, const Session& session);

// Decides which packets of a table's sessions the fast path may translate.
class SessionPublisher {
 public:
  // `store` must outlive the publisher.
  explicit SessionPublisher(const SessionStore& store) : store_(store) {}

  // Call it for a new session, and after each change other than that of its ticks.
  void PublishSession(Session& session);

  // Since when this replica has known that the UDP or ping `session` is committed. It is in the
  // future until the first RecordCommitTimes() after that. See
  // fastpath::CanTranslateDatagramCopy().
  uint64_t GetCommitTimeNs(const Session& session) const {
    return std::max(session.commit_time_ns, table_commit_time_ns_);
  }
  // A snapshot includes pending sessions, whose packets its sender may still refuse. So no session
  // counts as committed until `can_translate` has been true: this is the owner or has a lease.
  void RecordCommitTimes(Time now, bool can_translate);
  uint64_t table_commit_time_ns() const { return table_commit_time_ns_; }
  // These two keep what the previous process knew. PublishSession() must follow the second.
  void RestoreTableCommitTime(uint64_t time_ns) { table_commit_time_ns_ = time_ns; }
  static void RestoreCommitTime(Time now, const Session& saved, Session& session);

  // Leaves the session's packets to the worker, so that none overtakes one that waits there. It
  // takes effect at the next PublishSession().
  void HoldSession(SessionId id) { held_ids_.insert(id); }
  // Call it when the waiting packets are in the worker's output.
  void ReleaseSession(SessionId id) {
    if (held_ids_.contains(id)) released_ids_.push_back(id);
  }
  void ReleaseAllSessions();
  // Call it once in each iteration. Ends the holds that were released before the previous call,
  // whose output has been flushed.
  void OpenFlushedSessions();
  bool HasReleasedSessions() const { return !released_ids_.empty() || !flushed_ids_.empty(); }

 private:
  // The Session::commit_time_ns of a session in `newly_committed_ids_`.
  static constexpr uint64_t kNewCommit = kUnknownCommitTime - 1;

  void UpdateCommitTime(Session& session);

  const SessionStore& store_;
  uint64_t table_commit_time_ns_ = kUnknownCommitTime;
  std::vector<SessionId> newly_committed_ids_;
  absl::btree_set<SessionId> held_ids_;
  std::vector<SessionId> released_ids_;
  std::vector<SessionId> flushed_ids_;
};

}  // namespace shardnat::nat
