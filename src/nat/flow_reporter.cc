#include "nat/flow_reporter.h"

#include <algorithm>
#include <utility>

namespace shardnat::nat {
namespace {

constexpr SessionId kActiveReportBatchSize = 256;
constexpr Duration kActiveReportBatchInterval = 10ms;
// An owner exports an event after about 50 ms.
constexpr Duration kMaxExportDelay = 500ms;

}  // namespace

FlowReporter::FlowReporter(const SessionStore& store, const SessionLifetimes& lifetimes,
                           FlowEventSink* sink, Ipv4Prefix prefix, Time now)
    : store_(store),
      lifetimes_(lifetimes),
      sink_(sink),
      is_exporting_(sink != nullptr && sink->IsExporting()),
      next_active_report_time_(sink == nullptr ? kNever : now + kActiveReportInterval),
      coverages_{{prefix, now, kNever}},
      next_coverage_report_time_(sink == nullptr ? kNever : now) {}

std::optional<EndStamp> FlowReporter::MakeEndStamp(Time now, const Session& session) const {
  if (sink_ == nullptr) return std::nullopt;
  return EndStamp{sink_->ToUnixMilliseconds(now), ToTickCount(lifetimes_.GetFlowAge(now, session))};
}

FlowEvent FlowReporter::MakeEvent(Time now, FlowEvent::Kind kind, const Session& session,
                                  bool is_owner) const {
  return {kind,
          is_owner,
          lifetimes_.GetFlowAge(now, session),
          session.GetFlow(),
          session.vm,
          session.GetPublicEndpoint()};
}

void FlowReporter::ReportEvent(Time now, FlowEvent::Kind kind, const Session& session,
                               bool is_owner) {
  if (sink_ == nullptr) return;
  const FlowEvent event = MakeEvent(now, kind, session, is_owner);
  if (!release_numbers_.empty()) SettleRelease(event);
  SendEvent(now, event);
}

void FlowReporter::SendEvent(Time time, const FlowEvent& event) {
  sink_->ReportFlowEvent(time, event);
  if (!is_exporting_ || event.is_owner || !IsExported(event.kind)) return;
  unexported_events_.emplace_back(time, event);
  while (unexported_events_.front().first < time - kMaxExportDelay) unexported_events_.pop_front();
}

void FlowReporter::ExportCreation(Time now, const Session& session) {
  if (!is_exporting_) return;
  const FlowEvent event = MakeEvent(now, FlowEvent::Kind::kCreated, session, /*is_owner=*/true);
  sink_->ExportFlowEvent(now - lifetimes_.GetAge(now, session), event);
}

void FlowReporter::StartOwning(bool is_takeover) {
  for (const auto& [time, event] : std::exchange(unexported_events_, {})) {
    if (is_takeover) sink_->ExportFlowEvent(time, event);
  }
}

void FlowReporter::ReportEnd(Time now, FlowEvent::Kind kind, const Session& session, bool is_owner,
                             EndReason reason, std::optional<EndStamp> stamp, uint64_t position) {
  if (sink_ == nullptr) return;
  FlowEvent event = MakeEvent(now, kind, session, is_owner);
  event.end_reason = reason;
  event.stamp = stamp;
  ReportAtCommit(now, event, position);
}

void FlowReporter::ReportRevival(Time now, const Session& session, bool is_owner,
                                 uint64_t position) {
  if (sink_ == nullptr) return;
  ReportAtCommit(now, MakeEvent(now, FlowEvent::Kind::kActive, session, is_owner), position);
}

void FlowReporter::ReportAtCommit(Time now, const FlowEvent& event, uint64_t position) {
  position == 0 ? SendEvent(now, event) : DeferEvent(now, event, position);
}

void FlowReporter::RestoreEnd(Time time, const Session& session, EndReason reason) {
  if (sink_ == nullptr) return;
  FlowEvent event = MakeEvent(time, FlowEvent::Kind::kEnded, session, /*is_owner=*/false);
  event.end_reason = reason;
  DeferEvent(time, event, /*position=*/0);
}

void FlowReporter::MarkDeferredEnd(const FlowEvent& event, bool is_deferred) {
  if (event.kind != FlowEvent::Kind::kEnded) return;
  if (Session* const session = store_.FindByPublicEndpoint(event.public_endpoint)) {
    session->deferred_end = is_deferred ? 1 + ToNumber(event.end_reason) : 0;
  }
}

void FlowReporter::DeferEvent(Time time, const FlowEvent& event, uint64_t position) {
  MarkDeferredEnd(event, /*is_deferred=*/true);
  if (IsPortRelease(event.kind)) {
    ShrinkIfSparse(release_numbers_);
    release_numbers_.emplace(event.public_endpoint, first_event_number_ + deferred_events_.size());
  }
  deferred_events_.push_back({event, time, position});
}

void FlowReporter::SettleRelease(const FlowEvent& next_event) {
  const auto number = release_numbers_.find(next_event.public_endpoint);
  if (number == release_numbers_.end()) return;
  // The owner has either revoked that Delete, or committed it before it reused the endpoint.
  DeferredEvent& release = deferred_events_[number->second - first_event_number_];
  if (next_event.kind != FlowEvent::Kind::kActive || release.event.flow != next_event.flow) {
    return HandleCommit(release.position);
  }
  release.is_revoked = true;
  release_numbers_.erase(number);
}

void FlowReporter::HandleCommit(uint64_t position) {
  // Becoming the owner commits no restored end, which alone has no stamp: a process that resumes
  // may have been deposed already.
  if (position == UINT64_MAX && !deferred_events_.empty()) {
    const FlowEvent& first = deferred_events_.front().event;
    if (first.kind == FlowEvent::Kind::kEnded && !first.HasStamp()) return ResetPositions();
  }
  // In a loop of its own, the CPU overlaps the cache misses.
  for (const DeferredEvent& deferred : deferred_events_) {
    if (deferred.position > position) break;
    if (!deferred.is_revoked && IsPortRelease(deferred.event.kind))
      release_numbers_.erase(deferred.event.public_endpoint);
  }
  while (!deferred_events_.empty() && deferred_events_.front().position <= position) {
    if (const DeferredEvent& deferred = deferred_events_.front(); !deferred.is_revoked) {
      SendEvent(deferred.time, deferred.event);
      MarkDeferredEnd(deferred.event, /*is_deferred=*/false);
    }
    deferred_events_.pop_front();
    ++first_event_number_;
  }
}

void FlowReporter::ResetPositions() {
  for (DeferredEvent& deferred : deferred_events_) deferred.position = 0;
}

void FlowReporter::ReportSynchronized(Time now, Time confirmed_time, bool is_owner) {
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
