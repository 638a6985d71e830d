#pragma once

#include <optional>

#include "replication/buddy_selector.h"
#include "replication/owner_log.h"
#include "replication/record_client.h"

namespace shardnat::replication {

// An owner's changes to its slice record: replaces a buddy that has failed, is leaving or is not
// the best choice, and starts the handoff for a failback, an evacuation, the end of a drain or a
// buddy with better Health.
//
// A replica that is less healthy than the other for 300 ms loses its role. A shard that must leave
// accepts an impaired successor after 1 s. If both replicas are unusable, the owner looks for a
// third shard.
//
// With Settings::admit_during_snapshot, a buddy that cannot be reached is replaced before the end
// of the learner's snapshot. Every other change then waits until that partial buddy is whole.
class Reconfigurer {
 public:
  Reconfigurer(Context& context, RecordClient& records, OwnerLog& log, PeerHistory& history);

  void HandleClusterChange();

  // Must be called when the record has a new buddy, before the log is told.
  void HandleNewBuddy(Time now);

  // Returns the time of the next call.
  Time Poll(Time now);

  bool has_submitted_handoff() const { return has_submitted_handoff_; }
  // Whether the store has not applied the handoff to a healthier buddy within `ack_timeout`.
  bool IsYieldOverdue(Time now) const {
    return yield_start_ <= now - context_.settings.ack_timeout;
  }

 private:
  // Why the slice needs another buddy.
  enum class Reason : uint8_t { kNone, kImpaired, kBothUnusable, kLeaving, kFailed };

  std::optional<store::ReplicaId> FindPreferredBuddy(Time now);
  bool MayBeSaturated() const;
  // If either end may be saturated, acks that are late but still arrive are no failure.
  bool HasFailed(Time now, const OutgoingStream& stream) const;
  Reason AssessBuddy(Time now);
  BuddySelector::Requirement GetRequirement(Time now, Reason reason) const;
  bool MayRecordPartialBuddy(Time now, Reason reason) const;
  // Whether the learner might put both replicas into a failure domain that is cut off.
  bool MayLearnerShareIsolation(Time now) const;
  void DriveLearner(Time now, Reason reason, std::optional<store::ReplicaId> preferred_buddy);
  bool ShouldHandOff(Time now, std::optional<store::ReplicaId> failback_target) const;
  bool ShouldYieldToBuddy(Time now);
  bool IsCongested(store::ReplicaId peer) const;
  void DriveHandoff(Time now);
  void SubmitHandoff(Time now);
  void UpdateRecordedLeases(Time now);
  bool IsBuddyLinkUp() const;
  // These two return the time of the next call.
  Time ProveLivenessInStore(Time now);
  Time ReconfigureReplicas(Time now);

  Context& context_;
  RecordClient& records_;
  OwnerLog& log_;
  PeerHistory& history_;
  BuddySelector selector_;

  Eligibility own_eligibility_ = Eligibility::kFull;
  Eligibility buddy_eligibility_ = Eligibility::kFull;
  bool must_leave_ = false;
  bool has_buddy_rejected_snapshot_ = false;  // And has installed none since.
  Time impaired_since_ = kNever;
  Time unhealthy_since_ = kNever;  // While this worker's health is below the buddy's.
  // When the need for proofs of liveness began, or the last one was submitted; kNever without need.
  Time liveness_proof_time_ = kNever;
  uint64_t generation_before_proofs_ = 0;
  Time lease_update_time_ = kNever;  // While the record needs one.
  Time cut_off_since_ = kNever;
  Time yield_start_ = kNever;
  Time search_start_ = kNever;
  Time preparation_deadline_ = kNever;  // Of the handoff in progress.
  Time last_impaired_replacement_time_ = Time::min();
  bool has_submitted_handoff_ = false;
};

}  // namespace shardnat::replication
