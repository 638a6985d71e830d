#pragma once

#include "absl/container/flat_hash_set.h"
#include "slice/admission.h"
#include "slice/emitter.h"
#include "slice/wait_queues.h"

namespace shardnat::slice {

// Bounds the memory and the time of an owner's waiting packets, and counts each packet that exceeds
// a bound as a refusal or as a drop.
class WaitLimiter {
 public:
  WaitLimiter(SliceContext& context, nat::SessionTable& sessions, WaitQueues& queues,
              Emitter& emitter, RefusalCounter& refusals, Admission& admission)
      : context_(context),
        sessions_(sessions),
        queues_(queues),
        emitter_(emitter),
        refusals_(refusals),
        admission_(admission) {}

  void QueuePacket(Time now, QueueKey key, const TransitPacket& packet,
                   replication::LogIndex barrier = 0);
  // Without a lease every packet counts as expired.
  void DiscardExpiredPackets(Time now);
  // Gives every packet that has not expired back to the worker.
  void ReturnAllPackets(Time now);

  bool IsTimeoutARefusal(QueueKey key, const TransitPacket& packet) const;
  // Returns true once for a pending session whose first packet has expired.
  bool TakeRefusedSession(nat::SessionId id) { return refused_session_ids_.erase(id) > 0; }

 private:
  void DiscardPacketsUpTo(Time now, Time last_start_time);

  SliceContext& context_;
  nat::SessionTable& sessions_;
  WaitQueues& queues_;
  Emitter& emitter_;
  RefusalCounter& refusals_;
  Admission& admission_;
  absl::flat_hash_set<nat::SessionId> refused_session_ids_;
};

}  // namespace shardnat::slice
