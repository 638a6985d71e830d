#include "replication/owner.h"

#include <algorithm>

#include "replication/events.h"
#include "replication/lease.h"
#include "replication/saved_replica.h"

namespace shardnat::replication {
namespace {

// Without acks, the owner reads the store after 1/4 of the confirmation timeout.
constexpr int kLeaseRenewalDivisor = 4;
// No packet waits longer for a record. See Log::GetConfirmationTime().
constexpr Duration kRecentRecordAge = 1s;

}  // namespace

Owner::Owner(Time now, Context& context, ReplicatedState& state, RecordClient& records,
             PeerHistory& history, const Promotion& promotion)
    : context_(context),
      state_(state),
      records_(records),
      epoch_(records.record().epoch),
      resumption_count_(promotion.resumption_count),
      inherited_lease_end_time_(promotion.lease_end_time),
      log_(now, context, state, records.record(), records.former_replicas(), promotion),
      reconfigurer_(context, records, log_, history) {
  FormerReplicas& former_replicas = records.former_replicas();
  former_replicas.HandleRecord(now, records.record());
  former_replicas.HandlePromotion(promotion.stale_lease_end_time);
  former_replicas.RecordReturn(now);  // The previous owner may have got one just now.
  log_.AdvanceConfirmationTime(records.confirmation_time());
  state_.StartOwning(now, epoch_ << kResumptionBitCount | promotion.resumption_count,
                     promotion.cause, log_);
  state_.SetStaleLease(log_.GetStaleLease());
}

void Owner::HandleAck(Time now, store::ReplicaId sender, const Ack& ack) {
  log_.HandleAck(now, sender, ack);
  ApplyProgress(now);
}

void Owner::HandleReject(store::ReplicaId sender, const Reject& reject) {
  log_.HandleReject(sender, reject);
}

void Owner::HandleLeaseReturn(Time now, store::ReplicaId sender, const LeaseReturn& lease_return) {
  records_.former_replicas().HandleLeaseReturn(now, sender, lease_return);
  state_.SetStaleLease(log_.GetStaleLease());
}

void Owner::ApplyProgress(Time now) {
  // A deposed owner that is the buddy has used its old table until now.
  if (log_.HasBuddy() && !std::exchange(had_buddy_, true)) {
    records_.former_replicas().RecordReturn(now);
    state_.SetStaleLease(log_.GetStaleLease());
  }
  log_.AdvanceConfirmationTime(IsCurrent(records_.record()) ? records_.confirmation_time()
                                                            : Time::min());
  // A commit releases packets, and an ack may have spent longer than the lease in a socket queue.
  if (HasLease(now) && log_.AdvanceCommitIndex()) state_.HandleCommit(now, log_.GetCommitIndex());
}

std::optional<FormerOwnership> Owner::Reconcile(Time now) {
  const store::SliceRecord& record = records_.record();
  if (IsCurrent(record)) {
    if (record.buddy && (log_.buddy() == nullptr || log_.buddy()->follower() != record.buddy)) {
      reconfigurer_.HandleNewBuddy(now);
    }
    records_.former_replicas().HandleRecord(now, record);
    log_.HandleRecord(now, record);
    ApplyProgress(now);
    return std::nullopt;
  }
  if (!IsOwnHandoff(record)) return Stop(now, TableOrigin::kDeposed);

  // The buddy acks this epoch until it gets the StepDown, as if neither knew of the swap yet.
  log_.StartClosing();
  // A learner has closed its stream at the swap, so no commit that waited for it would come.
  if (log_.learner() != nullptr && !log_.is_learner_proposed()) log_.DropLearner();
  // The state can do without the remaining ones, whereas an aborted handoff costs a snapshot.
  deferral_deadline_ = std::min(deferral_deadline_, now + context_.settings.handoff_timeout / 2);
  if (now < deferral_deadline_) log_.AppendDeferredRecords(now);
  const OutgoingStream* buddy = log_.buddy();
  const Duration round_trip_time = buddy != nullptr && buddy->GetProgress()
                                       ? buddy->last_ack_time() - buddy->GetProgress()->time
                                       : 0s;
  handoff_deadline_ =
      std::min(handoff_deadline_, now + GetHandoffTimeout(context_.settings, round_trip_time));
  if (log_.GetUncommittedCount() == 0) return Stop(now, TableOrigin::kHandedOff);
  if (now >= handoff_deadline_ || log_.GetProtection(now) != Protection::kProtected) {
    return Stop(now, TableOrigin::kAbortedHandoff);
  }
  return std::nullopt;
}

bool Owner::IsCurrent(const store::SliceRecord& record) const {
  return record.epoch == epoch_ && record.owner == context_.self && !record.removed;
}

bool Owner::IsOwnHandoff(const store::SliceRecord& record) const {
  return reconfigurer_.has_submitted_handoff() && record.epoch == epoch_ + 1 &&
         record.buddy == context_.self && !record.removed;
}

FormerOwnership Owner::Stop(Time now, TableOrigin origin) {
  const store::SliceRecord& record = records_.record();
  if (origin != TableOrigin::kHandedOff && !record.removed) {
    ReportEvent(context_, Counter::kDeposition, Event::Severity::kWarning, record,
                fmt::format("{} has taken over, with {} log entries uncommitted here",
                            ToString(record.owner.shard), log_.GetUncommittedCount()));
  }
  if (origin == TableOrigin::kDeposed && !record.removed) context_.last_deposition_time = now;
  const FormerOwnership ownership{origin, GetTranslationEndTime(), log_.GetStaleLease().end_time};
  log_.Close();
  state_.StopOwning(now);
  return ownership;
}

Time Owner::Poll(Time now) {
  Time deadline = handoff_deadline_;
  if (!IsHandingOff()) {
    deadline = records_.former_replicas().Poll(now, records_.record());
    state_.SetStaleLease(log_.GetStaleLease());
    deadline = std::min({deadline, reconfigurer_.Poll(now), MaintainLease(now)});
  }
  return std::min(deadline, FlushLog(now));
}

Time Owner::GetLeaseEndTime() const {
  return log_.GetConfirmationTime() + SubtractClockDrift(GetLease());
}

// The buddy measures it from an earlier time, but possibly on a slower clock.
Grant Owner::GetGrant(Time now) const {
  if (!HasLease(now)) return {};
  const Duration remaining = GetLeaseEndTime() - now;
  return {SubtractClockDrift(remaining), now - log_.GetConfirmationTime()};
}

Duration Owner::GetRenewalInterval(Time now) const {
  const Settings& settings = context_.settings;
  const Duration interval = settings.GetConfirmationTimeout() / kLeaseRenewalDivisor;
  const bool is_record_waiting = !log_.HasBuddy() && log_.GetUncommittedCount() > 0 &&
                                 now < log_.last_append_time() + kRecentRecordAge;
  return is_record_waiting ? std::min(interval, settings.store_retry_interval) : interval;
}

Time Owner::MaintainLease(Time now) {
  if (std::exchange(had_lease_, HasLease(now)) && !had_lease_) {
    ReportEvent(context_, Counter::kLeaseExpiry, Event::Severity::kError, records_.record(),
                fmt::format("translation has stopped: neither the buddy nor the store has "
                            "confirmed the epoch for {}",
                            FormatDuration(GetLease())));
  }
  const Time lease_start = log_.GetConfirmationTime();
  const Time renewal_time = lease_start + GetRenewalInterval(now);
  if (now >= renewal_time) records_.RequestRead();
  for (const Time time : {renewal_time, GetLeaseEndTime()}) {
    if (time > now) return time;
  }
  return kNever;
}

}  // namespace shardnat::replication
