#pragma once

#include <deque>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "nat/flow_event.h"
#include "nat/session_lifetimes.h"
#include "nat/session_store.h"

namespace shardnat::nat {

// Reports the bindings of one table to the flow log.
//
// An owner can revoke a Delete until its commit, and a replaced buddy never learns of that. So a
// follower's kDeleted event waits for the commit, and is lost with the table if none arrives.
class FlowReporter {
 public:
  // `sink` may be null. All three must outlive the reporter.
  FlowReporter(const SessionStore& store, const SessionLifetimes& lifetimes, FlowEventSink* sink,
               Ipv4Prefix prefix, Time now);

  // Its coverage starts with the next ReportSynchronized().
  void AddPrefix(Ipv4Prefix prefix) {
    coverages_.push_back({prefix, coverages_.front().table_start, kNever});
  }
  void ReportEvent(Time now, FlowEvent::Kind kind, const Session& session, bool is_owner,
                   EndReason end_reason = EndReason::kUnknown);
  // The record at `position` causes the following events. 0 stands for a committed record.
  void SetAppliedPosition(uint64_t position) { applied_position_ = position; }
  // Lets the next report include the deletions of the records up to `position`.
  void CommitAppliedRecords(uint64_t position);
  // Reports the coverage and a bounded number of active sessions, if they are due.
  void ReportSynchronized(Time now, Time confirmed_time, bool is_owner);

 private:
  struct DeferredDeletion {
    FlowEvent event;
    Time time;  // Of `event.age`.
    uint64_t position = 0;
    bool is_settled = false;  // It has been reported or revoked.
  };

  // Reports or discards the deletions that must not follow `next_event`.
  void SettleDeletions(Time now, const FlowEvent& next_event);
  void ReportDeletion(Time now, DeferredDeletion deletion);
  void ReportCommittedDeletions(Time now);
  void ReportActiveSessions(Time now, bool is_owner);

  const SessionStore& store_;
  const SessionLifetimes& lifetimes_;
  FlowEventSink* sink_;
  Time next_active_report_time_;
  SessionId next_active_report_id_ = 1;
  std::vector<Coverage> coverages_;  // One for each prefix.
  Time next_coverage_report_time_;

  uint64_t applied_position_ = 0;
  std::deque<DeferredDeletion> deletions_;  // In the order of the log.
  uint32_t first_deletion_number_ = 0;      // Of the front of `deletions_`. It may wrap around.
  size_t committed_deletion_count_ = 0;     // At the front of `deletions_`.
  absl::flat_hash_map<Endpoint, uint32_t> deletion_numbers_;  // Of those that are not settled.
};

}  // namespace shardnat::nat
