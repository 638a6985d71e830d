#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "nat/flow_event.h"
#include "nat/session_lifetimes.h"
#include "nat/session_store.h"

namespace shardnat::nat {

// Reports the bindings of one table to the flow log.
//
// An owner can revoke a Delete until its commit, and a replaced buddy never learns of that. So an
// end waits for the commit of its record, at `position`, and is lost with the table if none
// arrives. A `position` of 0 stands for a committed record.
class FlowReporter {
 public:
  // `sink` may be null. All three must outlive the reporter.
  FlowReporter(const SessionStore& store, const SessionLifetimes& lifetimes, FlowEventSink* sink,
               Ipv4Prefix prefix, Time now);

  // Its coverage starts with the next ReportSynchronized().
  void AddPrefix(Ipv4Prefix prefix) {
    coverages_.push_back({prefix, coverages_.front().table_start, kNever});
  }
  // Empty without a sink.
  std::optional<EndStamp> MakeEndStamp(Time now, const Session& session) const;
  // `kind` is kCreated or kActive.
  void ReportEvent(Time now, FlowEvent::Kind kind, const Session& session, bool is_owner);
  // `kind` is kEnded, kReleased or kDeleted.
  void ReportEnd(Time now, FlowEvent::Kind kind, const Session& session, bool is_owner,
                 EndReason reason, std::optional<EndStamp> stamp, uint64_t position);
  // For an end at `time` that the previous process had deferred. It waits for the next commit.
  void RestoreEnd(Time time, const Session& session, EndReason reason);
  // The next connection of the ended `session` has started.
  void ReportRevival(Time now, const Session& session, bool is_owner, uint64_t position);
  // For a session whose Create this replica has repeated, because no owner may have committed it.
  void ExportCreation(Time now, const Session& session);
  // After a takeover, exports the last events, which the former owner may not have.
  void StartOwning(bool is_takeover);
  // Reports the events of the records up to `position`.
  void HandleCommit(uint64_t position);
  // The positions are those of a log that has ended. A commit in the next log includes them.
  void ResetPositions();
  // Reports the coverage and a bounded number of active sessions, if they are due.
  void ReportSynchronized(Time now, Time confirmed_time, bool is_owner);

 private:
  struct DeferredEvent {
    FlowEvent event;
    Time time;  // Of `event.age`.
    uint64_t position = 0;
    bool is_revoked = false;
  };

  FlowEvent MakeEvent(Time now, FlowEvent::Kind kind, const Session& session, bool is_owner) const;
  void SendEvent(Time time, const FlowEvent& event);
  void ReportAtCommit(Time now, const FlowEvent& event, uint64_t position);
  void DeferEvent(Time time, const FlowEvent& event, uint64_t position);
  // Sets Session::deferred_end if `event` is of kind kEnded.
  void MarkDeferredEnd(const FlowEvent& event, bool is_deferred);
  // Reports or discards the release of the endpoint that `next_event` binds.
  void SettleRelease(const FlowEvent& next_event);
  void ReportActiveSessions(Time now, bool is_owner);

  const SessionStore& store_;
  const SessionLifetimes& lifetimes_;
  FlowEventSink* sink_;
  const bool is_exporting_;
  std::deque<std::pair<Time, FlowEvent>> unexported_events_;  // The last ones, as a follower.
  Time next_active_report_time_;
  SessionId next_active_report_id_ = 1;
  std::vector<Coverage> coverages_;  // One for each prefix.
  Time next_coverage_report_time_;

  std::deque<DeferredEvent> deferred_events_;  // In the order of the log.
  uint32_t first_event_number_ = 0;  // Of the front of `deferred_events_`. It may wrap around.
  absl::flat_hash_map<Endpoint, uint32_t> release_numbers_;  // Of those that may be revoked.
};

}  // namespace shardnat::nat
