#include "nat/session_table.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/check.h"

namespace shardnat::nat {
namespace {

// Expiry pauses at this backlog, which bounds the work of one commit or change of ownership.
constexpr size_t kMaxUncommittedDeleteCount = 2048;
// The allocator counts withheld ports as free, so later draws move on to the other addresses.
constexpr int kPreferredAddressDrawCount = 16;
constexpr int kMaxPortDrawCount = 32;

}  // namespace

SessionTable::SessionTable(const Settings& settings, Ipv4Prefix prefix, Random random, Time now,
                           Delegate& delegate, FlowEventSink* flow_events)
    : SessionStore(PortSpace(prefix, settings), random),
      delegate_(delegate),
      port_quarantine_(settings.port_quarantine),
      clock_(now),
      allocator_(GetArena(), settings, GetPortSpace(), random),
      random_(std::move(random)),
      timers_(GetArena(), GetPortSpace().GetPortCount() + 1),
      lifetimes_(*this, GetArena(), settings, clock_),
      checkpoints_(GetArena(), GetPortSpace().GetPortCount() + 1, backlog_phase_),
      probes_(*this, lifetimes_, GetArena(), settings),
      reachability_(*this, lifetimes_, GetArena()),
      vm_index_(*this, GetArena()),
      flow_reporter_(*this, lifetimes_, flow_events, now) {}

Time SessionTable::Poll(Time now, bool may_log) {
  const Tick tick = clock_.ToTick(now);
  Time deadline = RunQuarantineStep(now, tick);
  if (!is_owner_ || !may_log) return std::max(deadline, now);
  const auto fire_timer = [&](SessionId id) {
    if (GetSession(id)->status != SessionStatus::kDeleting) timers_.SetTimer(id, tick);
  };
  if (vm_index_.ContinueScans(fire_timer)) deadline = now;
  if (uncommitted_deletes_.size() < kMaxUncommittedDeleteCount) {
    deadline = std::min(deadline, RunExpiryStep(now, tick));
  }
  if (checkpoints_.GetDeadline() <= now) LogCheckpoints(now);
  return std::max(std::min(deadline, checkpoints_.GetDeadline()), now);
}

void SessionTable::SetTimeoutPolicy(const TimeoutPolicy& policy) {
  if (lifetimes_.SetTimeoutPolicy(policy)) timers_.FireAllEarly();
}

void SessionTable::StartOwning(Time now, Inheritance inheritance, Duration lease) {
  SHARDNAT_CHECK(!is_owner_);
  CommitAppliedRecords(UINT64_MAX);
  is_owner_ = true;
  lifetimes_.StartOwning(now, inheritance, lease);
  checkpoints_.StartNewLog();
  probes_.StartOwning(clock_.ToTick(now));
  timers_.FireAllEarly();
  std::ranges::copy(std::exchange(uncommitted_deletes_, {}),
                    std::back_inserter(uncommitted_creates_));
  for (const UncommittedChange& change : std::exchange(uncommitted_creates_, {})) {
    const Session* session = GetSession(change.id);
    if (session != nullptr && session->status == SessionStatus::kUnconfirmed) {
      uncommitted_creates_.push_back(
          {LogRecord(lifetimes_.DescribeSession(now, *session)), change.id});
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
  for (const auto* changes : {&uncommitted_creates_, &uncommitted_deletes_}) {
    for (const UncommittedChange& change : *changes) {
      Session& session = *GetSession(change.id);
      session.status = SessionStatus::kUnconfirmed;
      timers_.SetTimer(change.id, lifetimes_.GetExpiryTick(session));
    }
  }
}

void SessionTable::Rewind(Time now, uint64_t log_index) {
  SHARDNAT_CHECK(!is_owner_);
  for (const UncommittedChange& change : std::exchange(uncommitted_creates_, {})) {
    Session& session = *GetSession(change.id);
    if (change.log_index > log_index) {
      RemoveSession(now, session);
    } else {
      session.status = SessionStatus::kLive;
      MirrorSession(session);
      ReportFlowEvent(now, FlowEvent::Kind::kActive, session);
    }
  }
  for (const UncommittedChange& change : std::exchange(uncommitted_deletes_, {})) {
    Session& session = *GetSession(change.id);
    session.status = SessionStatus::kLive;
    change.log_index <= log_index ? CommitDelete(now, session) : MirrorSession(session);
  }
}

void SessionTable::QuarantineAllPorts(Time now) {
  allocator_.QuarantineAll(GetDeadlineTick(clock_.ToTick(now), port_quarantine_));
}

SessionTable::CreateResult SessionTable::Create(Time now, const packet::FlowKey& flow, VmId vm,
                                                uint16_t router_hint, uint32_t syn_sequence,
                                                SliceId referrer,
                                                absl::FunctionRef<bool(Endpoint)> is_withheld) {
  SHARDNAT_CHECK(is_owner_ && FindByFlow(flow) == nullptr);
  for (int count = 0; count < kMaxPortDrawCount; ++count) {
    const PortAllocator::Choice choice = allocator_.ChoosePort(
        flow, vm, random_, [this](PortIndex port) { PrefetchIdByPort(port); },
        /*address_offset=*/std::max(0, count + 1 - kPreferredAddressDrawCount));
    if (choice.refusal != PortRefusal::kNone) return {.refusal = choice.refusal};
    const Endpoint public_endpoint = GetPortSpace().ToEndpoint(choice.port);
    if (is_withheld(public_endpoint)) continue;
    const CreateRecord record{{public_endpoint, flow, vm, router_hint, referrer}, syn_sequence};
    Session& session = AddSession(now, record, SessionStatus::kPending);
    // On the previous connection's port, stale copies of its handshake can establish the session.
    if (choice.is_own_port && flow.protocol == packet::Protocol::kTcp) {
      session.tcp_tracker.MarkUnverifiedClose();
    }
    MirrorSession(session);
    uncommitted_creates_.push_back({LogRecord(record), GetId(session)});
    return {&session};
  }
  return {.refusal = PortRefusal::kExhausted};
}

PortRefusal SessionTable::CheckCreate(const packet::FlowKey& flow, VmId vm) const {
  Random probe_random(HashFlow(flow));
  return allocator_.ChoosePort(flow, vm, probe_random).refusal;
}

void SessionTable::Delete(Session& session) {
  SHARDNAT_CHECK(is_owner_ && session.status == SessionStatus::kLive);
  session.status = SessionStatus::kDeleting;
  MirrorSession(session);
  timers_.CancelTimer(GetId(session));
  checkpoints_.RemoveSession(GetId(session));
  const DeleteRecord record{session.GetPublicEndpoint(), session.tenant,
                            session.GetRemoteEndpoint()};
  uncommitted_deletes_.push_back({LogRecord(record), GetId(session)});
}

void SessionTable::HandleCommit(Time now, uint64_t commit_index) {
  SHARDNAT_CHECK(is_owner_);
  checkpoints_.HandleCommit(now, commit_index);
  while (!uncommitted_creates_.empty() && uncommitted_creates_.front().log_index <= commit_index) {
    Session& session = *GetSession(uncommitted_creates_.front().id);
    uncommitted_creates_.pop_front();
    CommitCreate(now, session);
  }
  CommitDeletes(now, commit_index);
}

void SessionTable::CommitDeletes(Time now, uint64_t commit_index) {
  PrefetchBatch<SessionId> ids;
  for (const UncommittedChange& change : uncommitted_deletes_) {
    if (change.log_index > commit_index) break;
    ids.push_back(change.id);
  }
  PrefetchRemovals(ids);
  for (const SessionId id : ids) {
    uncommitted_deletes_.pop_front();
    CommitDelete(now, *GetSession(id));
  }
}

void SessionTable::CommitCreate(Time now, Session& session) {
  if (session.status == SessionStatus::kDeleting) return;
  const bool is_new = session.status == SessionStatus::kPending;
  session.status = SessionStatus::kLive;
  MirrorSession(session);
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

void SessionTable::PrefetchSessions(std::span<const SessionId> ids) const {
  for (const SessionId id : ids) {
    PrefetchSession(id);
    lifetimes_.PrefetchHistory(id);
    timers_.PrefetchTimer(id);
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
    allocator_.PrefetchRelease(port, session->GetFlow(), session->vm);
  }
}

Session& SessionTable::AddSession(Time now, const CreateRecord& record, SessionStatus status) {
  const auto& [public_endpoint, flow, vm, router_hint, referrer] = record.binding;
  allocator_.BindPort(GetPortSpace().ToIndex(public_endpoint), flow.tenant);
  Session& session = InsertSession(Session{.vm = vm,
                                           .tenant = flow.tenant,
                                           .inside_address = flow.inside.address,
                                           .remote_address = flow.remote.address,
                                           .public_address = public_endpoint.address,
                                           .router_hint = router_hint,
                                           .referrer = referrer,
                                           .tcp_tracker = TcpTracker(record.syn_sequence),
                                           .protocol = flow.protocol,
                                           .status = status,
                                           .inside_port = flow.inside.port,
                                           .remote_port = flow.remote.port,
                                           .public_port = public_endpoint.port});
  if (flow.protocol != packet::Protocol::kTcp) std::construct_at(&session.dns_tracker);
  vm_index_.InsertSession(session);
  lifetimes_.RecordCreation(now, session);
  reachability_.RecordContact(clock_.ToTick(now), session);
  UpdateTimer(session);
  return session;
}

void SessionTable::CommitDelete(Time now, Session& session) {
  ReportFlowEvent(now, FlowEvent::Kind::kDeleted, session);
  RemoveSession(now, session);
}

void SessionTable::RemoveSession(Time now, Session& session) {
  const SessionId id = GetId(session);
  const Session removed = session;
  allocator_.ReleasePort(clock_.ToTick(now), GetPortSpace().ToIndex(session.GetPublicEndpoint()),
                         session.GetFlow(), session.vm);
  if (mirror_ != nullptr) mirror_->RemoveSession(id);
  timers_.CancelTimer(id);
  checkpoints_.RemoveSession(id);
  probes_.RemoveSession(id);
  reachability_.RemoveSession(id);
  vm_index_.EraseSession(session);
  EraseSession(session);
  delegate_.HandleSessionRemoved(now, id, removed);
}

SnapshotStartRecord SessionTable::DescribeSnapshotStart() const {
  const PortSpace& ports = GetPortSpace();
  return {ports.ToEndpoint(0).port, ports.ToEndpoint(ports.GetPortCount() - 1).port,
          GetSessionCount()};
}

}  // namespace shardnat::nat
