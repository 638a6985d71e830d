#pragma once

#include <optional>

#include "replication/failure_detector.h"
#include "replication/incoming_stream.h"
#include "replication/lease.h"
#include "replication/replica_status.h"
#include "replication/retransmission_timer.h"
#include "replication/role_change.h"
#include "replication/saved_replica.h"

namespace shardnat::replication {

// A replica's role while it does not own the slice: decides which stream to accept, how long to
// keep the table, and when to become the owner.
class Follower {
 public:
  Follower(Time now, Context& context, ReplicatedState& state, RecordClient& records,
           const FormerOwnership& ownership);

  // May only be the first call.
  void Resume(const Resumption& resumption);
  // Writes the last Offer to `saved`, and the id of the store at the last contact with the owner.
  void SaveOffer(SavedReplica& saved) const {
    saved.offered_stream = last_offered_stream_;
    saved.offered_record = last_offered_record_;
    saved.contact_store_id = detector_.contact_store_id();
  }

  // The caller has passed the records of these two messages to the RecordClient.
  void HandleOffer(Time now, store::ReplicaId sender, const Offer& offer);
  void HandleStepDown(store::ReplicaId sender, const StepDown& step_down);

  void HandleSegment(Time now, store::ReplicaId sender, const Segment& segment);
  void HandleCommitNotice(Time now, store::ReplicaId sender, const CommitNotice& notice);
  void HandleRelease(store::ReplicaId sender, const Release& release);
  void HandleWitnessReport(Time now, store::ReplicaId sender, const WitnessReport& report) {
    detector_.HandleWitnessReport(now, sender, report);
  }
  void HandleRecordNotice(const RecordNotice& notice) {
    detector_.HandleRecordNotice(notice.record);
  }

  void HandleFabricInput(Time now, bool is_copy) {
    // Two replicas that are cut from each other and reach different routers would swap forever.
    if (GetOfferedGeneration() != 0) detector_.HandleFabricInput(now, is_copy, IsConfirmed(now));
  }
  // Whether such input would cause a takeover, so that the replica needs a route even without a
  // lease.
  bool AwaitsFabricInput(Time now) const {
    return GetOfferedGeneration() != 0 && detector_.IsAwaitingLivenessProof(now);
  }

  // Acts on the newest record. If it returns a value, the caller must destroy the follower, which
  // ends its acks, and only then act as the owner.
  std::optional<Promotion> Reconcile(Time now);

  // Returns the time of the next call.
  Time Poll(Time now);
  Time FlushLog(Time now) { return stream_ ? stream_->Flush(now) : kNever; }

  // kBuddy also while the follower waits for the end of a handoff to it.
  Role GetRole() const;
  Time lease_end_time() const { return lease_end_time_; }
  Time confirmation_time() const { return confirmation_time_; }
  // See Route::is_confirmed.
  bool IsConfirmed(Time now) const {
    return now < lease_end_time_ &&
           now < std::max(confirmation_time_, start_time_) + context_.settings.confirmation_timeout;
  }
  // Of the latest record that the current owner has offered, or 0.
  uint64_t GetOfferedGeneration() const;
  // Leaves out the offers over a one-way link. This replica cannot relay over that, so the owner's
  // rewrites of the record must outrank its route.
  uint64_t GetRouteGeneration() const {
    return std::min(GetOfferedGeneration(), detector_.contact_generation());
  }

 private:
  bool MayBecomeRecorded() const;
  Time GetHandoffDeadline() const;
  void UpdateLease();
  void CloseStream();
  void DiscardTable();
  void Send(ShardId shard, const Message& message);
  std::optional<Promotion> FindPromotion(Time now);
  std::optional<Promotion> ResumeOwnership(Time now);
  Promotion StartEmpty();
  Promotion TakeOver(Time now, std::string_view cause, Time start_time);

  Context& context_;
  ReplicatedState& state_;
  RecordClient& records_;
  FailureDetector detector_;
  const Time start_time_;

  // Until the first stream of a later owner is accepted.
  TableOrigin origin_;
  const Epoch first_epoch_;
  bool has_table_;  // A partial one does not count.
  // While the table is that of the previous process, whose sessions had other ids.
  std::optional<SavedReplica> resumed_;
  Time lease_end_time_;
  Time confirmation_time_ = start_time_ - kMaxLease;
  const Time stale_lease_end_time_;  // Of its time as owner.
  // The live table has every record that its owner had appended at this time.
  Time synchronized_time_;

  std::optional<IncomingStream> stream_;
  StreamId last_offered_stream_;
  store::SliceRecord last_offered_record_;
  Time next_notice_time_ = Time::min();  // Of a later record with the same replicas.

  // Since when the record names this replica as the owner, by a swap that it did not submit.
  Time handoff_start_ = kNever;
  Duration round_trip_time_{};  // A lower bound, from the latest segment.
  std::optional<StepDown> step_down_;
  RetransmissionTimer notice_timer_;
};

}  // namespace shardnat::replication
