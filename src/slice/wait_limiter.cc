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
    emitter_.AbandonPacket(packet, GetRefusalReason(key.cause), Drop::kWaitQueueFull);
  }
}

void WaitLimiter::DiscardExpiredPackets(Time now) {
  DiscardPacketsUpTo(
      now, context_.output.HasLease(now) ? now - context_.settings.first_packet_timeout : now);
}

void WaitLimiter::DiscardPacketsUpTo(Time now, Time last_start_time) {
  while (const WaitingPacket* oldest = queues_.GetOldest()) {
    if (oldest->start_time > last_start_time) break;
    const WaitCause cause = oldest->key.cause;
    queues_.PopOldestPacket([&](TransitPacket& packet) { DiscardPacket(now, cause, packet); });
  }
}

void WaitLimiter::DiscardPacket(Time now, WaitCause cause, const TransitPacket& packet) {
  if (cause == WaitCause::kAdmission) {
    admission_.RefuseExpiredPacket(now, packet);
  } else {
    emitter_.AbandonPacket(packet, GetRefusalReason(cause), Drop::kWaitTimeout);
  }
  admission_.quotas().RecordWaitingCountChange(packet.header.tenant);
}

void WaitLimiter::ReturnAllPackets(Time now) {
  DiscardPacketsUpTo(now, now - context_.settings.first_packet_timeout);
  while (const WaitingPacket* oldest = queues_.GetOldest()) {
    const WaitCause cause = oldest->key.cause;
    queues_.PopOldestPacket([&](TransitPacket& packet) {
      if (emitter_.IsLateFirstPacket(now, packet)) return DiscardPacket(now, cause, packet);
      emitter_.ReturnPacket(packet);
    });
  }
}

}  // namespace shardnat::slice
