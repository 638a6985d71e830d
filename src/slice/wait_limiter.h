#pragma once

#include "slice/admission.h"
#include "slice/emitter.h"
#include "slice/wait_queues.h"

namespace shardnat::slice {

// Bounds the memory and the time of an owner's waiting packets, and counts each packet that exceeds
// a bound as a refusal or as a drop.
class WaitLimiter {
 public:
  WaitLimiter(SliceContext& context, WaitQueues& queues, Emitter& emitter, Admission& admission)
      : context_(context), queues_(queues), emitter_(emitter), admission_(admission) {}

  void QueuePacket(Time now, QueueKey key, const TransitPacket& packet,
                   replication::LogIndex barrier = 0);
  // Without a lease every packet counts as expired.
  void DiscardExpiredPackets(Time now);
  // Gives every packet that has not expired back to the worker.
  void ReturnAllPackets(Time now);

 private:
  void DiscardPacketsUpTo(Time now, Time last_start_time);
  void DiscardPacket(Time now, WaitCause cause, const TransitPacket& packet);

  SliceContext& context_;
  WaitQueues& queues_;
  Emitter& emitter_;
  Admission& admission_;
};

}  // namespace shardnat::slice
