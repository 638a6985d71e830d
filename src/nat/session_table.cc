#include "nat/session_table.h"

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace shardnat::nat {

SessionTable::SessionTable(const Settings& settings, Ipv4Prefix prefix, Random& random, Time now,
                           SessionDelegate& delegate, SessionPool& pool, FlowEventSink* flow_events,
                           PortSpace::Options port_options)
    : SessionStore(pool),
      delegate_(delegate),
      same_remote_quarantine_(settings.port_quarantine_same_remote),
      ports_(arena_, storage(), settings, PortSpace(prefix, settings, port_options), random),
      lifetimes_(settings, clock_),
      flow_reporter_(*this, lifetimes_, flow_events, prefix, now) {}

absl::Status SessionTable::AddAddresses(Ipv4Prefix prefix) {
  const PortSpace& ports = GetPortSpace();
  if (!ports.CanAdd(prefix)) {
    return MakeInvalidArgument("the slice of {} has no room for the addresses {}",
                               ToString(ports.GetPrefix()), ToString(prefix));
  }
  std::vector<Ipv4Prefix> missing;
  for (uint32_t offset = 0; offset < prefix.GetAddressCount(); ++offset) {
    const Ipv4Address address{prefix.base.value + offset};
    if (!ports.FindAddressIndex(address)) missing.push_back({address});
  }
  // One large allocation is mapped lazily, and many small ones are not.
  if (missing.size() == prefix.GetAddressCount()) missing = {prefix};
  for (const Ipv4Prefix part : missing) ports_.AddPrefix(arena_, part);
  return absl::OkStatus();
}

absl::Status SessionTable::AddPrefix(Ipv4Prefix prefix) {
  RETURN_IF_ERROR(AddAddresses(prefix));
  flow_reporter_.AddPrefix(prefix);
  return absl::OkStatus();
}

Session* SessionTable::AddSession(Time now, const CreateRecord& record, SessionStatus status) {
  const auto& [id, public_endpoint, flow, vm, referrer] = record.binding;
  Session value{{.tenant = flow.tenant,
                 .inside_address = flow.inside.address,
                 .remote_address = flow.remote.address,
                 .public_address = public_endpoint.address,
                 .inside_port = flow.inside.port,
                 .remote_port = flow.remote.port,
                 .public_port = public_endpoint.port,
                 .protocol = flow.protocol}};
  value.connection_number = record.connection_number;
  value.vm = vm;
  value.referrer = referrer;
  value.status = status;
  lifetimes_.RecordCreation(now, value);
  ReachabilityChecks::RecordContact(value.creation_tick, value);
  Session* session = InsertSession(id, value);
  if (session == nullptr) return nullptr;
  ports_.BindPort(GetPortSpace().ToIndex(public_endpoint), flow.tenant);
  UpdateTimer(*session);
  return session;
}

absl::StatusOr<Session*> SessionTable::RestoreSession(Time now, const Session& saved) {
  const Endpoint endpoint = saved.GetPublicEndpoint();
  if (!GetPortSpace().Contains(endpoint) || FindByPublicEndpoint(endpoint) != nullptr ||
      FindByFlow(saved.GetFlow()) != nullptr) {
    return MakeError(absl::StatusCode::kDataLoss,
                     "the saved session of {} is outside its slice or conflicts with another",
                     ToString(endpoint));
  }
  // The other replica may or may not have a change that this one has not seen committed.
  const SessionStatus status =
      saved.status == SessionStatus::kLive ? SessionStatus::kLive : SessionStatus::kUnconfirmed;
  Session* session = AddSession(
      now,
      {{ChooseId(), endpoint, saved.GetFlow(), saved.vm, saved.referrer}, saved.connection_number},
      status);
  if (session == nullptr) {
    return MakeError(
        absl::StatusCode::kResourceExhausted,
        "the saved sessions exceed fast_path.session_capacity or fast_path.vm_capacity");
  }
  const Tick max_tick = clock_.ToTick(now) + 1;
  session->last_packet_tick = std::min(saved.last_packet_tick, max_tick);
  session->creation_tick = std::min(saved.creation_tick, max_tick - 1);
  // A tick of release 0.7.0 has bits in `deferred_end`.
  if (saved.is_end_logged || saved.deferred_end == 0) session->revival_delay = saved.revival_delay;
  session->takeover_tick = std::min(saved.takeover_tick, max_tick);
  session->last_packet_time = tunnel::LoadShared(saved.last_packet_time);
  session->idle_state = saved.idle_state;
  UpdateCount(*session, /*was_counted=*/true);
  session->is_expiring = saved.is_expiring;
  session->is_number_uncommitted = saved.is_number_uncommitted;
  SetEnded(*session, saved.has_ended);
  session->is_end_logged = saved.has_ended && saved.is_end_logged;
  SessionPublisher::RestoreCommitTime(now, saved, *session);
  UpdateTimer(*session);
  PublishSession(*session);
  ReportFlowEvent(now, FlowEvent::Kind::kActive, *session);
  if (session->is_end_logged && saved.deferred_end != 0) {
    SetEndReason(*session, static_cast<EndReason>(saved.deferred_end - 1));
    flow_reporter_.RestoreEnd(std::min(clock_.ToTime(session->last_packet_tick), now), *session,
                              GetEndReason(*session));
  }
  return session;
}

void SessionTable::UpdateTimer(Session& session) {
  if (session.has_ended) {
    return timers_.SetTimer(session,
                            lifetimes_.GetNextCheckTick(session.last_packet_tick,
                                                        lifetimes_.GetPortReleaseTick(session)));
  }
  const Tick notice_tick_count = session.is_expiring ? 0 : kExpiryNoticeTickCount;
  timers_.SetTimer(session, std::min(lifetimes_.GetExpiryTick(session) - notice_tick_count,
                                     reachability_.GetCheckTick(session)));
}

void SessionTable::SetEnded(Session& session, bool has_ended) {
  if (session.has_ended == has_ended) return;
  const bool was_counted = session.IsCounted();
  pool().SetEnded(session, has_ended);
  if (!has_ended) session.is_end_logged = false;
  UpdateCount(session, was_counted);
}

void SessionTable::SetIdleState(Session& session, IdleState state) {
  const bool was_counted = session.IsCounted();
  lifetimes_.SetIdleState(session, state);
  UpdateCount(session, was_counted);
  if (is_owned_ && session.IsCounted() != was_counted) delegate_.HandleCountChange(session.tenant);
}

void SessionTable::UpdateCount(const Session& session, bool was_counted) {
  if (session.IsCounted() != was_counted)
    ports_.AdjustRetainedCount(session.tenant, was_counted ? 1 : -1);
}

void SessionTable::SetEndReason(const Session& session, EndReason reason) {
  if (reason != EndReason::kClosed) {
    end_reasons_[GetId(session)] = reason < EndReason::kCount ? reason : EndReason::kUnknown;
  } else if (!end_reasons_.empty()) {
    end_reasons_.erase(GetId(session));
  }
}

EndReason SessionTable::GetEndReason(const Session& session) const {
  const auto entry = end_reasons_.empty() ? end_reasons_.end() : end_reasons_.find(GetId(session));
  return entry == end_reasons_.end() ? EndReason::kClosed : entry->second;
}

void SessionTable::ApplyProgress(Time now, Session& session, const FlowProgress& progress) {
  const bool was_counted = session.IsCounted();
  lifetimes_.ApplyProgress(now, session, progress);
  UpdateCount(session, was_counted);
  SetEnded(session, progress.has_ended != 0);
  if (progress.has_ended == FlowProgress::kEndIsLogged) session.is_end_logged = true;
  if (session.has_ended) SetEndReason(session, progress.end_reason);
  session.is_number_uncommitted = progress.is_number_uncommitted != 0;
  pool().SetConnectionNumber(session, progress.connection_number);
}

void SessionTable::RemoveSession(Time now, Session& session, std::optional<EndStamp> stamp,
                                 uint64_t position) {
  flow_reporter_.ReportEnd(
      now, session.is_end_logged ? FlowEvent::Kind::kReleased : FlowEvent::Kind::kDeleted, session,
      is_owned_, GetEndReason(session), stamp, position);
  SetEndReason(session, EndReason::kClosed);
  const SessionId id = GetId(session);
  const Session removed = session;
  if (!session.IsCounted()) ports_.AdjustRetainedCount(session.tenant, -1);
  ports_.ReleasePort(clock_.ToTick(now), GetPortSpace().ToIndex(session.GetPublicEndpoint()),
                     session.GetFlow(), session.vm);
  reachability_.RemoveSession(id);
  lifetimes_.ForgetHostOutage(session);
  EraseSession(session);
  delegate_.HandleSessionRemoved(now, id, removed);
}

void SessionTable::QuarantineAllPorts(Time now) {
  ports_.QuarantineAll(GetDeadlineTick(clock_.ToTick(now), same_remote_quarantine_));
}

Time SessionTable::EndDueQuarantines(Time now) {
  const Tick tick = clock_.ToTick(now);
  if (now >= next_quarantine_step_time_ && ports_.GetNextDeadline() <= tick) {
    ports_.EndDueQuarantines(tick);
    if (ports_.GetNextDeadline() == tick) {
      next_quarantine_step_time_ = GetNextMultiple(now, kTickStepInterval);
    }
  }
  return std::max({clock_.ToTime(ports_.GetNextDeadline()), next_quarantine_step_time_, now});
}

void SessionTable::PrefetchRemovals(std::span<const SessionId> ids) const {
  PrefetchBatch<const Session*> sessions;
  PrefetchEach(ids, [&](SessionId id) {
    const Session* session = GetSession(id);
    if (session == nullptr) return;
    PrefetchSession(id);
    sessions.push_back(session);
  });
  PrefetchBatch<PortIndex> ports;
  PrefetchEach(sessions, [&](const Session* session) {
    const PortIndex port = ports.emplace_back(GetPortSpace().ToIndex(session->GetPublicEndpoint()));
    PrefetchFlow(session->GetFlow());
    PrefetchVmCount(session->vm_index);
    pool().PrefetchShare(session->tenant);
    PrefetchEndpoint(session->GetPublicEndpoint());
    ports_.PrefetchRelease(port, session->GetFlow(), session->vm);
  });
  for (const Session* session : sessions) ports_.PrefetchTenant(session->tenant);
  PrefetchEach(ports, [&](PortIndex port) { ports_.PrefetchLastRelease(port); });
  if (!is_owned_) return;
  for (const Session* session : sessions) delegate_.PrefetchTenant(session->tenant);
}

SnapshotStartRecord SessionTable::DescribeSnapshotStart() const {
  const PortSpace& ports = GetPortSpace();
  return {ports.ToEndpoint(0).port, ports.ToEndpoint(ports.GetPortCount() - 1).port,
          GetSessionCount()};
}

}  // namespace shardnat::nat
