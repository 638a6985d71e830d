// The members of PacketPath that start and end a packet's wait.

#include <algorithm>

#include "slice/lookup.h"
#include "slice/packet_path.h"

namespace shardnat::slice {
namespace {

constexpr int kMaxResumedPacketsPerPoll = 512;
// For the links from the shard to the uplink, with the rounding of their ages.
constexpr Duration kLastLinksAllowance = 20ms;

// Not for kAdmission, whose reason varies.
Refusal GetRefusalReason(WaitCause cause) {
  return cause == WaitCause::kMap ? Refusal::kMapUnavailable : Refusal::kBuddyUnreachable;
}

}  // namespace

void PacketPath::QueuePacket(Time now, QueueKey key, const TransitPacket& packet,
                             replication::LogIndex barrier) {
  if (!queues_.PushPacket(now, key, packet, barrier)) {
    emitter_.AbandonPacket(now, packet, GetRefusalReason(key.cause), Drop::kWaitQueueFull);
  }
}

void PacketPath::QueueForSession(Time now, const TransitPacket& packet,
                                 const nat::Session& session) {
  QueuePacket(now, {WaitCause::kSessionCommit, sessions_.GetId(session)}, packet);
}

void PacketPath::HandleCommit(Time now, replication::LogIndex commit_index) {
  DiscardExpiredPackets(now);
  while (!update_waits_.empty() && update_waits_.front().log_index <= commit_index) {
    EndFrontUpdateWait(now);
  }
  logger_.HandleCommit(now, commit_index);
  ReleaseBarriers(now, commit_index);
  admission_.HandleCommit(now, commit_index);
  overflow_.HandleCommit(commit_index);
}

void PacketPath::HandleSessionConfirmed(Time now, nat::Session& session) {
  const QueueKey key{WaitCause::kSessionCommit, sessions_.GetId(session)};
  if (refused_session_ids_.erase(key.id) > 0 && queues_.GetCount(key) == 0) {
    logger_.Delete(session);
    return;
  }
  queues_.PopAllPackets(key, [&](TransitPacket& packet) {
    if (!packet.IsOutbound()) return ProcessInbound(now, packet);
    // If it expired on one of its last links, nothing would count it as refused.
    const Duration max_age = context_.settings.first_packet_timeout - kLastLinksAllowance;
    if (packet.CanOpenSession() && packet.header.history.IsExpired(now, max_age) &&
        IsTimeoutARefusal(key, packet)) {
      return emitter_.AbandonPacket(now, packet, Refusal::kBuddyUnreachable, Drop::kWaitTimeout);
    }
    ProcessOutbound(now, packet, &session, /*follows_commit=*/true);
  });
}

void PacketPath::HandleSessionRemoved(Time now, nat::SessionId id, TenantId tenant) {
  admission_.quotas().RecordEndedSession(tenant);
  queues_.PopAllPackets({WaitCause::kSessionCommit, id},
                        [&](TransitPacket& packet) { ProcessPacket(now, packet); });
}

void PacketPath::QueueForUpdate(Time now, QueueKey key, const TransitPacket& packet) {
  const bool is_first = queues_.GetCount(key) == 0;
  if (!queues_.PushPacket(now, key, packet)) {
    context_.drops.Add(Drop::kWaitQueueFull);
  } else if (is_first) {
    update_waits_.push_back(
        {key, table_.GetLastRecordIndex(), now + context_.settings.handshake_commit_timeout});
  }
}

void PacketPath::QueueForRenewal(Time now, const TransitPacket& packet, nat::Session& session) {
  const QueueKey key{WaitCause::kRenewalCommit, sessions_.GetId(session)};
  if (queues_.GetCount(key) == 0) tracker_.StartRenewal(now, session);
  QueueForUpdate(now, key, packet);
}

void PacketPath::EndFrontUpdateWait(Time now) {
  const QueueKey key = update_waits_.front().key;
  update_waits_.pop_front();
  if (key.cause == WaitCause::kRenewalCommit) {
    nat::Session* session = sessions_.GetSession(key.id);
    if (session != nullptr && queues_.GetCount(key) > 0) tracker_.FinishRenewal(now, *session);
    queues_.PopAllPackets(key, [&](TransitPacket& packet) { ProcessPacket(now, packet); });
    return;
  }
  queues_.PopAllPackets(key, [&](TransitPacket& packet) {
    const nat::Session* session = sessions_.GetSession(key.id);
    if (session != nullptr && session->IsDestinationOf(packet.view) &&
        session->status == nat::SessionStatus::kLive) {
      emitter_.TranslateInbound(packet, *session);
    } else {
      context_.drops.Add(Drop::kInboundWithoutSession);
    }
  });
}

void PacketPath::ReleaseBarriers(Time now, replication::LogIndex commit_index) {
  for (const WaitCause cause :
       {WaitCause::kRelayBarrier, WaitCause::kResetBarrier, WaitCause::kReuseBarrier}) {
    while (const WaitingPacket* front = queues_.GetFront({cause})) {
      if (front->barrier > commit_index) break;
      queues_.PopPacket({cause}, [&](TransitPacket& packet) {
        if (cause == WaitCause::kResetBarrier) {
          ResetUnknownFlow(now, packet);
        } else if (cause == WaitCause::kReuseBarrier) {
          ProcessOutbound(now, packet, sessions_.FindByFlow(packet.GetFlow()),
                          /*follows_commit=*/true);
        } else {
          emitter_.RelayPacket(packet);
        }
      });
    }
  }
}

void PacketPath::ResetUnknownFlow(Time now, const TransitPacket& packet) {
  // A late segment of a closed connection must not cause a RST for a new one on the same tuple.
  const bool may_be_reopened = sessions_.FindByFlow(packet.GetFlow()) != nullptr ||
                               MayHaveMoved(packet) ||
                               queues_.HasSynAwaitingAdmission(packet.GetFlow());
  if (may_be_reopened) {
    context_.drops.Add(Drop::kOutboundWithoutSession);
  } else {
    emitter_.AnswerWithReset(now, packet);
  }
}

void PacketPath::EndConfirmedUpdateWaits(Time now) {
  while (!update_waits_.empty() &&
         update_waits_.front().min_confirmation_time <= log_.GetConfirmationTime()) {
    if (update_waits_.front().key.cause == WaitCause::kHandshakeCommit) {
      context_.activity.Add(Activity::kUncommittedHandshakeDelivered);
    }
    EndFrontUpdateWait(now);
  }
}

Time PacketPath::ResumeWaiters(Time now, WaitCause cause) {
  const QueueKey key{cause};
  for (int count = 0; count < kMaxResumedPacketsPerPoll; ++count) {
    if (queues_.GetCount(key) == 0) return kNever;
    queues_.PopPacket(key, [&](TransitPacket& packet) { ProcessPacket(now, packet); });
  }
  return now;
}

void PacketPath::DiscardExpiredPackets(Time now) {
  DiscardPacketsUpTo(
      now, context_.output.HasLease(now) ? now - context_.settings.first_packet_timeout : now);
}

bool PacketPath::IsTimeoutARefusal(QueueKey key, const TransitPacket& packet) const {
  // A packet of a live session, or the SYN of a closed one, belongs to a flow that was admitted.
  if (key.cause == WaitCause::kReuseBarrier || key.cause == WaitCause::kRenewalCommit) return false;
  if (key.cause == WaitCause::kSessionCommit && packet.view.IsInitialSyn()) {
    const nat::Session& session = *sessions_.GetSession(key.id);
    if (nat::IsClosed(session.flow_state) && session.tcp_tracker.IsCopyOfLastSyn(packet.view)) {
      return false;
    }
  }
  return true;
}

void PacketPath::DiscardPacketsUpTo(Time now, Time last_start_time) {
  while (const WaitingPacket* oldest = queues_.GetOldest()) {
    if (oldest->start_time > last_start_time) break;
    const QueueKey key = oldest->key;
    if (key.cause == WaitCause::kSessionCommit &&
        sessions_.GetSession(key.id)->status == nat::SessionStatus::kPending) {
      refused_session_ids_.insert(key.id);
    }
    queues_.PopPacket(key, [&](TransitPacket& packet) {
      if (key.cause == WaitCause::kRefusalBarrier) emitter_.ForgetRefusal(packet);
      if (!context_.output.HasLease(now) || !IsTimeoutARefusal(key, packet)) {
        context_.drops.Add(Drop::kWaitTimeout);
      } else if (key.cause == WaitCause::kAdmission) {
        admission_.RefuseExpiredPacket(now, packet);
      } else {
        emitter_.AbandonPacket(now, packet, GetRefusalReason(key.cause), Drop::kWaitTimeout);
      }
      admission_.quotas().RecordWaitingCountChange(packet.header.tenant);
    });
  }
}

void PacketPath::StopOwning(Time now) {
  DiscardPacketsUpTo(now, now - context_.settings.first_packet_timeout);
  while (const WaitingPacket* oldest = queues_.GetOldest()) {
    if (oldest->key.cause == WaitCause::kRefusalBarrier) emitter_.ForgetRefusal(oldest->packet);
    queues_.PopPacket(oldest->key, [&](TransitPacket& packet) { emitter_.ReturnPacket(packet); });
  }
  table_.StopOwning();
}

}  // namespace shardnat::slice
