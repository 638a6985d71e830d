#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "replication/former_replicas.h"
#include "replication/outgoing_stream.h"
#include "replication/role_change.h"

namespace shardnat::replication {

// The log of one epoch: sends it to the recorded buddy and to at most one learner, and decides what
// is committed.
class OwnerLog final : public Log {
 public:
  OwnerLog(Time now, Context& context, ReplicatedState& state, const store::SliceRecord& record,
           const FormerReplicas& former_replicas, const Promotion& promotion);

  LogIndex Append(Bytes record) override;
  LogIndex AppendBarrier() override;
  void AppendDeferrable(absl::FunctionRef<void()> append) override;
  LogIndex GetCommitIndex() const override { return commit_index_; }
  bool HasBuddy() const override { return has_buddy_ && !is_closing_; }
  bool HasPartialFollower() const override {
    return (buddy_ && buddy_->HasEarlyAcks()) || (learner_ && learner_->HasEarlyAcks());
  }
  bool HasTableRoom(TenantId tenant) const override;
  bool CanAdmit() const override;
  Time GetConfirmationTime() const override { return confirmation_time_; }
  Duration GetRoundTripTime() const override { return buddy_ ? buddy_->GetRoundTripTime() : 0s; }
  Duration GetInheritedLag() const override { return inherited_lag_; }

  // Takes the newest record of this epoch, after the FormerReplicas. Any change decides the outcome
  // of a proposal.
  void HandleRecord(Time now, const store::SliceRecord& record);
  void HandleAck(Time now, store::ReplicaId sender, const Ack& ack);
  void HandleReject(store::ReplicaId sender, const Reject& reject);

  // Raises the confirmation time to what the acks prove, or to `store_confirmation_time`.
  void AdvanceConfirmationTime(Time store_confirmation_time);
  // Raises the commit index to what the acks prove. Returns whether it rose.
  bool AdvanceCommitIndex();

  // Sends `grant` to the buddy. Returns the time of the next call.
  Time Flush(Time now, Grant grant);

  // There must be no learner, and `replica` must not be the buddy.
  void StartLearner(Time now, store::ReplicaId replica);
  // The learner must not have been proposed.
  void DropLearner();
  // Whether the learner may be proposed before the end of its snapshot, if it can be partial.
  void SetPartialLearnerAllowed(Time now, bool is_allowed);
  // Whether the learner holds everything that is committed, or its snapshot will deliver the rest
  // and that is allowed. It keeps its table until it knows the outcome.
  bool CanProposeLearner() const;
  // Requires CanProposeLearner(). Until the learner is dropped or recorded, treats the buddy as
  // replaced: its lease is not renewed, and no session that it may translate is deleted. Returns
  // whether the learner holds all those sessions, and so may take over.
  bool PrepareReplacement(Time now);
  // Must precede the submission of replace_buddy. The learner then stays until the record changes.
  // Returns the proposal's SliceRecord::outgoing_buddy, which is the same for each repetition.
  std::optional<store::ReplicaId> MarkLearnerProposed(Time now);

  // Whether the buddy is synchronized and could serve the slice, and this ownership is old enough
  // for a planned handoff.
  bool CanHandOff(Time now) const;
  // Appends the state's deferred records as fast as they are committed. Returns whether none
  // remains.
  bool AppendDeferredRecords(Time now);
  // Stops admission for a handoff.
  void StartClosing() { is_closing_ = true; }
  // Ends the streams and their snapshots. Only the methods of Log may be called afterwards.
  void Close();

  Protection GetProtection(Time now) const;
  uint64_t GetUncommittedCount() const { return last_index_ - commit_index_; }
  StaleLease GetStaleLease() const;
  // Of this owner and its buddy, at most.
  Duration GetRecordedLease() const {
    return record_.lease > 0s ? record_.lease : context_.settings.lease;
  }
  uint64_t generation() const { return record_.generation; }
  Time start_time() const { return start_time_; }
  Time last_append_time() const { return last_append_time_; }
  // Each may be null.
  const OutgoingStream* buddy() const { return buddy_.get(); }
  const OutgoingStream* learner() const { return learner_.get(); }
  bool is_learner_proposed() const { return is_learner_proposed_; }

 private:
  struct PendingReplacement {
    Time lease_end_time;            // Of the buddy.
    LogIndex revocation_index = 0;  // Of the last record that revokes a Delete, or 0.
  };

  LogIndex AppendEntry(Bytes record);
  bool IsRecordKnownTo(const OutgoingStream& stream) const {
    return stream.acked_generation() == record_.generation;
  }
  // What the acks of all replicas that the record names, or may come to name, prove together.
  std::optional<Progress> GetQuorumProgress() const;
  // Of the buddy's acks that count, which are early ones too while it is recorded as partial.
  std::optional<Progress> GetBuddyProgress() const;
  // Whether the learner cannot have a whole table without the log up to `index`.
  bool WillLearnerHold(LogIndex index) const;
  void StartEarlyAcks(Time now, OutgoingStream& stream);
  std::unique_ptr<OutgoingStream> OpenStream(Time now, store::ReplicaId follower,
                                             bool is_continuation = false);
  OutgoingStream* FindStream(store::ReplicaId follower) const;
  void RefreshBuddyState(Time now);
  void SampleCommitIndex(Time now);

  Context& context_;
  ReplicatedState& state_;
  const Time start_time_;
  const Duration inherited_lag_;
  store::SliceRecord record_;
  const FormerReplicas& former_replicas_;
  std::optional<PendingReplacement> pending_replacement_;

  std::unique_ptr<OutgoingStream> buddy_;
  std::unique_ptr<OutgoingStream> learner_;
  uint32_t stream_count_ = 0;
  LogIndex last_index_ = 0;
  LogIndex flushed_index_ = 0;     // No later entry has been sent.
  bool is_deferring_ = false;      // Within AppendDeferrable().
  bool has_urgent_entry_ = false;  // Since the last Flush().
  LogIndex commit_index_ = 0;
  std::vector<LogIndex> deferred_batch_ends_;
  Time confirmation_time_ = Time::min();
  Time last_append_time_ = Time::min();
  // Two samples of the commit index, which show how fast the followers ack.
  LogIndex older_commit_sample_ = 0;
  LogIndex newer_commit_sample_ = 0;
  Time sample_time_ = Time::min();
  bool is_partial_learner_allowed_ = false;
  bool is_learner_proposed_ = false;
  bool names_outgoing_buddy_ = false;  // Of that proposal.
  bool has_buddy_ = false;
  bool is_closing_ = false;
};

}  // namespace shardnat::replication
