#include "slice/renewal_waits.h"

namespace shardnat::slice {

bool MayHaveLiveFlow(const nat::Session& session, tunnel::FlowTag tag) {
  if (tag == tunnel::kUnknownFlowTag) return false;
  // A tuple's next connection would have ended the session with its SYN.
  return tag == session.GetFlowTag() ||
         (session.protocol == packet::Protocol::kTcp && tag != tunnel::kExpiredFlowTag);
}

void RenewalWaits::QueueForRenewal(Time now, const TransitPacket& packet, nat::Session& session) {
  const QueueKey key{WaitCause::kRenewalCommit, table_.sessions().GetId(session)};
  const bool is_first = queues_.GetCount(key) == 0;
  if (is_first) table_.nat().tracker().StartRenewal(now, session);
  if (!queues_.PushPacket(now, key, packet)) {
    context_.drops.Add(Drop::kWaitQueueFull);
  } else if (is_first) {
    waits_.push_back(
        {key, table_.GetLastRecordIndex(), now + context_.settings.renewal_commit_timeout});
  }
}

void RenewalWaits::HandleHostAnswer(Time now, tunnel::FlowTag tag, nat::Session& session) {
  const QueueKey key{WaitCause::kSessionCommit, table_.sessions().GetId(session)};
  const bool is_live = MayHaveLiveFlow(session, tag);
  if (is_live) table_.nat().expiry().HandleLiveFlow(now, session);
  const bool has_expired =
      tag == tunnel::kExpiredFlowTag && session.protocol == packet::Protocol::kTcp;
  if ((!is_live && !has_expired) || queues_.GetCount(key) == 0) return;
  if (session.idle_state == nat::IdleState::kDormant) {
    if (is_live) {
      table_.nat().tracker().StartRenewal(now, session);
    } else {
      table_.nat().logger().EndSession(now, session, nat::EndReason::kIdleTimeout);
    }
  }
  queues_.ReleaseAllPackets(now, key, [this](Time release_time, TransitPacket& packet) {
    processor_.ProcessPacket(release_time, packet);
  });
}

void RenewalWaits::EndCommittedWaits(Time now, replication::LogIndex commit_index) {
  while (!waits_.empty() && waits_.front().log_index <= commit_index) EndFrontWait(now);
}

void RenewalWaits::EndConfirmedWaits(Time now) {
  while (!waits_.empty() && waits_.front().min_confirmation_time <= log_.GetConfirmationTime()) {
    EndFrontWait(now);
  }
}

void RenewalWaits::EndFrontWait(Time now) {
  const QueueKey key = waits_.front().key;
  waits_.pop_front();
  nat::Session* session = table_.sessions().GetSession(key.id);
  if (session != nullptr && queues_.GetCount(key) > 0) {
    table_.nat().tracker().FinishRenewal(now, *session);
  }
  queues_.ReleaseAllPackets(now, key, [this](Time release_time, TransitPacket& packet) {
    processor_.ProcessPacket(release_time, packet);
  });
}

}  // namespace shardnat::slice
