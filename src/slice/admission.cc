#include "slice/admission.h"

#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "fastpath/copy_rules.h"
#include "slice/overflow.h"

namespace shardnat::slice {
namespace {

// How many waiting packets one poll retries at least, and how many while the worker's input is
// backlogged.
constexpr int kRetryBudget = 64;
constexpr int kMinRetryBudget = 8;
constexpr int kBacklogSpeedup = 2;
// A retry may be this much ahead of or behind its schedule, so short waits are not paced.
constexpr Duration kPacingTolerance = 10ms;

QueueKey GetQueueKey(TenantId tenant) { return {WaitCause::kAdmission, ToNumber(tenant)}; }

bool IsUntaggedDatagram(const TransitPacket& packet) {
  return !packet.view.IsInitialSyn() && !packet.header.marks.IdentifiesFlow();
}

// Every session gets a tag, so that a packet without one never passes without a barrier.
tunnel::ConnectionNumber GetFirstNumber(const TransitPacket& packet,
                                        tunnel::ConnectionNumber previous = {}) {
  tunnel::PacketMarks marks = packet.header.marks;
  if (IsUntaggedDatagram(packet)) marks.flow_tag = tunnel::kLostFlowTag;
  return fastpath::GetSessionNumber(marks, previous);
}

}  // namespace

Admission::Admission(SliceContext& context, Epoch epoch, replication::Log& log,
                     ReplicatedTable& table, WaitQueues& queues, Emitter& emitter,
                     PacketProcessor& processor)
    : context_(context),
      log_(log),
      table_(table),
      sessions_(table.sessions()),
      logger_(table.nat().logger()),
      closure_(table.closure()),
      rate_buckets_(table.rate_buckets()),

      queues_(queues),
      emitter_(emitter),
      processor_(processor),
      quotas_(context.id, epoch, context.settings.quota, log, *this) {}

std::optional<Admission::Obstacle> Admission::FindObstacle(Time now, TenantId tenant) const {
  // The group applies the quotas to a flow that is referred to it.
  const bool must_refer = table_.MustRefer(tenant);
  const quota::Verdict verdict =
      must_refer ? quota::Verdict::kAllowed : quotas_.CheckNewFlow(now, tenant);
  // A refusal waits like an admission until it can be logged.
  const bool is_log_blocked = !log_.CanAdmit();
  if (verdict == quota::Verdict::kRateExceeded)
    return Obstacle{Refusal::kRateLimit, is_log_blocked};
  // Without a buddy the tenant's count includes sessions that are due to be deleted.
  if (!log_.HasBuddy()) return Obstacle{Refusal::kBuddyUnreachable, true};
  if (verdict == quota::Verdict::kCapReached) return Obstacle{Refusal::kSessionCap, is_log_blocked};
  if (is_log_blocked) return Obstacle{Refusal::kBuddyUnreachable, true};
  if (!must_refer && !log_.HasTableRoom(tenant)) return Obstacle{Refusal::kTableFull, true};
  if (verdict == quota::Verdict::kNeedsGrant) return Obstacle{Refusal::kQuotaUnavailable, true};
  if (verdict == quota::Verdict::kNeedsRateToken) {
    // This wait is bounded and short, so a packet that times out in it has had another obstacle.
    const auto backlog = waiting_tenants_.find(tenant);
    return Obstacle{
        backlog == waiting_tenants_.end() ? Refusal::kQuotaUnavailable : backlog->second.cause,
        true};
  }
  return std::nullopt;
}

bool Admission::IsAdmitted(const packet::FlowKey& flow) const {
  const nat::Session* session = sessions_.FindByFlow(flow);
  return session != nullptr && !session->has_ended;
}

void Admission::AdmitPacket(Time now, const TransitPacket& packet) {
  SHARDNAT_CHECK(packet.CanOpenSession());
  // Its host has no room for an entry, and cannot tell that the flow is new. A fragment lacks the
  // tag also if it has overtaken the first one. A DNS query has a number even without an entry,
  // unless an agent of 0.7.0 has imported its exchange.
  if (IsUntaggedDatagram(packet) && packet.view.fragment_size == 0 &&
      packet.view.flow_destination.port != packet::udp::kDnsPort) {
    return context_.drops.Add(Drop::kVmFlowLimit);
  }
  const TenantId tenant = packet.header.tenant;
  if (packet.header.marks.connection_number.IsSet() &&
      context_.output.TryDropStalePacket(packet.header)) {
    return;
  }
  if (!packet.header.has_credit && !is_retrying_ &&
      !context_.output.TryTakeCredit(packet.GetFlow()))
    return;
  if (context_.output.IsDenied(packet.GetFlow())) {
    return RefuseAfterBarrier(now, packet, Refusal::kPolicyDenied);
  }
  const std::optional<Obstacle> obstacle = FindObstacle(now, tenant);
  if (!obstacle && (is_retrying_ || !waiting_tenants_.contains(tenant))) {
    CreateSession(now, packet);
    return;
  }
  const Obstacle cause = obstacle.value_or(Obstacle{Refusal::kOverload, true});
  if (!cause.is_transient) return RefuseAfterBarrier(now, packet, cause.reason);
  // The tenant's oldest packet has the least time left for a commit.
  if (!queues_.HasRoomFor(packet) && queues_.GetCount(GetQueueKey(tenant)) > 0) {
    queues_.PopPacket(GetQueueKey(tenant), [&](const TransitPacket& oldest) {
      emitter_.AbandonPacket(oldest, cause.reason, Drop::kWaitQueueFull);
    });
  }
  if (!queues_.PushPacket(now, GetQueueKey(tenant), packet)) {
    emitter_.AbandonPacket(packet, cause.reason, Drop::kWaitQueueFull);
    return;
  }
  Backlog& backlog = waiting_tenants_[tenant];
  if (obstacle) backlog.cause = cause.reason;
  ++newly_queued_count_;
  quotas_.RecordWaitingCountChange(tenant);
}

void Admission::CreateSession(Time now, const TransitPacket& packet) {
  if (!queues_.HasRoomFor(packet)) {
    emitter_.AbandonPacket(packet, Refusal::kBuddyUnreachable, Drop::kWaitQueueFull);
    return;
  }
  const bool must_refer = table_.MustRefer(packet.header.tenant);
  if (nat::Session* ended_session = sessions_.FindByFlow(packet.GetFlow())) {
    if (!MayReuseAddress(*ended_session)) return ReplaceEndedSession(now, packet, *ended_session);
    logger_.ReviveSession(now, *ended_session,
                          GetFirstNumber(packet, ended_session->connection_number));
    queues_.PushPacket(now, {WaitCause::kNumberCommit}, packet, log_.AppendBarrier());
    return quotas_.RecordNewSession(now, ended_session->tenant);
  }
  const nat::Session* session = must_refer ? nullptr : BindPort(now, packet);
  if (session == nullptr) {
    if (!processor_.TryReferPacket(now, packet))
      RefuseAfterBarrier(now, packet,
                         must_refer || context_.IsDedicated() ? Refusal::kDedicatedPortsExhausted
                                                              : Refusal::kPortsExhausted);
    return;
  }
  const nat::SessionId id = sessions_.GetId(*session);
  queues_.PushPacket(now, {WaitCause::kCreateCommit},
                     {packet.view, packet.header, packet.direction, id});
  if (session->protocol == packet::Protocol::kUdp) sessions_.publisher().HoldSession(id);
  quotas_.RecordNewSession(now, session->tenant);
  context_.activity.Add(Activity::kSessionCreated);
}

bool Admission::MayReuseAddress(const nat::Session& session) const {
  const bool is_draining =
      !context_.IsDedicated() && context_.map && !context_.map->IsHome(context_.id);
  return !is_draining && !table_.MustRefer(session.tenant) &&
         sessions_.ports().MayUseAddress(session.tenant, session.public_address);
}

void Admission::DisplaceSession(Time now, nat::Session& session, nat::EndReason reason) {
  const Time release_time =
      sessions_.clock().ToTime(sessions_.lifetimes().GetPortReleaseTick(session));
  if (release_time > now) {
    closure_.WithholdDisplacedPort(now, session.GetPublicEndpoint(),
                                   release_time + context_.settings.nat.port_quarantine_same_remote,
                                   log_);
  }
  logger_.Delete(now, session, reason);
}

void Admission::ReplaceEndedSession(Time now, const TransitPacket& packet, nat::Session& session) {
  DisplaceSession(now, session, nat::EndReason::kClosed);
  queues_.PushPacket(now, {WaitCause::kSessionCommit, sessions_.GetId(session)}, packet);
}

const nat::Session* Admission::BindPort(Time now, const TransitPacket& packet) {
  if (closure_.IsClosed()) return nullptr;
  return logger_
      .Create(now, packet.GetFlow(), packet.header.vm, GetFirstNumber(packet), GetReferrer(packet),
              [&](Endpoint endpoint) { return closure_.IsWithheld(now, endpoint); })
      .session;
}

void Admission::RefuseAfterBarrier(Time now, const TransitPacket& packet, Refusal reason) {
  if (!queues_.HasRoomFor(packet)) {
    return emitter_.AbandonPacket(packet, reason, Drop::kWaitQueueFull);
  }
  queues_.PushPacket(now, {WaitCause::kRefusalBarrier, ToNumber(reason)}, packet,
                     log_.AppendBarrier());
}

void Admission::HandleCommit(Time now, replication::LogIndex commit_index) {
  for (const Refusal reason : {Refusal::kSessionCap, Refusal::kPortsExhausted, Refusal::kRateLimit,
                               Refusal::kPolicyDenied, Refusal::kDedicatedPortsExhausted}) {
    queues_.ReleaseCommittedPackets(now, {WaitCause::kRefusalBarrier, ToNumber(reason)},
                                    commit_index,
                                    [this, reason](Time release_time, TransitPacket& packet) {
                                      FinishRefusal(release_time, packet, reason);
                                    });
  }
}

void Admission::FinishRefusal(Time now, TransitPacket& packet, Refusal reason) {
  // A later packet of the flow may have been admitted meanwhile.
  const nat::Session* session = sessions_.FindByFlow(packet.GetFlow());
  if (session != nullptr ? !session->has_ended : processor_.MayHaveMoved(packet)) {
    return processor_.ProcessPacket(now, packet);
  }
  context_.CountRefusal(packet.GetFlow(), reason);
  // Under a rate limit the sender's own retry can succeed.
  if (reason != Refusal::kRateLimit) emitter_.AnswerWithUnreachable(now, packet);
}

void Admission::RefuseExpiredPacket(Time now, const TransitPacket& packet) {
  const std::optional<Obstacle> obstacle = FindObstacle(now, packet.header.tenant);
  emitter_.AbandonPacket(packet,
                         obstacle ? obstacle->reason : waiting_tenants_[packet.header.tenant].cause,
                         Drop::kWaitTimeout);
}

bool Admission::RetryFrontPacket(Time now, TenantId tenant) {
  const WaitingPacket* front = queues_.GetFront(GetQueueKey(tenant));
  if (front == nullptr) {
    waiting_tenants_.erase(tenant);
    return false;
  }
  const std::optional<Obstacle> obstacle = FindObstacle(now, tenant);
  if (obstacle && obstacle->is_transient && !IsAdmitted(front->packet.GetFlow())) {
    quotas_.RecordWaitingCountChange(tenant);
    return false;
  }
  // In a queue that lasts as long as its packets, only the newest have time left for a commit.
  const bool is_front_near_timeout =
      front->packet.header.history.IsExpired(now, context_.GetMaxFirstPacketAge() * 7 / 8);
  const QueueEnd end = !obstacle && is_front_near_timeout ? QueueEnd::kBack : QueueEnd::kFront;
  if (end == QueueEnd::kFront && !TakePacedTurn(now, *front)) return false;
  is_retrying_ = true;
  const auto retry_packet = [&](TransitPacket& packet) {
    if (emitter_.IsLateFirstPacket(now, packet)) return RefuseExpiredPacket(now, packet);
    processor_.ProcessPacket(now, packet);
  };
  queues_.PopPacket(front->key, retry_packet, end);
  is_retrying_ = false;
  quotas_.RecordWaitingCountChange(tenant);
  return true;
}

bool Admission::TakePacedTurn(Time now, const WaitingPacket& front) {
  Backlog& backlog = waiting_tenants_[front.packet.header.tenant];
  const auto restart_schedule = [&] { backlog = {front.start_time, now, backlog.cause}; };
  if (backlog.retry_time == kNever) restart_schedule();
  const Time due_time =
      backlog.retry_time + (front.start_time - backlog.start_time) / kBacklogSpeedup;
  if (due_time < now - kPacingTolerance) restart_schedule();
  if (due_time <= now + kPacingTolerance) return true;
  next_retry_time_ = std::min(next_retry_time_, due_time - kPacingTolerance);
  return false;
}

Time Admission::Poll(Time now, InputState input_state) {
  next_retry_time_ = kNever;
  // However long an iteration takes, and also during an overload, a backlog shrinks.
  int budget = std::max(input_state == InputState::kDrained ? kRetryBudget : kMinRetryBudget,
                        kBacklogSpeedup * std::exchange(newly_queued_count_, 0));
  // The tenants take turns. One that cannot proceed gets no further turn in this poll.
  std::vector<TenantId> tenants;
  for (const auto& [tenant, backlog] : waiting_tenants_) tenants.push_back(tenant);
  std::rotate(tenants.begin(), std::ranges::upper_bound(tenants, last_served_tenant_),
              tenants.end());
  for (size_t turn = 0; turn < tenants.size() && budget > 0 && log_.CanAdmit(); ++turn) {
    const TenantId tenant = tenants[turn];
    if (!RetryFrontPacket(now, tenant)) continue;
    last_served_tenant_ = tenant;
    tenants.push_back(tenant);
    --budget;
  }
  return budget == 0 ? now : next_retry_time_;
}

FlowTrace Admission::TraceNewFlow(Time now, const packet::FlowKey& flow) const {
  if (context_.IsDedicated() && !sessions_.ports().HasUsableAddress(flow.tenant)) {
    return {.refusal = Refusal::kPortsExhausted, .explanation = "no address is the tenant's"};
  }
  const Refusal reason =
      FindObstacle(now, flow.tenant).value_or(Obstacle{Refusal::kCount, false}).reason;
  switch (reason) {
    case Refusal::kRateLimit:
      return {.refusal = reason, .explanation = "the tenant exceeds its new-flow rate"};
    case Refusal::kSessionCap:
      return {.refusal = reason, .explanation = "the tenant has reached its session cap"};
    case Refusal::kBuddyUnreachable:
      return {.refusal = reason, .explanation = "no buddy is acknowledging the slice's log"};
    case Refusal::kTableFull:
      return {.refusal = reason,
              .explanation =
                  "the owner or the buddy has reached fast_path.vm_capacity, or the tenant has its "
                  "share of fast_path.session_capacity"};
    default:
      break;
  }
  if (table_.MustRefer(flow.tenant)) {
    return {.refusal = Refusal::kDedicatedPortsExhausted,
            .explanation = "the tenant has dedicated addresses"};
  }
  if (context_.IsDedicated()) {
    if (!closure_.IsClosed() && logger_.CheckCreate(flow, VmId{}) == nat::PortRefusal::kNone) {
      return {.needs_grant = reason == Refusal::kQuotaUnavailable};
    }
    return {.refusal = Refusal::kDedicatedPortsExhausted,
            .explanation = closure_.IsClosed()
                               ? "the group of the tenant's addresses is closed after a reset"
                               : "every port of the tenant's addresses is bound, or quarantined "
                                 "for this destination"};
  }
  if (closure_.IsClosed() || (context_.map && !context_.map->IsHome(context_.id))) {
    return {.refusal = Refusal::kPortsExhausted,
            .explanation = closure_.IsClosed() ? "the slice is closed after a reset"
                                               : "the slice is the home of no bucket"};
  }
  const nat::PortRefusal port_refusal = logger_.CheckCreate(flow, VmId{});
  if (port_refusal == nat::PortRefusal::kNone) {
    return {.needs_grant = reason == Refusal::kQuotaUnavailable};
  }
  const nat::PortUsage ports = sessions_.ports().GetUsage();
  const nat::TenantUsage usage = sessions_.ports().GetTenantUsage(flow.tenant);
  return {.refusal = Refusal::kPortsExhausted,
          .explanation = fmt::format(
              "{}: {} of the slice's {} ports are free, and the tenant has {} bound and {} "
              "quarantined",
              port_refusal == nat::PortRefusal::kFairShare
                  ? "the tenant has its fair share of ports"
                  : "every port is bound, or quarantined for this destination",
              ports.free_count, ports.total_count, usage.bound_count, usage.quarantined_count)};
}

uint32_t Admission::GetSessionCount(TenantId tenant) const {
  return sessions_.ports().GetTenantUsage(tenant).GetSessionCount();
}

uint32_t Admission::GetWaitingCount(TenantId tenant) const {
  // A grant that cannot be used at once would only be returned and requested again.
  if (table_.MustRefer(tenant)) return 0;
  return log_.CanAdmit() && log_.HasTableRoom(tenant) ? queues_.CountFlowsAwaitingAdmission(tenant)
                                                      : 0;
}

void Admission::RetryAdmission(Time now, TenantId tenant) {
  int budget = kRetryBudget;
  while (budget > 0 && RetryFrontPacket(now, tenant)) --budget;
}

void Admission::SendQuotaMessage(SliceId destination, Bytes message) {
  context_.output.SendMessage(destination, tunnel::Topic::kQuota, message);
}

void Admission::RequestMap(MapVersion version) { context_.output.RequestMap(version); }

Time Admission::GetBucketFullTime(TenantId tenant) const {
  return rate_buckets_.GetFullTime(tenant);
}

void Admission::SetBucketFullTime(TenantId tenant, Time time) {
  rate_buckets_.SetFullTime(tenant, time);
}

}  // namespace shardnat::slice
