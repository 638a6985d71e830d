#include "nat/flow_reporter.h"

#include <algorithm>

namespace shardnat::nat {
namespace {

constexpr SessionId kActiveReportBatchSize = 256;
constexpr Duration kActiveReportBatchInterval = 10ms;

}  // namespace

FlowReporter::FlowReporter(const SessionStore& store, const SessionLifetimes& lifetimes,
                           FlowEventSink* sink, Ipv4Prefix prefix, Time now)
    : store_(store),
      lifetimes_(lifetimes),
      sink_(sink),
      next_active_report_time_(sink == nullptr ? kNever : now + kActiveReportInterval),
      coverages_{{prefix, now, kNever}},
      next_coverage_report_time_(sink == nullptr ? kNever : now) {}

void FlowReporter::ReportEvent(Time now, FlowEvent::Kind kind, const Session& session,
                               bool is_owner, EndReason end_reason) {
  if (sink_ == nullptr) return;
  const Endpoint endpoint = session.GetPublicEndpoint();
  const FlowEvent event{
      kind,     is_owner,  lifetimes_.GetAge(now, session), session.GetFlow(), session.vm,
      endpoint, end_reason};
  if (!deletions_.empty()) SettleDeletions(now, event);
  if (kind != FlowEvent::Kind::kDeleted || is_owner || applied_position_ == 0) {
    return sink_->ReportFlowEvent(now, event);
  }
  ShrinkIfSparse(deletion_numbers_);
  deletion_numbers_.emplace(endpoint, first_deletion_number_ + deletions_.size());
  deletions_.push_back({event, now, applied_position_});
}

void FlowReporter::SettleDeletions(Time now, const FlowEvent& next_event) {
  ReportCommittedDeletions(now);
  // The start of a session has settled the previous Delete of its endpoint.
  if (next_event.kind == FlowEvent::Kind::kDeleted) return;
  const auto number = deletion_numbers_.find(next_event.public_endpoint);
  if (number == deletion_numbers_.end()) return;
  // The owner has either revoked that Delete, or committed it before it reused the endpoint.
  DeferredDeletion& previous = deletions_[number->second - first_deletion_number_];
  deletion_numbers_.erase(number);
  previous.is_settled = true;
  const bool is_revoked =
      next_event.kind == FlowEvent::Kind::kActive && previous.event.flow == next_event.flow;
  if (!is_revoked) ReportDeletion(now, previous);
}

void FlowReporter::CommitAppliedRecords(uint64_t position) {
  while (committed_deletion_count_ < deletions_.size() &&
         deletions_[committed_deletion_count_].position <= position) {
    ++committed_deletion_count_;
  }
}

void FlowReporter::ReportDeletion(Time now, DeferredDeletion deletion) {
  deletion.event.age += now - deletion.time;
  sink_->ReportFlowEvent(now, deletion.event);
}

void FlowReporter::ReportCommittedDeletions(Time now) {
  for (; committed_deletion_count_ > 0; --committed_deletion_count_) {
    if (const DeferredDeletion& deletion = deletions_.front(); !deletion.is_settled) {
      ReportDeletion(now, deletion);
      deletion_numbers_.erase(deletion.event.public_endpoint);
    }
    deletions_.pop_front();
    ++first_deletion_number_;
  }
}

void FlowReporter::ReportSynchronized(Time now, Time confirmed_time, bool is_owner) {
  ReportCommittedDeletions(now);
  if (now >= next_active_report_time_) ReportActiveSessions(now, is_owner);
  if (now < next_coverage_report_time_) return;
  for (Coverage& coverage : coverages_) {
    coverage.synchronized_start = std::min(coverage.synchronized_start, now);
    coverage.confirmed_time = confirmed_time;
    sink_->ReportCoverage(now, coverage);
  }
  next_coverage_report_time_ = now + kCoverageReportInterval;
}

void FlowReporter::ReportActiveSessions(Time now, bool is_owner) {
  const SessionId end_id =
      std::min(next_active_report_id_ + kActiveReportBatchSize, store_.GetIdLimit());
  for (SessionId id = next_active_report_id_; id < end_id; ++id) {
    const Session* session = store_.GetSession(id);
    if (session != nullptr && session->status == SessionStatus::kLive) {
      ReportEvent(now, FlowEvent::Kind::kActive, *session, is_owner);
    }
  }
  const bool is_finished = end_id == store_.GetIdLimit();
  next_active_report_id_ = is_finished ? 1 : end_id;
  next_active_report_time_ =
      now + (is_finished ? kActiveReportInterval : kActiveReportBatchInterval);
}

}  // namespace shardnat::nat
