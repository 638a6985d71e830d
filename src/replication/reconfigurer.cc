#include "replication/reconfigurer.h"

#include <algorithm>

#include "replication/events.h"
#include "replication/failure_detector.h"
#include "store/queries.h"

namespace shardnat::replication {
namespace {

// The state may defer records faster than the buddy acks them.
constexpr Duration kMaxHandoffPreparationTime = 3s;
constexpr size_t kMaxHealthSearchCount = 4;
constexpr int kProofsPerTimeout = 3;
// For how long one replica must be worse than the other before it loses its role. Shards notice the
// start and the end of an outage that they share at different times.
constexpr Duration kImpairmentTimeout = 300ms;
// For how long a shard that must leave looks for a successor that is as healthy as the owner.
constexpr Duration kHealthySuccessorTimeout = 1s;
// A shorter snapshot delays admission less than the second write for a partial buddy would.
constexpr Duration kMinPartialSnapshotDuration = 10ms;
// An uplink probe that was sent after a failure has its result by then.
constexpr Duration kUplinkVerdictDelay = 250ms;
// A buddy that runs has taken the slice over from an owner that is cut off by then.
constexpr Duration kIsolationTimeout = 2 * kMaxLivenessProofTimeout;

bool IsFailure(Protection protection) {
  return protection != Protection::kProtected && protection != Protection::kBuddySynchronizing;
}

}  // namespace

Reconfigurer::Reconfigurer(Context& context, RecordClient& records, OwnerLog& log,
                           PeerHistory& history)
    : context_(context),
      records_(records),
      log_(log),
      history_(history),
      selector_(context, records.record(), history) {
  HandleClusterChange();
}

void Reconfigurer::HandleClusterChange() {
  selector_.HandleClusterChange();
  const store::ClusterState& state = context_.environment.GetClusterState();
  const store::SliceRecord& record = records_.record();
  own_eligibility_ = GetEligibility(state, context_.self.shard);
  if (record.buddy) buddy_eligibility_ = GetEligibility(state, record.buddy->shard);
  // A draining shard serves the slices of its prefix until their sessions have ended.
  must_leave_ = own_eligibility_ <= Eligibility::kEvacuating ||
                (own_eligibility_ == Eligibility::kDraining &&
                 (record.IsGroup() || record.native_shard != context_.self.shard ||
                  !store::HoldsBuckets(state, record.id)));
}

void Reconfigurer::HandleNewBuddy(Time now) {
  const store::SliceRecord& record = records_.record();
  const Protection protection = log_.GetProtection(now);
  std::string detail = fmt::format("the buddy is now {}", ToString(record.buddy->shard));
  if (record.is_buddy_partial) detail += " (partial)";
  if (const OutgoingStream* learner = log_.learner()) {
    detail +=
        fmt::format(", after {:.1f} ms as learner", ToMilliseconds(now - learner->start_time()));
  }
  if (const OutgoingStream* old_buddy = log_.buddy()) {
    const ShardId shard = old_buddy->follower().shard;
    std::string_view cause = "planned";
    if (IsFailure(protection) || old_buddy->IsImpaired() ||
        old_buddy->health() == Health::kUnusable) {
      cause = IsFailure(protection) ? GetName(protection) : "buddy_impaired";
      history_.RecordFailure(now, shard);
      if (!IsFailure(protection)) last_impaired_replacement_time_ = now;
    }
    detail += fmt::format("; it replaces {} ({})", ToString(shard), cause);
  }
  ReportEvent(context_, Counter::kBuddyReplacement, Event::Severity::kInfo, record, detail);
  impaired_since_ = kNever;
  search_start_ = kNever;
  lease_update_time_ = kNever;
  has_buddy_rejected_snapshot_ = false;
  HandleClusterChange();
}

Time Reconfigurer::Poll(Time now) {
  yield_start_ = ShouldYieldToBuddy(now) ? std::min(yield_start_, now) : kNever;
  if (yield_start_ == kNever) {
    const Time deadline = ReconfigureReplicas(now);
    return std::min(deadline, ProveLivenessInStore(now));
  }
  // Packets are being lost, and the log may never be flushed, so the handoff is not prepared.
  SubmitHandoff(now);
  return now + context_.settings.keepalive_interval;
}

bool Reconfigurer::IsBuddyLinkUp() const {
  const store::SliceRecord& record = records_.record();
  return record.buddy && context_.environment.GetPeerLink(record.id, record.buddy->shard).is_up;
}

bool Reconfigurer::ShouldYieldToBuddy(Time now) {
  const OutgoingStream* buddy = log_.buddy();
  // A buddy that is leaving would hand the slice back to an owner that is only impaired.
  const bool is_unhealthy = buddy != nullptr && buddy->acked_generation() && buddy->IsHealthier() &&
                            (buddy_eligibility_ >= own_eligibility_ ||
                             context_.environment.GetHealth() == Health::kUnusable);
  unhealthy_since_ = is_unhealthy ? std::min(unhealthy_since_, now) : kNever;
  cut_off_since_ = context_.environment.IsCutOff() ? std::min(cut_off_since_, now) : kNever;
  if (records_.record().is_buddy_partial) return false;
  // A swap during the buddy's snapshot starts another one, whose load can cause the next swap.
  if (!is_unhealthy || (!buddy->GetProgress() && cut_off_since_ == kNever)) return false;
  // Load that has saturated this worker's paths would saturate those of any shard but the native.
  if (cut_off_since_ > now - kImpairmentTimeout && !selector_.IsNativeReplica(buddy->follower()) &&
      (context_.environment.IsSaturated() || IsCongested(buddy->follower()))) {
    return false;
  }
  // The buddy's health must be recent, because it may have failed in the same way since.
  return buddy->last_ack_time() >= unhealthy_since_ + kImpairmentTimeout && IsBuddyLinkUp() &&
         log_.GetProtection(now) != Protection::kBuddyRestarted;
}

bool Reconfigurer::IsCongested(store::ReplicaId peer) const {
  return context_.environment.GetPeerLink(records_.record().id, peer.shard).is_peer_congested;
}

bool Reconfigurer::MayBeSaturated() const {
  return cut_off_since_ == kNever &&
         (unhealthy_since_ != kNever || context_.environment.GetHealth() != Health::kHealthy ||
          context_.environment.MayBeSaturated());
}

// Any other follower's acks would wait in the same queue, and the native shard could never return.
bool Reconfigurer::HasFailed(Time now, const OutgoingStream& stream) const {
  const Protection protection = stream.GetProtection(now);
  const bool is_queued =
      (protection == Protection::kBuddySlow || protection == Protection::kBuddyUnreachable) &&
      !stream.IsBroken() && stream.last_ack_time() > now - context_.settings.ack_timeout &&
      (context_.environment.MayBeSaturated() || IsCongested(stream.follower())) &&
      cut_off_since_ == kNever;
  return IsFailure(protection) && !is_queued;
}

Time Reconfigurer::ReconfigureReplicas(Time now) {
  const Reason reason = AssessBuddy(now);
  search_start_ = reason == Reason::kNone ? kNever : std::min(search_start_, now);
  const bool may_be_saturated = MayBeSaturated();
  const std::optional<store::ReplicaId> failback_target =
      selector_.FindFailbackTarget(now, /*has_hold_down=*/!may_be_saturated);
  std::optional<store::ReplicaId> preferred_buddy =
      failback_target ? failback_target : FindPreferredBuddy(now);
  // It would replace the buddy that is about to get the slice, and need be no healthier than this
  // worker.
  if (unhealthy_since_ != kNever && !(failback_target && may_be_saturated)) preferred_buddy.reset();
  const bool is_buddy_partial = records_.record().is_buddy_partial;
  if (is_buddy_partial && reason != Reason::kFailed) preferred_buddy.reset();

  if (log_.learner() != nullptr) DriveLearner(now, reason, preferred_buddy);
  const bool should_hand_off = log_.learner() == nullptr && ShouldHandOff(now, failback_target);
  if (!should_hand_off) preparation_deadline_ = kNever;
  if (log_.learner() != nullptr) return now + context_.settings.keepalive_interval;

  if (should_hand_off && log_.CanAdmit()) {
    DriveHandoff(now);
  } else if (preferred_buddy && preferred_buddy != records_.record().buddy) {
    log_.StartLearner(now, *preferred_buddy);
  } else if (reason != Reason::kNone) {
    const auto replacement =
        selector_.FindReplacement(now, search_start_, GetRequirement(now, reason));
    if (replacement) log_.StartLearner(now, *replacement);
    const Duration step = context_.settings.candidate_timeout;
    return now + step - (now - search_start_) % step;
  } else if (!is_buddy_partial) {
    UpdateRecordedLeases(now);
  } else if (log_.buddy()->GetProgress() && records_.CanWrite(now)) {
    records_.SubmitWholeBuddy(now);
  }
  return now + context_.settings.keepalive_interval;
}

// A later owner could not get a lease back from a shard that has stopped by then. An active shard
// usually gets its role back first, and that write makes the change.
void Reconfigurer::UpdateRecordedLeases(Time now) {
  const Settings& settings = context_.settings;
  Time due_time = records_.CanRaiseLease() ? now + settings.ack_timeout : kNever;
  for (const store::FormerReplica& entry : records_.record().former_replicas) {
    if (!records_.former_replicas().HasEnded(now, entry)) continue;
    const bool is_active = GetEligibility(context_.environment.GetClusterState(),
                                          entry.replica.shard) == Eligibility::kFull;
    due_time =
        std::min(due_time, now + (is_active ? settings.max_hold_down : settings.ack_timeout));
  }
  lease_update_time_ = due_time == kNever ? kNever : std::min(lease_update_time_, due_time);
  if (now < lease_update_time_ || !records_.CanWrite(now)) return;
  lease_update_time_ = kNever;
  records_.SubmitForcedWrite(now);
}

std::optional<store::ReplicaId> Reconfigurer::FindPreferredBuddy(Time now) {
  const std::optional<store::ReplicaId> better_buddy = selector_.FindBetterBuddy(now);
  const OutgoingStream* learner = log_.learner();
  const std::optional<store::ReplicaId> buddy_in_other_domain = selector_.FindBuddyInOtherDomain(
      now, GetRequirement(now, Reason::kFailed).retry_delay,
      learner != nullptr ? std::optional(learner->follower()) : std::nullopt);
  return buddy_in_other_domain ? buddy_in_other_domain : better_buddy;
}

Reconfigurer::Reason Reconfigurer::AssessBuddy(Time now) {
  // Such a buddy acks each new offer, which must not end the snapshot of its replacement.
  if (const OutgoingStream* buddy = log_.buddy(); buddy == nullptr || buddy->GetProgress()) {
    has_buddy_rejected_snapshot_ = false;
  } else if (buddy->IsBroken()) {
    has_buddy_rejected_snapshot_ = true;
  }
  // After a takeover the buddy is the failed owner, although its link may not have timed out yet.
  if (log_.buddy() == nullptr || HasFailed(now, *log_.buddy()) || has_buddy_rejected_snapshot_ ||
      (!log_.HasBuddy() && !log_.buddy()->acked_generation())) {
    return Reason::kFailed;
  }
  if (records_.record().is_buddy_partial) return Reason::kNone;
  const bool is_impaired = log_.buddy()->IsImpaired();
  // A shard that was unhealthy only under load recovers before it is replaced as the buddy.
  if (impaired_since_ == kNever && log_.buddy()->IsLessHealthy()) {
    history_.RecordFailure(now, log_.buddy()->follower().shard);
  }
  const bool are_both_unusable =
      std::max(log_.buddy()->health(), context_.environment.GetHealth()) == Health::kUnusable;
  impaired_since_ = is_impaired || are_both_unusable ? std::min(impaired_since_, now) : kNever;
  if (buddy_eligibility_ != Eligibility::kFull) return Reason::kLeaving;
  if (impaired_since_ > now - kImpairmentTimeout) return Reason::kNone;
  // If one buddy after another is impaired, the cause is congestion, to which a snapshot adds.
  if (is_impaired && now >= last_impaired_replacement_time_ + context_.settings.hold_down)
    return Reason::kImpaired;
  return are_both_unusable ? Reason::kBothUnusable : Reason::kNone;
}

BuddySelector::Requirement Reconfigurer::GetRequirement(Time now, Reason reason) const {
  // Only a learner reports its health, and in an outage of the whole fabric every slice searches.
  // An attempt during an earlier outage says nothing about this one.
  if (reason == Reason::kBothUnusable) {
    return {.min_eligibility = Eligibility::kEvacuating,
            .allows_degraded_link = true,
            .retry_delay = std::min(context_.settings.hold_down, now - impaired_since_),
            .max_candidate_count = kMaxHealthSearchCount};
  }
  const bool accepts_draining =
      buddy_eligibility_ < Eligibility::kDraining ||
      (reason == Reason::kImpaired && log_.buddy()->health() == Health::kUnusable);
  const Eligibility improvement = accepts_draining ? Eligibility::kDraining : Eligibility::kFull;
  return {.min_eligibility = reason == Reason::kFailed ? Eligibility::kEvacuating : improvement,
          .allows_degraded_link = reason == Reason::kFailed,
          .allows_congested_peer = reason != Reason::kImpaired,
          .retry_delay = reason == Reason::kImpaired ? context_.settings.hold_down
                                                     : 2 * context_.settings.ack_timeout};
}

// Until the snapshot ends, this worker has the only copy that can take over. So a whole buddy that
// still has a link stays, and so does any whole buddy of a worker that may itself be failing.
bool Reconfigurer::MayRecordPartialBuddy(Time now, Reason reason) const {
  if (!context_.settings.admit_during_snapshot || reason != Reason::kFailed ||
      log_.buddy() == nullptr || !records_.CanRecordPartialBuddy() ||
      now < log_.learner()->start_time() + kMinPartialSnapshotDuration) {
    return false;
  }
  const Protection protection = log_.GetProtection(now);
  return records_.record().is_buddy_partial ||
         (IsFailure(protection) && protection != Protection::kBuddySlow &&
          context_.environment.GetHealth() != Health::kUnusable);
}

// The loss of every other domain looks like a cut of this one, except on the paths to the fabric.
bool Reconfigurer::MayLearnerShareIsolation(Time now) const {
  const std::optional<store::ReplicaId>& buddy = records_.record().buddy;
  if (!buddy || IsBuddyLinkUp() || selector_.IsInOwnDomain(buddy->shard) ||
      !selector_.IsInOwnDomain(log_.learner()->follower().shard)) {
    return false;
  }
  const bool is_connected =
      !context_.environment.IsCutOff() &&
      !context_.environment.GetUplinkReport().HasFlag(UplinkReport::kUnansweredFlag);
  return search_start_ > now - (is_connected ? kUplinkVerdictDelay : kIsolationTimeout);
}

void Reconfigurer::DriveLearner(Time now, Reason reason,
                                std::optional<store::ReplicaId> preferred_buddy) {
  const OutgoingStream& learner = *log_.learner();
  log_.SetPartialLearnerAllowed(now, MayRecordPartialBuddy(now, reason));
  // Its link is down, but no other shard could start a snapshot before it is back.
  const bool is_only_candidate =
      reason == Reason::kFailed && learner.GetProtection(now) == Protection::kBuddyUnreachable &&
      !selector_.FindReplacement(now, search_start_, GetRequirement(now, reason));
  // If this machine's links flap, a snapshot that started again after each outage might never end.
  if ((reason != Reason::kFailed || is_only_candidate) && learner.IsSynchronizing(now) &&
      !log_.is_learner_proposed() &&
      (IsFailure(learner.GetProtection(now)) || unhealthy_since_ != kNever)) {
    return;
  }
  const bool accepts_impaired =
      reason == Reason::kLeaving && search_start_ <= now - kHealthySuccessorTimeout;
  // The other tests compare the learner with this worker, which may be unusable itself.
  const bool is_worse_than_buddy = learner.health() == Health::kUnusable &&
                                   log_.buddy() != nullptr &&
                                   log_.buddy()->health() != Health::kUnusable;
  const bool is_rejected =
      is_worse_than_buddy || learner.IsUnusable() || (learner.IsImpaired() && !accepts_impaired);
  // The fault that has made this worker unusable may degrade all of its links too.
  const bool has_failed =
      HasFailed(now, learner) ||
      (reason == Reason::kBothUnusable ? learner.health() == Health::kUnusable
                                       : reason != Reason::kFailed && is_rejected);
  const bool is_needed = reason != Reason::kNone || preferred_buddy == learner.follower();
  if (!has_failed && is_needed) {
    // A usable learner may yet show that it shares this worker's BGP outage.
    if (!log_.CanProposeLearner() || (reason == Reason::kBothUnusable && !learner.IsHealthier() &&
                                      !log_.is_learner_proposed())) {
      return;
    }
    const bool is_new_proposal = !log_.is_learner_proposed();
    if (is_new_proposal && MayLearnerShareIsolation(now)) return;
    // Until the store answers a proposal, every commit needs both the buddy and the learner.
    // A store whose quota is full answers only reads, so an optional change needs more than a read.
    if (is_new_proposal && reason != Reason::kFailed && !records_.HasRecentProbeAnswer(now)) {
      records_.ProbeWriteAccess(now);
    } else if (is_new_proposal && !records_.HasRecentAnswer(now)) {
      records_.RequestRead();
    } else if (records_.CanWrite(now) && log_.PrepareReplacement(now)) {
      records_.SubmitReplaceBuddy(now, learner.follower(), log_.MarkLearnerProposed(now),
                                  /*is_partial=*/!learner.GetProgress());
    }
  } else if (log_.is_learner_proposed()) {
    // No read can show that the proposal will never apply.
    if (records_.CanWrite(now)) records_.SubmitForcedWrite(now);
  } else {
    if (has_failed && !is_only_candidate) {
      history_.RecordFailedAttempt(now, learner.follower().shard);
    }
    log_.DropLearner();
  }
}

// The owner serves until it learns that the swap applied, so a slow store causes no stall. Packets
// then wait for the deferred records, so most of those are sent first.
void Reconfigurer::DriveHandoff(Time now) {
  preparation_deadline_ = std::min(preparation_deadline_, now + kMaxHandoffPreparationTime);
  if (now < preparation_deadline_ && !log_.AppendDeferredRecords(now)) return;
  SubmitHandoff(now);
}

void Reconfigurer::SubmitHandoff(Time now) {
  if (!records_.CanWrite(now)) return;
  has_submitted_handoff_ = true;
  records_.SubmitSwap(now);
}

// The buddy cannot tell an owner that is cut from every shard from a dead one, except by the store.
// The first rewrite precedes the buddy's swap, whose condition it falsifies.
Time Reconfigurer::ProveLivenessInStore(Time now) {
  const bool has_learner = log_.learner() != nullptr &&
                           log_.learner()->GetProtection(now) != Protection::kBuddyUnreachable;
  // The buddy may be usable, or reach a host that is silent here. But an owner that no buddy has
  // acked has itself taken over. A dead host is silent for both replicas, and a swap back would
  // restart the snapshot that can move the slice to a third shard.
  const bool has_taken_over = log_.buddy() != nullptr && !log_.buddy()->acked_generation();
  const bool has_successor = has_learner && !MayLearnerShareIsolation(now);
  if (log_.buddy() == nullptr || IsBuddyLinkUp() ||
      (context_.environment.GetHealth() == Health::kUnusable &&
       !(has_taken_over && has_successor)) ||
      (context_.environment.MayBeCutFromHost() && !has_taken_over)) {
    liveness_proof_time_ = kNever;
    return kNever;
  }
  const uint64_t generation = records_.record().generation;
  if (liveness_proof_time_ == kNever) {
    liveness_proof_time_ = now;
    generation_before_proofs_ = generation;
  }
  // If this owner has found a learner, the buddy has a witness that hears the owner, or has none.
  const Duration first_timeout =
      has_learner ? context_.settings.ack_timeout : context_.heartbeat_interval;
  const Duration timeout =
      std::max(first_timeout, GetLivenessProofTimeout(generation - generation_before_proofs_));
  const Time due_time = liveness_proof_time_ + timeout / kProofsPerTimeout;
  if (now < due_time) return due_time;
  const bool is_proposal_due = has_successor && log_.CanProposeLearner();
  if (!log_.is_learner_proposed() && !is_proposal_due && records_.CanWrite(now)) {
    liveness_proof_time_ = now;
    records_.SubmitForcedWrite(now);
  }
  return kNever;
}

bool Reconfigurer::ShouldHandOff(Time now, std::optional<store::ReplicaId> failback_target) const {
  const bool is_failback = failback_target && failback_target == records_.record().buddy;
  const bool is_leaving = must_leave_ && buddy_eligibility_ > own_eligibility_;
  if (!is_failback && !is_leaving) return false;
  const bool accepts_impaired = is_leaving && impaired_since_ <= now - kHealthySuccessorTimeout;
  // With an older view of the operator's intents than the previous owner's, it would hand back.
  const store::SliceRecord* watched =
      context_.environment.GetClusterState().slices.Find(records_.record().id);
  return watched != nullptr && watched->epoch == records_.record().epoch && log_.CanHandOff(now) &&
         (accepts_impaired || !log_.buddy()->IsImpaired());
}

}  // namespace shardnat::replication
