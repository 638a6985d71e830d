#include "slice/lookup_executor.h"

namespace shardnat::slice {

void LookupExecutor::ContinueLookup(Time now, TransitPacket& packet) {
  const MapVersion local_version = placement::GetVersion(context_.map);
  if (packet.IsRelayed()) {
    RaiseVersionFloor(packet.header.map_version);
  } else if (packet.header.map_version > local_version) {
    // Only a hint: a host must not be able to stop admission by claiming a version.
    context_.output.RequestMap(local_version + 1);
  }

  if (const std::optional<LookupStep> step = overflow_.PlanReferralStep(now, packet)) {
    return TakeLookupStep(now, packet, *step);
  }
  LookupStep step = PlanLookupStep(context_.id, context_.map.get(), table_.GetVersionFloor(),
                                   holder_summaries_, packet);
  if (const std::optional<LookupStep> query = overflow_.PlanHomeGroupQuery(packet, step)) {
    return TakeLookupStep(now, packet, *query);
  }
  // Any other step relies on the absence of a referral, which may have been lost.
  const bool has_recovered = table_.referrals().HasRecovered(packet.GetFlow(), context_.map.get());
  if (!has_recovered && step.action != LookupAction::kRelay) {
    return wait_limiter_.QueuePacket(now, {WaitCause::kReferralRecovery}, packet);
  }
  // A deposed owner of a group lacks its newer sessions. A deposed owner of the flow's home could
  // then translate the packet with the shared session that had these ports before.
  if (context_.IsDedicated() && step.action == LookupAction::kRelay) {
    step.action = LookupAction::kRelayAfterBarrier;
  }
  TakeLookupStep(now, packet, step);
}

bool LookupExecutor::TryReferPacket(Time now, const TransitPacket& packet) {
  const std::optional<LookupStep> step = overflow_.PlanStepWithoutPort(now, packet);
  if (step) TakeLookupStep(now, packet, *step);
  return step.has_value();
}

void LookupExecutor::RejectEndedFlow(Time now, const TransitPacket& packet) {
  TakeLookupStep(now, packet, ConcludeNoSession(packet));
}

void LookupExecutor::TakeLookupStep(Time now, const TransitPacket& packet, const LookupStep& step) {
  if (step.is_restart) context_.activity.Add(Activity::kLookupRestarted);
  if (step.is_repetition) context_.activity.Add(Activity::kLookupRepeated);
  TransitPacket relayed{.view = packet.view, .header = step.next_header};
  switch (step.action) {
    case LookupAction::kRelay:
      return emitter_.RelayPacket(relayed);
    case LookupAction::kRelayAfterBarrier:
      return wait_limiter_.QueuePacket(now, {WaitCause::kRelayBarrier}, relayed,
                                       log_.AppendBarrier());
    case LookupAction::kWaitForMap:
      return wait_limiter_.QueuePacket(now, {WaitCause::kMap}, packet);
    case LookupAction::kAdmit:
      return admission_.AdmitPacket(now, packet);
    case LookupAction::kResetAfterBarrier:
      return wait_limiter_.QueuePacket(now, {WaitCause::kResetBarrier}, packet,
                                       log_.AppendBarrier());
    case LookupAction::kAckAfterBarrier:
      return close_notices_.ApplyNotice(now, packet.header.vm, ReadCloseNotice(packet).value(),
                                        /*session=*/nullptr);
    case LookupAction::kDropWithoutSession:
      return context_.drops.Add(Drop::kOutboundWithoutSession);
    case LookupAction::kDropCopy:
      return context_.drops.Add(Drop::kUnusableCopy);
    case LookupAction::kDropAtHopLimit:
      return context_.drops.Add(Drop::kLookupHopLimit);
  }
}

void LookupExecutor::HandleCommit(Time now, replication::LogIndex commit_index) {
  queues_.ReleaseCommittedPackets(
      now, {WaitCause::kRelayBarrier}, commit_index,
      [this](Time, TransitPacket& packet) { emitter_.RelayPacket(packet); });
  queues_.ReleaseCommittedPackets(
      now, {WaitCause::kResetBarrier}, commit_index,
      [this](Time release_time, TransitPacket& packet) { ResetUnknownFlow(release_time, packet); });
}

void LookupExecutor::RaiseVersionFloor(MapVersion version) {
  table_.RaiseVersionFloor(version);
  if (table_.GetVersionFloor() > placement::GetVersion(context_.map)) {
    context_.output.RequestMap(table_.GetVersionFloor());
  }
}

void LookupExecutor::ResetUnknownFlow(Time now, const TransitPacket& packet) {
  // A late segment of a closed connection must not cause a RST for a new one on the same tuple.
  const nat::Session* session = table_.sessions().FindByFlow(packet.GetFlow());
  const bool may_be_reopened =
      (session != nullptr ? !session->has_ended : overflow_.MayHaveMoved(packet)) ||
      queues_.HasSynAwaitingAdmission(packet.GetFlow());
  if (may_be_reopened) {
    context_.drops.Add(Drop::kOutboundWithoutSession);
  } else {
    emitter_.AnswerWithReset(now, packet);
  }
}

}  // namespace shardnat::slice
