#pragma once

#include <deque>

#include "slice/admission.h"
#include "slice/emitter.h"
#include "slice/wait_queues.h"

namespace shardnat::slice {

// The packets that wait until the buddy has an update of their live session: a SYN-ACK with the
// replies around it, and a packet that renews an overdue session.
class UpdateWaits {
 public:
  UpdateWaits(SliceContext& context, ReplicatedTable& table, replication::Log& log,
              WaitQueues& queues, Emitter& emitter, PacketProcessor& processor)
      : context_(context),
        table_(table),
        sessions_(table.sessions()),
        log_(log),
        queues_(queues),
        emitter_(emitter),
        processor_(processor) {}

  // Returns true if it has queued or dropped the inbound `packet`.
  bool DelayForHandshake(Time now, const TransitPacket& packet, const nat::Session& session);
  void QueueForRenewal(Time now, const TransitPacket& packet, nat::Session& session);

  void EndCommittedWaits(Time now, replication::LogIndex commit_index);
  void EndConfirmedWaits(Time now);
  // Delivers the replies whose SYN-ACK has not arrived in time. Returns the time of the next call.
  Time EndSynAckWaits(Time now);

 private:
  // The queue `key` waits for the commit of `log_index`, or for a confirmation of the epoch that is
  // no older than `min_confirmation_time`.
  struct Wait {
    QueueKey key;
    replication::LogIndex log_index;
    Time min_confirmation_time;
  };

  // If `packet` is the first in the queue `key`, it waits for the last record logged.
  void QueueForUpdate(Time now, QueueKey key, const TransitPacket& packet);
  void EndFrontWait(Time now);
  bool TryQueueForSynAck(Time now, const TransitPacket& packet, const nat::Session& session);
  void ProcessPackets(Time now, QueueKey key);
  void DeliverReplies(Time now, QueueKey key);

  SliceContext& context_;
  ReplicatedTable& table_;
  nat::SessionTable& sessions_;
  replication::Log& log_;
  WaitQueues& queues_;
  Emitter& emitter_;
  PacketProcessor& processor_;
  std::deque<Wait> waits_;
  std::deque<std::pair<Time, QueueKey>> syn_ack_deadlines_;
};

}  // namespace shardnat::slice
