#pragma once

#include "slice/close_notices.h"
#include "slice/lookup.h"
#include "slice/overflow.h"
#include "slice/wait_limiter.h"

namespace shardnat::slice {

// Carries out the lookup steps that PlanLookupStep() and Overflow plan for an owner.
class LookupExecutor {
 public:
  LookupExecutor(SliceContext& context, ReplicatedTable& table, replication::Log& log,
                 WaitQueues& queues, WaitLimiter& wait_limiter, Emitter& emitter,
                 Admission& admission, const HolderSummaries& holder_summaries, Overflow& overflow,
                 CloseNotices& close_notices)
      : context_(context),
        table_(table),
        log_(log),
        queues_(queues),
        wait_limiter_(wait_limiter),
        emitter_(emitter),
        admission_(admission),
        holder_summaries_(holder_summaries),
        overflow_(overflow),
        close_notices_(close_notices) {}

  // For an outbound `packet` that has no session in this slice.
  void ContinueLookup(Time now, TransitPacket& packet);
  // For one whose session here has ended, and that cannot open the next.
  void RejectEndedFlow(Time now, const TransitPacket& packet);
  // See PacketProcessor.
  bool TryReferPacket(Time now, const TransitPacket& packet);
  // Takes the steps whose barriers are committed.
  void HandleCommit(Time now, replication::LogIndex commit_index);
  // Requests a newer map if the floor then exceeds the current one.
  void RaiseVersionFloor(MapVersion version);

 private:
  void TakeLookupStep(Time now, const TransitPacket& packet, const LookupStep& step);
  void ResetUnknownFlow(Time now, const TransitPacket& packet);

  SliceContext& context_;
  ReplicatedTable& table_;
  replication::Log& log_;
  WaitQueues& queues_;
  WaitLimiter& wait_limiter_;
  Emitter& emitter_;
  Admission& admission_;
  const HolderSummaries& holder_summaries_;
  Overflow& overflow_;
  CloseNotices& close_notices_;
};

}  // namespace shardnat::slice
