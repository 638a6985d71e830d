#include "replication/owner_log.h"

#include <algorithm>

#include "base/check.h"
#include "replication/saved_replica.h"

namespace shardnat::replication {

namespace {

// The uncommitted entries up to which an idle log admits flows.
constexpr uint64_t kInitialAdmissionWindow = 128;
// These leave room in the window of a stream for the records of new flows.
constexpr size_t kMaxUncommittedDeferredBatchCount = 6;
// Until a store that has lost data is repaired, two replicas can disagree about an intent, and each
// hands the slice to the other. This bounds the rate of those handoffs.
constexpr Duration kMinOwnershipDuration = 100ms;

}  // namespace

OwnerLog::OwnerLog(Time now, Context& context, ReplicatedState& state,
                   const store::SliceRecord& record, const FormerReplicas& former_replicas,
                   const Promotion& promotion)
    : context_(context),
      state_(state),
      start_time_(now),
      inherited_lag_(promotion.inherited_lag),
      record_(record),
      former_replicas_(former_replicas) {
  // A follower accepts only a stream with a greater id than the last.
  stream_count_ = promotion.resumption_count << (32 - kResumptionBitCount);
  if (record.buddy) {
    buddy_ = OpenStream(now, *record.buddy, promotion.cause == OwnershipCause::kHandoff);
  }
  RefreshBuddyState(now);
}

LogIndex OwnerLog::Append(Bytes record) {
  SHARDNAT_CHECK(!record.empty() && record.size() <= kMaxRecordSize);
  state_.SaveRecord(record);
  has_urgent_entry_ |= !is_deferring_;
  return AppendEntry(record);
}

LogIndex OwnerLog::AppendBarrier() {
  has_urgent_entry_ |= !is_deferring_;
  return last_index_ > flushed_index_ ? last_index_ : AppendEntry({});
}

void OwnerLog::AppendDeferrable(absl::FunctionRef<void()> append) {
  const bool was_deferring = std::exchange(is_deferring_, true);
  append();
  is_deferring_ = was_deferring;
}

// The window adds what was committed recently. So it doubles with each round trip, and stays so
// short for a slow buddy that an admitted flow is committed before its first packet times out.
bool OwnerLog::CanAdmit() const {
  return HasBuddy() && GetUncommittedCount() <
                           kInitialAdmissionWindow +
                               (commit_index_ - std::min(commit_index_, older_commit_sample_));
}

bool OwnerLog::HasTableRoom(TenantId tenant) const {
  return context_.environment.GetTableRoom().Admits(tenant) &&
         (!buddy_ || buddy_->table_room().Admits(tenant));
}

void OwnerLog::SampleCommitIndex(Time now) {
  if (now < sample_time_ + context_.settings.ack_timeout / 2) return;
  sample_time_ = now;
  older_commit_sample_ =
      std::exchange(newer_commit_sample_, std::max(newer_commit_sample_, commit_index_));
}

LogIndex OwnerLog::AppendEntry(Bytes record) {
  ++last_index_;
  if (buddy_) buddy_->Append(last_index_, record);
  if (learner_) learner_->Append(last_index_, record);
  return last_index_;
}

void OwnerLog::HandleRecord(Time now, const store::SliceRecord& record) {
  if (record.generation != record_.generation) is_learner_proposed_ = false;
  const bool has_new_buddy = record.buddy != record_.buddy;
  if (has_new_buddy) {
    pending_replacement_.reset();
    if (record_.buddy) {
      state_.SetStaleLease(GetStaleLease());
      state_.HandleBuddyReplacement(now);
    }
    is_learner_proposed_ = false;
    if (learner_ && record.buddy == learner_->follower()) {
      buddy_ = std::move(learner_);
    } else {
      buddy_ = record.buddy ? OpenStream(now, *record.buddy) : nullptr;
    }
  }
  record_ = record;
  if (has_new_buddy) RefreshBuddyState(now);
}

void OwnerLog::HandleAck(Time now, store::ReplicaId sender, const Ack& ack) {
  OutgoingStream* stream = FindStream(sender);
  if (stream == nullptr) {
    // The first message dismisses a replaced buddy, the second an abandoned learner.
    SendMessage(context_, record_.id, sender.shard, RecordNotice{record_});
    SendMessage(context_, record_.id, sender.shard, Release{ack.stream});
  } else if (stream->id() == ack.stream) {
    stream->HandleAck(now, ack);
    if (!has_buddy_) RefreshBuddyState(now);
  }
}

void OwnerLog::HandleReject(store::ReplicaId sender, const Reject& reject) {
  OutgoingStream* stream = FindStream(sender);
  if (stream == nullptr) {
    SendMessage(context_, record_.id, sender.shard, RecordNotice{record_});
    SendMessage(context_, record_.id, sender.shard, Release{reject.stream});
  } else if (stream->id() == reject.stream) {
    stream->HandleReject();
  }
}

std::optional<Progress> OwnerLog::GetBuddyProgress() const {
  if (!buddy_) return std::nullopt;
  return record_.is_buddy_partial ? buddy_->GetEarlyProgress() : buddy_->GetProgress();
}

std::optional<Progress> OwnerLog::GetQuorumProgress() const {
  std::optional<Progress> progress = GetBuddyProgress();
  // Either replica must be able to write the record back to a store that has lost it.
  if (!progress || !IsRecordKnownTo(*buddy_)) return std::nullopt;
  // A proposed learner may be the recorded buddy already. It counts from the end of its snapshot,
  // because under load it would otherwise never catch up with the commit index. One that was
  // proposed as partial may have reached that end and taken over.
  if (learner_ && (learner_->GetProgress() || is_learner_proposed_)) {
    if (!learner_->GetEarlyProgress()) return std::nullopt;
    const Progress& learner_progress = *learner_->GetEarlyProgress();
    progress->index = std::min(progress->index, learner_progress.index);
    progress->time = std::min(progress->time, learner_progress.time);
  }
  return progress;
}

void OwnerLog::AdvanceConfirmationTime(Time store_confirmation_time) {
  std::optional<Progress> progress = GetQuorumProgress();
  // The learner cannot take over while that buddy acks.
  if (progress && is_learner_proposed_ && names_outgoing_buddy_) progress = buddy_->GetProgress();
  confirmation_time_ = std::max(
      {confirmation_time_, store_confirmation_time, progress ? progress->time : Time::min()});
}

bool OwnerLog::AdvanceCommitIndex() {
  const std::optional<Progress> progress = GetQuorumProgress();
  if (!progress || progress->index <= commit_index_) return false;
  commit_index_ = progress->index;
  return true;
}

Time OwnerLog::Flush(Time now, Grant grant) {
  if (record_.is_buddy_partial && buddy_) StartEarlyAcks(now, *buddy_);
  const bool has_new_entry = std::exchange(flushed_index_, last_index_) != last_index_;
  if (has_new_entry) last_append_time_ = now;
  const bool is_deferrable = !std::exchange(has_urgent_entry_, false) && has_new_entry;
  SampleCommitIndex(now);
  Time deadline = kNever;
  if (buddy_ && buddy_->IsBroken()) {
    // The delay limits the rate of snapshots to a buddy that rejects every one.
    deadline = buddy_->start_time() + context_.settings.ack_timeout;
    if (now >= deadline) buddy_ = OpenStream(now, buddy_->follower());
  }
  RefreshBuddyState(now);
  const bool is_snapshot_urgent = !has_buddy_ || record_.is_buddy_partial;
  for (OutgoingStream* stream : {buddy_.get(), learner_.get()}) {
    if (stream == nullptr) continue;
    deadline = std::min(deadline, stream->Flush(now, record_, last_index_,
                                                {.is_snapshot_urgent = is_snapshot_urgent,
                                                 .is_log_deferrable = is_deferrable}));
    const bool gets_lease = stream == buddy_.get() && !pending_replacement_;
    stream->AnnounceCommit(commit_index_, gets_lease ? grant : Grant());
  }
  return deadline;
}

void OwnerLog::StartLearner(Time now, store::ReplicaId replica) {
  SHARDNAT_CHECK(!learner_ && record_.buddy != replica);
  learner_ = OpenStream(now, replica);
  is_partial_learner_allowed_ = false;
}

void OwnerLog::SetPartialLearnerAllowed(Time now, bool is_allowed) {
  is_partial_learner_allowed_ = is_allowed;
  if (is_allowed) StartEarlyAcks(now, *learner_);
}

// The first index that the follower acks follows the repetitions, and commits the originals.
void OwnerLog::StartEarlyAcks(Time now, OutgoingStream& stream) {
  if (!stream.CanStartEarlyAcks()) return;
  state_.RepeatUncommittedSessions(now);
  stream.StartEarlyAcks(last_index_);
}

void OwnerLog::DropLearner() {
  SHARDNAT_CHECK(!is_learner_proposed_);
  SendMessage(context_, record_.id, learner_->follower().shard, Release{learner_->id()});
  learner_.reset();
  pending_replacement_.reset();
  state_.SetStaleLease(GetStaleLease());
}

bool OwnerLog::CanProposeLearner() const {
  if (!learner_ || (!learner_->GetProgress() && !is_partial_learner_allowed_)) return false;
  return WillLearnerHold(commit_index_) && IsRecordKnownTo(*learner_);
}

bool OwnerLog::WillLearnerHold(LogIndex index) const {
  const std::optional<Progress>& progress = learner_->GetEarlyProgress();
  return learner_->IsEarlySnapshotOpen() || (progress && progress->index >= index);
}

bool OwnerLog::PrepareReplacement(Time now) {
  if (!buddy_) return true;
  if (!pending_replacement_) {
    pending_replacement_ = PendingReplacement{now + GetRecordedLease()};
    state_.SetStaleLease(GetStaleLease());
    const LogIndex previous_index = last_index_;
    state_.HandleBuddyReplacement(now);
    if (last_index_ > previous_index) pending_replacement_->revocation_index = last_index_;
  }
  return WillLearnerHold(pending_replacement_->revocation_index);
}

std::optional<store::ReplicaId> OwnerLog::MarkLearnerProposed(Time now) {
  // The takeover of a failed buddy's successor must not wait for that buddy.
  if (!std::exchange(is_learner_proposed_, true)) {
    names_outgoing_buddy_ = GetProtection(now) == Protection::kProtected;
  }
  return names_outgoing_buddy_ ? record_.buddy : std::nullopt;
}

StaleLease OwnerLog::GetStaleLease() const {
  StaleLease lease = former_replicas_.GetStaleLease();
  if (!pending_replacement_) return lease;
  // The buddy still receives new sessions.
  const Time end_time = pending_replacement_->lease_end_time;
  lease.replacement_time = std::max(lease.replacement_time, end_time);
  lease.end_time = std::max(lease.end_time, end_time);
  return lease;
}

bool OwnerLog::CanHandOff(Time now) const {
  return GetProtection(now) == Protection::kProtected && GetQuorumProgress() &&
         !buddy_->IsUnusable() && now >= start_time_ + kMinOwnershipDuration;
}

bool OwnerLog::AppendDeferredRecords(Time now) {
  std::erase_if(deferred_batch_ends_, [&](LogIndex index) { return index <= commit_index_; });
  while (deferred_batch_ends_.size() < kMaxUncommittedDeferredBatchCount) {
    if (state_.AppendDeferredRecords(now)) return true;
    deferred_batch_ends_.push_back(last_index_);
  }
  return false;
}

void OwnerLog::Close() {
  is_closing_ = true;
  buddy_.reset();
  learner_.reset();
}

Protection OwnerLog::GetProtection(Time now) const {
  if (!buddy_) return Protection::kNoBuddy;
  const Protection protection = buddy_->GetProtection(now);
  return protection == Protection::kProtected && record_.is_buddy_partial
             ? Protection::kBuddySynchronizing
             : protection;
}

std::unique_ptr<OutgoingStream> OwnerLog::OpenStream(Time now, store::ReplicaId follower,
                                                     bool is_continuation) {
  return std::make_unique<OutgoingStream>(now, context_, state_, record_.id, follower,
                                          StreamId{record_.epoch, ++stream_count_},
                                          is_continuation);
}

OutgoingStream* OwnerLog::FindStream(store::ReplicaId follower) const {
  if (buddy_ && buddy_->follower() == follower) return buddy_.get();
  return learner_ && learner_->follower() == follower ? learner_.get() : nullptr;
}

void OwnerLog::RefreshBuddyState(Time now) {
  const auto is_acking = [&](const OutgoingStream& stream, bool has_progress) {
    const Protection protection = stream.GetProtection(now);
    return protection == Protection::kProtected ||
           (protection == Protection::kBuddySynchronizing && has_progress);
  };
  has_buddy_ = buddy_ && is_acking(*buddy_, GetBuddyProgress().has_value()) &&
               (!is_learner_proposed_ || is_acking(*learner_, /*has_progress=*/true));
  // Late commits arrive in a burst, which overstates the buddy's rate. See CanAdmit().
  if (!has_buddy_) older_commit_sample_ = newer_commit_sample_ = last_index_;
}

}  // namespace shardnat::replication
