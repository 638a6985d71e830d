#pragma once

#include <deque>

#include "slice/admission.h"
#include "slice/wait_queues.h"

namespace shardnat::slice {

// Whether a host that answers a query with `tag` may still have the flow of `session`.
bool MayHaveLiveFlow(const nat::Session& session, tunnel::FlowTag tag);

// The packets that renew overdue sessions, and wait until the buddy knows that. See nat::IdleState.
class RenewalWaits {
 public:
  RenewalWaits(SliceContext& context, ReplicatedTable& table, replication::Log& log,
               WaitQueues& queues, PacketProcessor& processor)
      : context_(context), table_(table), log_(log), queues_(queues), processor_(processor) {}

  void QueueForRenewal(Time now, const TransitPacket& packet, nat::Session& session);
  // Renews a dormant `session` if its host's `tag` shows a live flow, or ends it if that has
  // expired. Then releases the packets that have waited for the answer.
  void HandleHostAnswer(Time now, tunnel::FlowTag tag, nat::Session& session);
  void EndCommittedWaits(Time now, replication::LogIndex commit_index);
  void EndConfirmedWaits(Time now);

 private:
  // The queue `key` waits for the commit of `log_index`, or for a confirmation of the epoch that is
  // no older than `min_confirmation_time`.
  struct Wait {
    QueueKey key;
    replication::LogIndex log_index;
    Time min_confirmation_time;
  };

  void EndFrontWait(Time now);

  SliceContext& context_;
  ReplicatedTable& table_;
  replication::Log& log_;
  WaitQueues& queues_;
  PacketProcessor& processor_;
  std::deque<Wait> waits_;
};

}  // namespace shardnat::slice
