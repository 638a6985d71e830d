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
  ReportCommittedDeletions(now);
  // The owner has either revoked that Delete, or committed it before it reused the endpoint.
  if (const auto previous = deletions_.extract(endpoint)) {
    const bool is_revoked =
        kind == FlowEvent::Kind::kActive && previous.mapped().event.flow == event.flow;
    if (!is_revoked) ReportDeletion(now, previous.mapped());
  }
  if (kind != FlowEvent::Kind::kDeleted || is_owner || applied_position_ == 0) {
    return sink_->ReportFlowEvent(now, event);
  }
  deletions_[endpoint] = {event, now, applied_position_};
  deletion_positions_.emplace_back(endpoint, applied_position_);
}

void FlowReporter::CommitAppliedRecords(uint64_t position) {
  while (committed_deletion_count_ < deletion_positions_.size() &&
         deletion_positions_[committed_deletion_count_].second <= position) {
    ++committed_deletion_count_;
  }
}

void FlowReporter::ReportDeletion(Time now, DeferredDeletion deletion) {
  deletion.event.age += now - deletion.time;
  sink_->ReportFlowEvent(now, deletion.event);
}

void FlowReporter::ReportCommittedDeletions(Time now) {
  for (; committed_deletion_count_ > 0; --committed_deletion_count_) {
    const auto [endpoint, position] = deletion_positions_.front();
    deletion_positions_.pop_front();
    const auto entry = deletions_.find(endpoint);
    if (entry == deletions_.end() || entry->second.position != position) continue;
    ReportDeletion(now, entry->second);
    deletions_.erase(entry);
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
