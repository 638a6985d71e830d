#include "nat/session_table.h"

#include <algorithm>
#include <utility>

namespace shardnat::nat {

SessionTable::SessionTable(const Settings& settings, Ipv4Prefix prefix, Random& random, Time now,
                           SessionDelegate& delegate, SessionMirror& mirror,
                           FlowEventSink* flow_events)
    : SessionStore(PortSpace(prefix, settings), random),
      delegate_(delegate),
      mirror_(mirror),
      same_remote_quarantine_(settings.port_quarantine_same_remote),
      clock_(now),
      ports_(GetArena(), settings, GetPortSpace(), random),
      lifetimes_(*this, GetArena(), settings, clock_),
      timers_(*this, lifetimes_, GetArena()),
      vm_index_(*this, GetArena()),
      flow_reporter_(*this, lifetimes_, flow_events, now) {}

Session& SessionTable::AddSession(Time now, const CreateRecord& record, SessionStatus status) {
  const auto& [public_endpoint, flow, vm, referrer] = record.binding;
  ports_.BindPort(GetPortSpace().ToIndex(public_endpoint), flow.tenant);
  Session& session = InsertSession(Session{.vm = vm,
                                           .tenant = flow.tenant,
                                           .inside_address = flow.inside.address,
                                           .remote_address = flow.remote.address,
                                           .public_address = public_endpoint.address,
                                           .inside_port = flow.inside.port,
                                           .remote_port = flow.remote.port,
                                           .public_port = public_endpoint.port,
                                           .referrer = referrer,
                                           .protocol = flow.protocol,
                                           .status = status,
                                           .connection_number = record.connection_number});
  vm_index_.InsertSession(session);
  lifetimes_.RecordCreation(now, session);
  timers_.reachability().RecordContact(clock_.ToTick(now), session);
  timers_.UpdateTimer(session);
  return session;
}

void SessionTable::SetEnded(Session& session, bool has_ended) {
  if (std::exchange(session.has_ended, has_ended) == has_ended) return;
  ports_.AdjustEndedCount(session.tenant, has_ended ? 1 : -1);
}

void SessionTable::ApplyProgress(Time now, Session& session, const FlowProgress& progress) {
  lifetimes_.ApplyProgress(now, session, progress);
  SetEnded(session, progress.has_ended != 0);
  session.is_number_uncommitted = progress.is_number_uncommitted != 0;
  session.connection_number = progress.connection_number;
}

void SessionTable::RemoveSession(Time now, Session& session) {
  ReportFlowEvent(now, FlowEvent::Kind::kDeleted, session);
  const SessionId id = GetId(session);
  const Session removed = session;
  SetEnded(session, false);
  ports_.ReleasePort(clock_.ToTick(now), GetPortSpace().ToIndex(session.GetPublicEndpoint()),
                     session.GetFlow(), session.vm);
  mirror_.RemoveSession(id);
  timers_.RemoveSession(id);
  vm_index_.EraseSession(session);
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

void SessionTable::PrefetchSessions(std::span<const SessionId> ids) const {
  for (const SessionId id : ids) {
    PrefetchSession(id);
    lifetimes_.PrefetchHistory(id);
    timers_.PrefetchTimer(id);
    mirror_.PrefetchSession(id);
  }
}

void SessionTable::PrefetchRemovals(std::span<const SessionId> ids) const {
  PrefetchSessions(ids);
  for (const SessionId id : ids) {
    PrefetchChainOf(id);
    vm_index_.PrefetchLinks(id);
  }
  for (const SessionId id : ids) {
    const Session* session = GetSession(id);
    if (session == nullptr) continue;
    const PortIndex port = GetPortSpace().ToIndex(session->GetPublicEndpoint());
    PrefetchIdByPort(port);
    mirror_.PrefetchBinding(session->GetFlow(), session->GetPublicEndpoint());
    ports_.PrefetchRelease(port, session->GetFlow(), session->vm);
  }
}

SnapshotStartRecord SessionTable::DescribeSnapshotStart() const {
  const PortSpace& ports = GetPortSpace();
  return {ports.ToEndpoint(0).port, ports.ToEndpoint(ports.GetPortCount() - 1).port,
          GetSessionCount()};
}

}  // namespace shardnat::nat
