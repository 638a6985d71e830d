#include "slice/wait_limiter.h"

namespace shardnat::slice {
namespace {

// Not for kAdmission, whose reason varies.
Refusal GetRefusalReason(WaitCause cause) {
  return cause == WaitCause::kMap ? Refusal::kMapUnavailable : Refusal::kBuddyUnreachable;
}

}  // namespace

void WaitLimiter::QueuePacket(Time now, QueueKey key, const TransitPacket& packet,
                              replication::LogIndex barrier) {
  if (!queues_.PushPacket(now, key, packet, barrier)) {
    refusals_.AbandonPacket(now, packet, GetRefusalReason(key.cause), Drop::kWaitQueueFull);
  }
}

void WaitLimiter::DiscardExpiredPackets(Time now) {
  DiscardPacketsUpTo(
      now, context_.output.HasLease(now) ? now - context_.settings.first_packet_timeout : now);
}

bool WaitLimiter::IsTimeoutARefusal(QueueKey key, const TransitPacket& packet) const {
  // A packet of a live session, or the SYN of a closed one, belongs to a flow that was admitted.
  if (key.cause == WaitCause::kReuseBarrier || key.cause == WaitCause::kRenewalCommit) return false;
  const nat::Session* session = sessions_.FindByFlow(packet.GetFlow());
  if (session == nullptr) return true;
  // Another packet may have opened the flow's session, with which the buddy translates copies.
  if (key.cause != WaitCause::kSessionCommit) return session->status != nat::SessionStatus::kLive;
  return !packet.view.IsInitialSyn() || !nat::IsClosed(session->flow_state) ||
         !session->tcp_tracker.IsCopyOfLastSyn(packet.view);
}

void WaitLimiter::DiscardPacketsUpTo(Time now, Time last_start_time) {
  while (const WaitingPacket* oldest = queues_.GetOldest()) {
    if (oldest->start_time > last_start_time) break;
    const QueueKey key = oldest->key;
    queues_.PopOldestPacket([&](TransitPacket& packet) {
      if (key.cause == WaitCause::kRefusalBarrier) refusals_.ForgetRefusal(packet);
      if (!context_.output.HasLease(now) || !IsTimeoutARefusal(key, packet)) {
        context_.drops.Add(Drop::kWaitTimeout);
      } else if (key.cause == WaitCause::kAdmission) {
        admission_.RefuseExpiredPacket(now, packet);
      } else {
        refusals_.AbandonPacket(now, packet, GetRefusalReason(key.cause), Drop::kWaitTimeout);
      }
      admission_.quotas().RecordWaitingCountChange(packet.header.tenant);
    });
  }
}

void WaitLimiter::ReturnAllPackets(Time now) {
  DiscardPacketsUpTo(now, now - context_.settings.first_packet_timeout);
  while (const WaitingPacket* oldest = queues_.GetOldest()) {
    if (oldest->key.cause == WaitCause::kRefusalBarrier) refusals_.ForgetRefusal(oldest->packet);
    queues_.PopOldestPacket([&](TransitPacket& packet) { emitter_.ReturnPacket(packet); });
  }
}

}  // namespace shardnat::slice
