#include "slice/update_waits.h"

namespace shardnat::slice {
namespace {

// Exceeds the difference in delay between two paths. The other replica may have had the SYN-ACK.
constexpr Duration kSynAckTimeout = 20ms;

}  // namespace

// With Fast Open, data follows the SYN-ACK at once, and may reach the shard first.
bool UpdateWaits::TryQueueForSynAck(Time now, const TransitPacket& packet,
                                    const nat::Session& session) {
  if ((session.flow_state & nat::kAnswered) != 0 || packet.view.kind != packet::PacketKind::kTcp ||
      packet.view.HasTcpFlag(packet::tcp::kSyn | packet::tcp::kRst) ||
      !session.tcp_tracker.AcknowledgesSynData(packet.view)) {
    return false;
  }
  const QueueKey key{WaitCause::kSynAck, sessions_.GetId(session)};
  if (!queues_.PushPacket(now, key, packet)) return false;
  if (queues_.GetCount(key) == 1) syn_ack_deadlines_.emplace_back(now + kSynAckTimeout, key);
  return true;
}

Time UpdateWaits::EndSynAckWaits(Time now) {
  for (; !syn_ack_deadlines_.empty(); syn_ack_deadlines_.pop_front()) {
    const auto [deadline, key] = syn_ack_deadlines_.front();
    if (deadline > now) return deadline;
    DeliverReplies(now, key);
  }
  return kNever;
}

bool UpdateWaits::DelayForHandshake(Time now, const TransitPacket& packet,
                                    const nat::Session& session) {
  if (TryQueueForSynAck(now, packet, session)) return true;
  const bool needs_commit = packet.view.HasTcpFlag(packet::tcp::kSyn) &&
                            table_.GetLastRecordIndex() > log_.GetCommitIndex();
  if (!needs_commit && waits_.empty()) return false;
  const QueueKey key{WaitCause::kHandshakeCommit, sessions_.GetId(session)};
  // Later replies must not overtake a waiting SYN-ACK.
  // But after a takeover the SYN-ACK is usually a replayed one that the VM already has.
  if (!needs_commit && (queues_.GetCount(key) == 0 || session.tcp_tracker.IsInherited()))
    return false;
  QueueForUpdate(now, key, packet);
  ProcessPackets(now, {WaitCause::kSynAck, key.id});
  return true;
}

void UpdateWaits::QueueForRenewal(Time now, const TransitPacket& packet, nat::Session& session) {
  const QueueKey key{WaitCause::kRenewalCommit, sessions_.GetId(session)};
  if (queues_.GetCount(key) == 0) table_.nat().tracker().StartRenewal(now, session);
  QueueForUpdate(now, key, packet);
}

void UpdateWaits::QueueForUpdate(Time now, QueueKey key, const TransitPacket& packet) {
  const bool is_first = queues_.GetCount(key) == 0;
  if (!queues_.PushPacket(now, key, packet)) {
    context_.drops.Add(Drop::kWaitQueueFull);
    if (is_first) table_.fast_table().ReleaseSession(key.id);
  } else if (is_first) {
    waits_.push_back(
        {key, table_.GetLastRecordIndex(), now + context_.settings.handshake_commit_timeout});
  }
}

void UpdateWaits::EndCommittedWaits(Time now, replication::LogIndex commit_index) {
  while (!waits_.empty() && waits_.front().log_index <= commit_index) EndFrontWait(now);
}

void UpdateWaits::EndConfirmedWaits(Time now) {
  while (!waits_.empty() && waits_.front().min_confirmation_time <= log_.GetConfirmationTime()) {
    if (waits_.front().key.cause == WaitCause::kHandshakeCommit) {
      context_.activity.Add(Activity::kUncommittedHandshakeDelivered);
    }
    EndFrontWait(now);
  }
}

void UpdateWaits::EndFrontWait(Time now) {
  const QueueKey key = waits_.front().key;
  waits_.pop_front();
  if (key.cause == WaitCause::kRenewalCommit) {
    nat::Session* session = sessions_.GetSession(key.id);
    if (session != nullptr && queues_.GetCount(key) > 0)
      table_.nat().tracker().FinishRenewal(now, *session);
    return ProcessPackets(now, key);
  }
  table_.fast_table().ReleaseSession(key.id);
  DeliverReplies(now, key);
}

void UpdateWaits::ProcessPackets(Time now, QueueKey key) {
  queues_.ReleaseAllPackets(now, key, [this](Time release_time, TransitPacket& packet) {
    processor_.ProcessPacket(release_time, packet);
  });
}

void UpdateWaits::DeliverReplies(Time now, QueueKey key) {
  queues_.ReleaseAllPackets(now, key, [this, key](Time, TransitPacket& packet) {
    const nat::Session* session = sessions_.GetSession(key.id);
    if (session != nullptr && session->IsDestinationOf(packet.view) && session->CanTranslate()) {
      emitter_.TranslateInbound(packet, *session);
    } else {
      context_.drops.Add(Drop::kInboundWithoutSession);
    }
  });
}

}  // namespace shardnat::slice
