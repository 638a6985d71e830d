#include "replication/follower.h"

#include <algorithm>

#include "replication/events.h"
#include "replication/lease.h"

namespace shardnat::replication {
namespace {

// The next owner waits longer than the previous one, which learns of the swap at another time.
constexpr int kHandoffWaitFactor = 2;

}  // namespace

Follower::Follower(Time now, Context& context, ReplicatedState& state, RecordClient& records,
                   const FormerOwnership& ownership)
    : context_(context),
      state_(state),
      records_(records),
      detector_(context, records),
      start_time_(now),
      origin_(ownership.origin),
      first_epoch_(records.record().epoch),
      has_table_(origin_ != TableOrigin::kNone),
      lease_end_time_(ownership.lease_end_time),
      stale_lease_end_time_(ownership.stale_lease_end_time),
      // The next owner appends nothing before it has the StepDown.
      synchronized_time_(origin_ == TableOrigin::kHandedOff ? now : Time::min()),
      notice_timer_(context.settings) {}

void Follower::Resume(const Resumption& resumption) {
  const SavedReplica& saved = resumption.saved;
  last_offered_stream_ = saved.offered_stream;
  last_offered_record_ = saved.offered_record;
  if (!resumption.has_table) return;
  resumed_ = saved;
  detector_.set_contact_store_id(saved.contact_store_id);
  has_table_ = true;
  // This process may record its own setting as the slice's longest lease.
  lease_end_time_ = std::min(resumption.lease_end_time,
                             start_time_ + SubtractClockDrift(context_.settings.lease));
}

void Follower::HandleOffer(Time now, store::ReplicaId sender, const Offer& offer) {
  const store::SliceRecord& record = records_.record();
  if (records_.Supersedes(offer.record)) return Send(sender.shard, RecordNotice{record});
  if (sender != record.owner || offer.stream.epoch != record.epoch ||
      offer.stream < last_offered_stream_ ||
      offer.follower_incarnation != context_.self.incarnation) {
    return;
  }
  detector_.HandleOwnerMessage(now);
  last_offered_record_ = offer.record;
  records_.former_replicas().HandleRecord(now, offer.record);
  if (offer.stream > last_offered_stream_) {
    last_offered_stream_ = offer.stream;
    CloseStream();
    const bool can_continue = origin_ == TableOrigin::kHandedOff && record.epoch == first_epoch_;
    if (can_continue || !offer.is_continuation) {
      stream_.emplace(now, context_, state_, offer, /*can_be_partial=*/!has_table_);
    }
    origin_ = TableOrigin::kNone;
  }
  if (!stream_) return Send(sender.shard, Reject{offer.stream});
  stream_->HandleOffer(offer);
}

void Follower::HandleStepDown(store::ReplicaId sender, const StepDown& step_down) {
  const store::SliceRecord& record = records_.record();
  if (step_down.record.epoch == record.epoch && sender == record.buddy) {
    step_down_ = step_down;
  }
}

void Follower::HandleSegment(Time now, store::ReplicaId sender, const Segment& segment) {
  const store::SliceRecord& record = records_.record();
  if (!stream_ || stream_->id() != segment.stream || stream_->owner() != sender) {
    if (segment.stream.epoch < record.epoch) return Send(sender.shard, RecordNotice{record});
    // An owner that has missed its buddy's replacement would undo it on a restored store.
    if (!records_.IsRecorded()) Send(sender.shard, RecordNotice{record});
    if (segment.stream == last_offered_stream_) Send(sender.shard, Reject{segment.stream});
    return;
  }
  detector_.HandleOwnerMessage(now);
  // An owner that has not heard of its own write could make another one on a restored store.
  const bool is_notice_due = IsNewer(record, last_offered_record_) && now >= next_notice_time_;
  if (records_.IsRecorded() && (record.buddy != last_offered_record_.buddy || is_notice_due)) {
    next_notice_time_ = now + context_.settings.keepalive_interval;
    Send(sender.shard, RecordNotice{record});
  }
  if (!stream_->IsInstalled()) records_.former_replicas().HandleSnapshot(now);
  // The echoed ack may have preceded the segment by an idle log's interval.
  if (segment.echoed_time > now - 1min && segment.echoed_time <= now) {
    round_trip_time_ = now - segment.echoed_time - context_.settings.keepalive_interval;
  }
  const absl::Status status = stream_->HandleSegment(now, segment);
  UpdateLease();
  if (stream_->IsInstalled()) {
    resumed_.reset();
    has_table_ = true;
    synchronized_time_ = std::max(synchronized_time_, stream_->synchronized_time());
  }
  if (!status.ok()) {
    ReportEvent(
        context_, Counter::kInvalidMessage, Event::Severity::kError, record,
        fmt::format("cannot apply the log of {}: {}", ToString(sender.shard), status.ToString()));
    CloseStream();
    Send(sender.shard, Reject{segment.stream});
  }
}

void Follower::HandleCommitNotice(Time now, store::ReplicaId sender, const CommitNotice& notice) {
  if (!stream_ || stream_->id() != notice.stream || stream_->owner() != sender) return;
  detector_.HandleOwnerMessage(now);
  stream_->HandleCommitNotice(now, notice);
  UpdateLease();
}

void Follower::UpdateLease() {
  lease_end_time_ = stream_->GetLeaseEndTime(lease_end_time_);
  confirmation_time_ = std::max(confirmation_time_, stream_->confirmation_time());
}

void Follower::HandleRelease(store::ReplicaId sender, const Release& release) {
  if (release.stream != last_offered_stream_ || sender != last_offered_record_.owner) return;
  if (!records_.IsRecorded()) DiscardTable();
}

// The owner proposes a learner only on the condition that the store has the record last offered.
// After a write that changes no replica, it offers that record or releases the stream.
bool Follower::MayBecomeRecorded() const {
  const store::SliceRecord& record = records_.record();
  return !IsNewer(record, last_offered_record_) ||
         (stream_ && !record.removed && record.buddy == last_offered_record_.buddy);
}

// A partial table ends with its stream, because the acks of the next one commit Deletes at once.
void Follower::CloseStream() {
  stream_.reset();
  if (!has_table_) lease_end_time_ = Time::min();
}

void Follower::DiscardTable() {
  CloseStream();
  lease_end_time_ = Time::min();
  if (has_table_) {
    state_.Clear();
    const store::SliceRecord& record = records_.record();
    if (!records_.IsRecorded()) {
      Send(record.owner.shard, RecordNotice{record});
      Send(record.owner.shard, LeaseReturn{record.id, record.generation});
    }
  }
  resumed_.reset();
  has_table_ = false;
  origin_ = TableOrigin::kNone;
  synchronized_time_ = Time::min();
}

std::optional<Promotion> Follower::Reconcile(Time now) {
  const store::SliceRecord& record = records_.record();
  if (record.epoch != first_epoch_) origin_ = TableOrigin::kNone;
  if (record.owner == context_.self && !record.removed) return FindPromotion(now);
  handoff_start_ = kNever;
  if (stream_ && stream_->id().epoch != record.epoch) CloseStream();
  if (!records_.IsRecorded() && !MayBecomeRecorded()) DiscardTable();
  return std::nullopt;
}

std::optional<Promotion> Follower::FindPromotion(Time now) {
  const store::SliceRecord& record = records_.record();
  if (resumed_ && resumed_->owned_epoch == record.epoch) return ResumeOwnership(now);
  // With a buddy, this replica has already owned the slice, and has discarded that table.
  if (record.epoch == record.initial_epoch && !record.buddy) return StartEmpty();
  if (!has_table_ || !record.buddy) return std::nullopt;

  handoff_start_ = std::min(handoff_start_, now);
  const bool has_stepped_down = step_down_ && step_down_->record.epoch == record.epoch;
  if (has_stepped_down && step_down_->is_log_complete && !resumed_) {
    ReportEvent(context_, Counter::kHandoff, Event::Severity::kInfo, record,
                fmt::format("{} has handed the slice over", ToString(record.buddy->shard)));
    return Promotion{
        .cause = OwnershipCause::kHandoff,
        .stale_lease_end_time = now + std::clamp(step_down_->stale_lease, Duration(), kMaxLease),
        .lease_end_time = lease_end_time_};
  }
  const FailureDetector::Attempt& attempt = detector_.last_takeover_attempt();
  const bool is_own_swap = attempt.generation == record.generation;
  const bool is_due = is_own_swap || detector_.IsVerifyingSwap() || now >= GetHandoffDeadline() ||
                      !context_.environment.GetPeerLink(record.id, record.buddy->shard).is_up;
  if (!has_stepped_down && !(is_due && detector_.VerifySwap(now))) return std::nullopt;
  return is_own_swap ? TakeOver(now, attempt.cause, attempt.start_time)
                     : TakeOver(now, "did not finish its handoff", handoff_start_);
}

// The buddy may hold any part of the previous process's uncommitted records, as after a takeover.
std::optional<Promotion> Follower::ResumeOwnership(Time now) {
  const store::SliceRecord& record = records_.record();
  // The proposed learner may become the buddy, and this process cannot wait for its acks.
  if (resumed_->proposal_generation == record.generation) {
    // A buddy that the proposal has replaced answers with that record, which the store may lose.
    if (record.buddy && notice_timer_.ConsumeExpiry(now))
      Send(record.buddy->shard, RecordNotice{record});
    if (records_.CanWrite(now)) records_.SubmitForcedWrite(now);
    return std::nullopt;
  }
  if (resumed_->resumption_count == kMaxResumptionCount && record.HasWholeBuddy())
    return std::nullopt;
  ReportEvent(context_, Counter::kResumption, Event::Severity::kInfo, record,
              "continues as the owner, with the table of the previous process");
  return Promotion{
      .cause = OwnershipCause::kTakeover,
      .inherited_lag = Duration::max(),
      .lease_end_time = lease_end_time_,
      .resumption_count = std::min(resumed_->resumption_count + 1, kMaxResumptionCount)};
}

Promotion Follower::StartEmpty() {
  const store::SliceRecord& record = records_.record();
  DiscardTable();
  if (record.epoch == 1 || record.has_unused_addresses) return {OwnershipCause::kCreation};
  if (record.reset_count > 0) {
    ReportEvent(context_, Counter::kReset, Event::Severity::kError, record,
                "both replicas were lost; the slice restarts with no sessions, and admits no flow "
                "until its lost flows have timed out");
  }
  return {OwnershipCause::kReset};
}

Promotion Follower::TakeOver(Time now, std::string_view cause, Time start_time) {
  const store::SliceRecord& record = records_.record();
  ReportEvent(context_, Counter::kTakeover, Event::Severity::kWarning, record,
              fmt::format("{} {}; the swap took {:.1f} ms", ToString(record.buddy->shard), cause,
                          ToMilliseconds(now - start_time)));
  return {.cause = OwnershipCause::kTakeover,
          .inherited_lag =
              synchronized_time_ == Time::min() ? Duration::max() : now - synchronized_time_,
          .lease_end_time = lease_end_time_};
}

Time Follower::Poll(Time now) {
  const store::SliceRecord& record = records_.record();
  Time deadline =
      detector_.Poll(now, has_table_ && record.buddy == context_.self, GetOfferedGeneration());
  deadline = std::min(deadline, FlushLog(now));

  // The two replicas of a swap tell each other, because either may be cut off from the store.
  if (handoff_start_ != kNever) {
    if (notice_timer_.ConsumeExpiry(now)) Send(record.buddy->shard, RecordNotice{record});
    deadline = std::min(deadline, notice_timer_.deadline());
    if (detector_.IsVerifyingSwap()) return deadline;
    return std::min(deadline, GetHandoffDeadline());
  }
  // A learner's acks have ended with its process, and only they would get it a Release.
  if (resumed_ && !stream_ && !records_.IsRecorded()) {
    if (notice_timer_.ConsumeExpiry(now)) Send(record.owner.shard, Reject{last_offered_stream_});
    return std::min(deadline, notice_timer_.deadline());
  }
  if (origin_ != TableOrigin::kNone) {
    if (notice_timer_.ConsumeExpiry(now)) {
      Send(record.owner.shard, StepDown{origin_ == TableOrigin::kHandedOff,
                                        std::max(stale_lease_end_time_, now) - now, record});
    }
    return std::min(deadline, notice_timer_.deadline());
  }
  return deadline;
}

Time Follower::GetHandoffDeadline() const {
  return handoff_start_ +
         kHandoffWaitFactor * GetHandoffTimeout(context_.settings, round_trip_time_);
}

uint64_t Follower::GetOfferedGeneration() const {
  return last_offered_record_.epoch == records_.record().epoch ? last_offered_record_.generation
                                                               : 0;
}

Role Follower::GetRole() const {
  if (has_table_ && records_.IsRecorded()) return Role::kBuddy;
  if (stream_ && stream_->IsPartial() && records_.IsRecorded()) return Role::kPartialBuddy;
  return has_table_ || stream_ ? Role::kLearner : Role::kNone;
}

void Follower::Send(ShardId shard, const Message& message) {
  SendMessage(context_, records_.record().id, shard, message);
}

}  // namespace shardnat::replication
