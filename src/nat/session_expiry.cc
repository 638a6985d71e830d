#include "nat/session_expiry.h"

#include <algorithm>
#include <optional>

namespace shardnat::nat {
namespace {

// The timers pause at this backlog, which bounds the work of one commit or change of ownership.
constexpr size_t kMaxUncommittedRecordCount = 2048;
// Up to this many due pages in a tick, a slice shares its steps, and so wakeups and datagrams, with
// the other slices and with the worker's other timers.
constexpr uint32_t kMaxSharedStepPageCount = 400;
constexpr Duration kSharedStepInterval = 2 * kTickStepInterval;
// After a late announcement, the host still has a whole tick for its answer.
constexpr Tick kMinNoticeTickCount = 2;
// How long an expired session stays in its cap without, and after, a confirmation by its host.
constexpr Tick kFirstAnswerTickCount = 2s / kTickDuration;
constexpr Tick kNextAnswerTickCount = 20s / kTickDuration;

}  // namespace

SessionExpiry::SessionExpiry(SessionTable& table, SessionLogger& logger, PacketTracker& tracker,
                             Duration backlog_phase)
    : table_(table),
      logger_(logger),
      tracker_(tracker),
      lifetimes_(table.lifetimes()),
      timers_(table.timers()),
      backlog_phase_(backlog_phase) {}

void SessionExpiry::SetTimeoutPolicy(const TimeoutPolicy& policy) {
  if (lifetimes_.SetTimeoutPolicy(policy)) timers_.FireAllEarly();
}

void SessionExpiry::StartOwning() {
  announcements_.clear();
  last_announcement_index_ = reported_index_ = 0;
  timers_.FireAllEarly();
}

Time SessionExpiry::RunTimers(Time now, VmProber& prober) {
  const TickClock& clock = table_.clock();
  const Tick tick = clock.ToTick(now);
  const Time scan_time = detach_scan_.Poll(now, [&](Session& session) {
    if (session.status != SessionStatus::kDeleting) timers_.SetTimer(session, tick);
  });
  if (IsLogBacklogged()) return scan_time;
  const auto handle_timer = [&](Session& session) { HandleTimer(now, tick, session, prober); };
  // One tick's work is spread over the tick, so that it delays no packet by much.
  const double elapsed_fraction = ToSeconds(now - clock.ToTime(tick)) / ToSeconds(kTickDuration);
  if (now >= next_step_time_ && timers_.FireDueTimers(tick, handle_timer, elapsed_fraction)) {
    const Time page_time = clock.ToTime(tick) + std::chrono::duration_cast<Duration>(
                                                    timers_.GetScannedFraction() * kTickDuration);
    next_step_time_ = timers_.due_page_count() <= kMaxSharedStepPageCount
                          ? GetNextMultiple(page_time, kSharedStepInterval)
                          : GetNextMultiple(page_time, kTickStepInterval, backlog_phase_);
    next_step_time_ = std::min(next_step_time_, clock.ToTime(tick + 1));
  }
  return std::min(scan_time,
                  std::max({clock.ToTime(timers_.GetNextDeadline()), next_step_time_, now}));
}

void SessionExpiry::HandleFlowEnd(Time now, Session& session, VmProber& prober) {
  const Tick tick = table_.clock().ToTick(now);
  if (session.is_expiring && lifetimes_.GetExpiryTick(session) <= tick &&
      lifetimes_.GetDormancyEndTick(session) > tick) {
    HandleTimer(now, tick, session, prober, /*has_flow_ended=*/true);
  }
}

Time SessionExpiry::SendQueries(Time now, VmProber& prober) {
  const auto send_query = [&](Session& session) {
    logger_.ScheduleCheckpoint(now, session);
    table_.PublishSession(session);
    prober.SendReachabilityQuery(session, /*idle_duration=*/0s);
  };
  return table_.reachability().SendQueries(now, table_.clock().ToTick(now), send_query);
}

void SessionExpiry::AddToBacklog(uint64_t log_index) {
  last_announcement_index_ = log_index;
  ++uncommitted_announcement_count_;
}

bool SessionExpiry::IsLogBacklogged() {
  if (logger_.GetCommitIndex() >= last_announcement_index_) {
    uncommitted_announcement_count_ = 0;
  }
  return logger_.uncommitted_deletes().size() + uncommitted_announcement_count_ >=
         kMaxUncommittedRecordCount;
}

bool SessionExpiry::IsVmDetached(Time now, const Session& session) const {
  const Time tick_start = table_.clock().ToTime(table_.clock().ToTick(now));
  return detaches_ != nullptr &&
         detaches_->HasEnded(now, session, tick_start - lifetimes_.GetAge(now, session));
}

void SessionExpiry::HandleTimer(Time now, Tick tick, Session& session, VmProber& prober,
                                bool has_flow_ended) {
  const SessionId id = table_.GetId(session);
  tracker_.AdoptIfOutdated(now, session);
  if (session.status != SessionStatus::kLive) return timers_.SetTimer(session, tick + 1);
  if (session.has_ended || IsVmDetached(now, session)) {
    const uint64_t log_index = logger_.EndSession(now, session, EndReason::kVmDetached);
    if (session.status != SessionStatus::kLive) return;
    if (log_index != 0) AddToBacklog(log_index);
    return timers_.SetTimer(
        session, lifetimes_.GetNextCheckTick(tick, lifetimes_.GetPortReleaseTick(session)));
  }
  if (const std::optional<Time> time = ReadLastPacketTime(now, session)) {
    tracker_.TrackActivity(now, session, *time);
  }
  if (session.idle_state == IdleState::kDormant) return DeleteAfterLeases(now, tick, session);

  const Tick expiry_tick =
      std::max(lifetimes_.GetExpiryTick(session), lifetimes_.GetOutageExpiryTick(session));
  if (expiry_tick > tick + kExpiryNoticeTickCount ||
      (session.is_expiring && !announcements_.contains(id))) {
    tracker_.CancelExpiry(now, session);
  }
  if (!session.is_expiring) announcements_.erase(id);
  const Tick due_tick = expiry_tick - (session.is_expiring ? 0 : kExpiryNoticeTickCount);
  if (due_tick > tick) {
    const Tick next_tick = std::min(due_tick, table_.reachability().QueueIfDue(tick, session));
    timers_.SetTimer(session, std::max(next_tick, tick + 1));
  } else if (due_tick != expiry_tick) {
    AnnounceExpiry(now, session, prober);
    timers_.SetTimer(session, std::max(expiry_tick, tick + kMinNoticeTickCount));
  } else if (!IsBuddyActivityKnown(session)) {
    timers_.SetTimer(session, tick + 1);
  } else if (lifetimes_.GetOverdueExpiryTick(session) > tick) {
    tracker_.ChangeIdleState(now, session, IdleState::kOverdue);
  } else if (has_flow_ended || lifetimes_.GetDormancyEndTick(session) <= tick ||
             !TryQueryHost(tick, expiry_tick, session, prober)) {
    DeleteAfterLeases(now, tick, session);
  }
}

void SessionExpiry::AnnounceExpiry(Time now, Session& session, VmProber& prober) {
  session.is_expiring = true;
  table_.PublishSession(session);
  AddToBacklog(logger_.LogUpdate(now, session));
  announcements_[table_.GetId(session)] = {last_announcement_index_};
  if (lifetimes_.CanOutageDelayExpiry()) {
    prober.SendReachabilityQuery(session,
                                 std::max(lifetimes_.GetIdleDuration(now, session), kTickDuration));
  }
}

bool SessionExpiry::IsBuddyActivityKnown(const Session& session) const {
  return announcements_.at(table_.GetId(session)).log_index <= reported_index_;
}

// A former replica may be serving the flow, so the session stays in its tenant's cap while the host
// confirms that. A dead host, one without the VM's device and one of 0.7.0 deny nothing.
bool SessionExpiry::TryQueryHost(Tick tick, Tick expiry_tick, Session& session, VmProber& prober) {
  Tick& deadline = announcements_.at(table_.GetId(session)).answer_deadline;
  if (deadline == 0) deadline = tick + kFirstAnswerTickCount;
  if (tick >= deadline) return false;
  const Tick retry_tick =
      tick + std::max(std::min(tick - expiry_tick, (deadline - tick) / 2), kMinNoticeTickCount);
  timers_.SetTimer(session,
                   lifetimes_.GetNextCheckTick(
                       tick, std::min(retry_tick, lifetimes_.GetDormancyEndTick(session))));
  prober.SendReachabilityQuery(session, /*idle_duration=*/0s);
  return true;
}

void SessionExpiry::HandleLiveFlow(Time now, const Session& session) {
  const auto found = announcements_.find(table_.GetId(session));
  if (found == announcements_.end() || found->second.answer_deadline == 0) return;
  found->second.answer_deadline = table_.clock().ToTick(now) + kNextAnswerTickCount;
}

void SessionExpiry::DeleteAfterLeases(Time now, Tick tick, Session& session) {
  announcements_.erase(table_.GetId(session));
  if (const Tick end_tick = lifetimes_.GetDormancyEndTick(session); end_tick > tick) {
    if (session.idle_state != IdleState::kDormant) {
      AddToBacklog(tracker_.ChangeIdleState(now, session, IdleState::kDormant));
    }
    return timers_.SetTimer(session, lifetimes_.GetNextCheckTick(tick, end_tick));
  }
  logger_.Delete(now, session,
                 ReachabilityChecks::IsUnreachable(session) ? EndReason::kVmUnreachable
                                                            : EndReason::kIdleTimeout);
}

}  // namespace shardnat::nat
