#include "nat/session_table.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"

namespace shardnat::nat {
namespace {

using packet::PacketKind;
using packet::Protocol;

constexpr uint16_t kDnsPort = 53;
// Expiry pauses at this backlog, which bounds the work of one commit or change of ownership.
constexpr size_t kMaxUncommittedDeleteCount = 2048;
constexpr Duration kExpiryStepInterval = 1ms;
constexpr SessionId kActiveReportBatchSize = 256;
constexpr Duration kActiveReportBatchInterval = 10ms;

}  // namespace

SessionTable::SessionTable(const Settings& settings, Ipv4Prefix prefix, Random random, Time now,
                           Delegate& delegate, FlowEventSink* flow_events)
    : SessionStore(PortSpace(prefix, settings), random),
      delegate_(delegate),
      flow_events_(flow_events),
      port_quarantine_(settings.port_quarantine),
      timeout_policy_{settings.timeouts},
      clock_(now),
      allocator_(settings, GetPortSpace(), random),
      random_(std::move(random)),
      timers_(GetPortSpace().GetPortCount() + 1),
      creation_ticks_(GetPortSpace().GetPortCount() + 1),
      next_active_report_time_(flow_events == nullptr ? kNever : now + kActiveReportInterval),
      coverage_{prefix, now, kNever},
      next_coverage_report_time_(flow_events == nullptr ? kNever : now) {}

Time SessionTable::Poll(Time now, bool may_expire) {
  const Tick tick = clock_.ToTick(now);
  allocator_.EndDueQuarantines(tick);
  Time deadline = clock_.ToTime(allocator_.GetNextDeadline());
  if (is_owner_ && may_expire && uncommitted_deletes_.size() < kMaxUncommittedDeleteCount) {
    deadline = std::min(deadline, RunExpiryStep(now, tick));
  }
  return std::max(deadline, now);
}

Time SessionTable::RunExpiryStep(Time now, Tick tick) {
  const auto expire = [&](SessionId id) { ExpireIfIdle(tick, *GetSession(id)); };
  const double elapsed_fraction = ToSeconds(now - clock_.ToTime(tick)) / ToSeconds(kTickDuration);
  if (now >= next_expiry_step_time_ && timers_.FireDueTimers(tick, expire, elapsed_fraction)) {
    next_expiry_step_time_ = now + kExpiryStepInterval;
  }
  return std::max(clock_.ToTime(timers_.GetNextDeadline()), next_expiry_step_time_);
}

void SessionTable::SetTimeoutPolicy(const TimeoutPolicy& policy) {
  if (policy == timeout_policy_) return;
  timeout_policy_ = policy;
  timers_.FireAllEarly();
}

Duration SessionTable::GetAge(Time now, const Session& session) const {
  return (clock_.ToTick(now) - creation_ticks_[GetId(session)]) * kTickDuration;
}

Duration SessionTable::GetIdleDuration(Time now, const Session& session) const {
  const Time last_packet_time = clock_.ToTime(std::max(session.last_packet_tick, takeover_tick_));
  return std::max(now - last_packet_time, Duration::zero());
}

Duration SessionTable::GetIdleTimeout(const Session& session) const {
  const auto entry = timeout_policy_.by_tenant.find(session.tenant);
  const IdleTimeouts& timeouts =
      entry == timeout_policy_.by_tenant.end() ? timeout_policy_.defaults : entry->second;
  const bool is_answered = (GetEffectiveState(session) & kAnswered) != 0;
  if (session.protocol == Protocol::kIcmp) return timeouts.icmp;
  if (session.protocol == Protocol::kUdp) {
    return is_answered ? std::min(timeouts.answered_dns, timeouts.udp) : timeouts.udp;
  }
  if (IsClosed(session.flow_state)) return timeouts.tcp_closed;
  return is_answered ? timeouts.tcp_established : timeouts.tcp_opening;
}

void SessionTable::StartOwning(Time now, bool may_have_unlogged_handshakes,
                               Duration previous_lease) {
  SHARDNAT_CHECK(!is_owner_);
  is_owner_ = true;
  takeover_tick_ = std::max(clock_.ToTick(now), takeover_tick_) + 1;
  previous_lease_end_tick_ = clock_.ToTick(now + previous_lease);
  if (may_have_unlogged_handshakes) unlogged_handshake_tick_ = takeover_tick_;
  timers_.FireAllEarly();
  for (const UncommittedChange& change : std::exchange(uncommitted_creates_, {})) {
    const Session* session = GetSession(change.id);
    if (session != nullptr && session->status == SessionStatus::kUnconfirmed) {
      uncommitted_creates_.push_back({LogRecord(DescribeSession(now, *session)), change.id});
    }
  }
}

void SessionTable::StopOwning() {
  SHARDNAT_CHECK(is_owner_);
  is_owner_ = false;
  // A session that a packet has confirmed still has its repeated Create in the queue.
  std::erase_if(uncommitted_creates_, [&](const UncommittedChange& change) {
    const SessionStatus status = GetSession(change.id)->status;
    return status == SessionStatus::kLive || status == SessionStatus::kDeleting;
  });
  uncommitted_creates_.insert(uncommitted_creates_.end(), uncommitted_deletes_.begin(),
                              uncommitted_deletes_.end());
  uncommitted_deletes_.clear();
  for (const UncommittedChange& change : uncommitted_creates_) {
    Session& session = *GetSession(change.id);
    session.status = SessionStatus::kUnconfirmed;
    timers_.SetTimer(change.id, GetExpiryTick(session));
  }
}

void SessionTable::QuarantineAllPorts(Time now) {
  allocator_.QuarantineAll(GetDeadlineTick(clock_.ToTick(now), port_quarantine_));
}

SessionTable::CreateResult SessionTable::Create(Time now, const packet::FlowKey& flow, VmId vm,
                                                uint32_t router_hint, bool is_tuple_reused) {
  SHARDNAT_CHECK(is_owner_ && FindByFlow(flow) == nullptr);
  const PortAllocator::Choice choice = allocator_.ChoosePort(flow, vm, random_);
  if (choice.refusal != PortRefusal::kNone) return {.refusal = choice.refusal};
  CreateRecord record{GetPortSpace().ToEndpoint(choice.port), flow, vm, router_hint};
  if (is_tuple_reused || (choice.is_own_port && flow.protocol == Protocol::kTcp)) {
    record.flow_state = kTupleReused;
  }
  PrefetchPort(record.public_endpoint);
  Session& session = AddSession(now, record, SessionStatus::kPending);
  uncommitted_creates_.push_back({LogRecord(record), GetId(session)});
  return {&session};
}

PortRefusal SessionTable::CheckCreate(const packet::FlowKey& flow, VmId vm) const {
  Random probe_random(HashFlow(flow));
  return allocator_.ChoosePort(flow, vm, probe_random).refusal;
}

void SessionTable::Delete(Session& session) {
  SHARDNAT_CHECK(is_owner_ && session.status == SessionStatus::kLive);
  session.status = SessionStatus::kDeleting;
  timers_.CancelTimer(GetId(session));
  PrefetchPort(session.GetPublicEndpoint());
  PrefetchFlowIndex(HashFlow(session.GetFlow()));
  const DeleteRecord record{session.GetPublicEndpoint(), session.tenant,
                            session.GetRemoteEndpoint()};
  uncommitted_deletes_.push_back({LogRecord(record), GetId(session)});
}

void SessionTable::HandleCommit(Time now, uint64_t commit_index) {
  SHARDNAT_CHECK(is_owner_);
  const auto pop_committed = [&](std::deque<UncommittedChange>& changes) -> Session* {
    if (changes.empty() || changes.front().log_index > commit_index) return nullptr;
    Session* session = GetSession(changes.front().id);
    changes.pop_front();
    return session;
  };
  while (Session* session = pop_committed(uncommitted_creates_)) CommitCreate(now, *session);
  while (Session* session = pop_committed(uncommitted_deletes_)) RemoveSession(now, *session);
}

void SessionTable::CommitCreate(Time now, Session& session) {
  if (session.status == SessionStatus::kDeleting) return;
  const bool is_new = session.status == SessionStatus::kPending;
  session.status = SessionStatus::kLive;
  ReportFlowEvent(now, is_new ? FlowEvent::Kind::kCreated : FlowEvent::Kind::kActive, session);
  delegate_.HandleSessionConfirmed(now, session);
}

bool SessionTable::ConfirmByPacket(Session& session, const packet::PacketView& packet,
                                   Direction direction) {
  SHARDNAT_CHECK(session.status == SessionStatus::kUnconfirmed);
  // The remote endpoint knows the binding, or the VM has received a segment through it.
  const bool is_proof = direction == Direction::kInbound || (packet.HasTcpFlag(packet::tcp::kAck) &&
                                                             !packet.HasTcpFlag(packet::tcp::kRst));
  if (is_proof) session.status = SessionStatus::kLive;
  return is_proof;
}

void SessionTable::TrackPacket(Time now, Session& session, const packet::PacketView& packet,
                               Direction direction) {
  if (packet.kind == PacketKind::kIcmpError) return;  // RFC 5508 REQ-6.
  if (IsInherited(session)) AdoptSession(session);
  session.last_packet_tick = std::max(clock_.ToTick(now), takeover_tick_);
  FlowState state = session.flow_state;
  if (packet.kind == PacketKind::kTcp) {
    state = TrackSegment(session, packet, direction);
  } else if (packet.kind == PacketKind::kUdp && session.remote_port == kDnsPort) {
    state = direction == Direction::kInbound ? kAnswered : 0;
  }
  // Every SYN-ACK is logged, or a deposed owner could deliver that of the tuple's next connection.
  const bool is_syn_ack = direction == Direction::kInbound && packet.HasTcpFlag(packet::tcp::kSyn);
  if (state != session.flow_state || is_syn_ack) ChangeFlowState(session, state);
}

FlowState SessionTable::TrackSegment(Session& session, const packet::PacketView& segment,
                                     Direction direction) const {
  FlowState state = session.flow_state;
  if (direction == Direction::kOutbound && (state & kAnswered) != 0 &&
      MayStartConnection(session, segment)) {
    state |= kTupleReused;
  }
  // A failover replays segments, and the new owner cannot tell which connection they belong to.
  if ((state & kTupleReused) != 0 && !IsClosed(state) && IsInPreviousLease(session) &&
      !segment.HasTcpFlag(packet::tcp::kSyn)) {
    return state | kAnswered;
  }
  return session.tcp_tracker.TrackSegment(state, segment, direction) | (state & kTupleReused);
}

bool SessionTable::IsInPreviousLease(const Session& session) const {
  return session.last_packet_tick < previous_lease_end_tick_ &&
         creation_ticks_[GetId(session)] < takeover_tick_;
}

FlowState SessionTable::GetEffectiveState(const Session& session) const {
  const bool may_be_established =
      session.protocol == Protocol::kTcp && session.last_packet_tick < unlogged_handshake_tick_;
  return session.flow_state | (may_be_established ? kAnswered : 0);
}

void SessionTable::AdoptSession(Session& session) {
  const FlowState state = GetEffectiveState(session);
  session.last_packet_tick = takeover_tick_;
  session.tcp_tracker = TcpTracker();
  if (state != session.flow_state) ChangeFlowState(session, state);
}

void SessionTable::ChangeFlowState(Session& session, FlowState state) {
  session.flow_state = state;
  timers_.SetTimer(GetId(session), GetExpiryTick(session));
  LogRecord(UpdateRecord{session.GetPublicEndpoint(), state});
}

Tick SessionTable::GetExpiryTick(const Session& session) const {
  Tick idle_start = session.last_packet_tick;
  if (IsInPreviousLease(session) && !IsClosed(session.flow_state)) {
    idle_start = previous_lease_end_tick_;
  }
  return GetDeadlineTick(idle_start, GetIdleTimeout(session));
}

void SessionTable::ExpireIfIdle(Tick now, Session& session) {
  if (IsInherited(session)) AdoptSession(session);
  const Tick expiry_tick = GetExpiryTick(session);
  if (expiry_tick <= now && session.status == SessionStatus::kLive) {
    Delete(session);
  } else {
    timers_.SetTimer(GetId(session), std::max(expiry_tick, now + 1));
  }
}

void SessionTable::PrefetchPort(Endpoint public_endpoint) const {
  if (!GetPortSpace().Contains(public_endpoint)) return;
  PrefetchPublicIndex(public_endpoint);
  allocator_.PrefetchPort(GetPortSpace().ToIndex(public_endpoint));
}

Session& SessionTable::AddSession(Time now, const CreateRecord& record, SessionStatus status) {
  const Tick tick = clock_.ToTick(now);
  allocator_.BindPort(GetPortSpace().ToIndex(record.public_endpoint), record.flow.tenant);
  Session& session = InsertSession(Session{.vm = record.vm,
                                           .tenant = record.flow.tenant,
                                           .inside_address = record.flow.inside.address,
                                           .remote_address = record.flow.remote.address,
                                           .public_address = record.public_endpoint.address,
                                           .last_packet_tick = std::max(tick, takeover_tick_),
                                           .router_hint = record.router_hint,
                                           .protocol = record.flow.protocol,
                                           .status = status,
                                           .flow_state = record.flow_state,
                                           .inside_port = record.flow.inside.port,
                                           .remote_port = record.flow.remote.port,
                                           .public_port = record.public_endpoint.port});
  creation_ticks_[GetId(session)] = tick - std::min(record.age, TickClock::kMaxAge);
  timers_.SetTimer(GetId(session), GetExpiryTick(session));
  return session;
}

void SessionTable::RemoveSession(Time now, Session& session) {
  const SessionId id = GetId(session);
  const Session removed = session;
  ReportFlowEvent(now, FlowEvent::Kind::kDeleted, session);
  allocator_.ReleasePort(clock_.ToTick(now), GetPortSpace().ToIndex(session.GetPublicEndpoint()),
                         session.GetFlow(), session.vm);
  timers_.CancelTimer(id);
  EraseSession(session);
  delegate_.HandleSessionRemoved(now, id, removed);
}

CreateRecord SessionTable::DescribeSession(Time now, const Session& session) const {
  return {.public_endpoint = session.GetPublicEndpoint(),
          .flow = session.GetFlow(),
          .vm = session.vm,
          .router_hint = session.router_hint,
          .flow_state = GetEffectiveState(session),
          .age = std::max<Tick>(ToTickCount(GetAge(now, session)), 1)};
}

PortRangeRecord SessionTable::DescribePortRange() const {
  const PortSpace& ports = GetPortSpace();
  return {ports.ToEndpoint(0).port, ports.ToEndpoint(ports.GetPortCount() - 1).port};
}

uint64_t SessionTable::LogRecord(const Record& record) {
  std::array<uint8_t, kMaxEncodedRecordSize> buffer;
  return delegate_.AppendRecord({buffer.data(), EncodeRecord(record, buffer)});
}

void SessionTable::ReportFlowEvent(Time now, FlowEvent::Kind kind, const Session& session) {
  if (flow_events_ == nullptr) return;
  flow_events_->ReportFlowEvent(now, {kind, is_owner_, GetAge(now, session), session.GetFlow(),
                                      session.vm, session.GetPublicEndpoint()});
}

void SessionTable::ReportActiveSessions(Time now) {
  const SessionId end_id = std::min(next_active_report_id_ + kActiveReportBatchSize, GetIdLimit());
  for (SessionId id = next_active_report_id_; id < end_id; ++id) {
    const Session* session = GetSession(id);
    if (session != nullptr && session->status == SessionStatus::kLive) {
      ReportFlowEvent(now, FlowEvent::Kind::kActive, *session);
    }
  }
  const bool is_finished = end_id == GetIdLimit();
  next_active_report_id_ = is_finished ? 1 : end_id;
  next_active_report_time_ =
      now + (is_finished ? kActiveReportInterval : kActiveReportBatchInterval);
}

void SessionTable::ReportSynchronized(Time now) {
  if (now >= next_active_report_time_) ReportActiveSessions(now);
  if (now < next_coverage_report_time_) return;
  coverage_.synchronized_start = std::min(coverage_.synchronized_start, now);
  flow_events_->ReportCoverage(now, coverage_);
  next_coverage_report_time_ = now + kCoverageReportInterval;
}

}  // namespace shardnat::nat
