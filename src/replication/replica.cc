#include "replication/replica.h"

#include <algorithm>

namespace shardnat::replication {

bool NeedsReplica(const store::SliceRecord& record, ShardId shard) {
  return !record.removed &&
         (record.owner.shard == shard || (record.buddy && record.buddy->shard == shard));
}

Replica::Replica(Time now, Context& context, const store::SliceRecord& record,
                 ReplicatedState& state)
    : context_(context), state_(state), records_(context, record), history_(context.settings) {
  follower_.emplace(now, context_, state_, records_, FormerOwnership{});
  records_.SetWriteHandler([this] { Save(); });
}

void Replica::Resume(const Resumption& resumption) {
  records_.LearnFromOwner(resumption.saved.offered_record);
  follower_->Resume(resumption);
  saved_ = resumption.saved;
  state_.SaveReplica(AsBytes(EncodeSavedReplica(saved_)));
}

void Replica::Save() {
  SavedReplica next = saved_;
  next.record = GetRecord();
  if (follower_) follower_->SaveOffer(next);
  if (owner_) {
    next.owned_epoch = owner_->epoch();
    next.resumption_count = owner_->resumption_count();
    if (owner_->log().is_learner_proposed()) next.proposal_generation = owner_->log().generation();
  }
  if (std::exchange(saved_, next) != next) state_.SaveReplica(AsBytes(EncodeSavedReplica(next)));
}

bool Replica::HandlePeerMessage(Time now, store::ReplicaId sender, Bytes message) {
  const std::optional<Message> parsed = ParseMessage(message);
  if (!parsed) {
    context_.counters.Add(Counter::kInvalidMessage);
    return false;
  }
  std::visit([&](const auto& body) { this->Handle(now, sender, body); }, *parsed);
  return std::holds_alternative<Segment>(*parsed) || std::holds_alternative<Ack>(*parsed) ||
         std::holds_alternative<CommitNotice>(*parsed);
}

void Replica::Handle(Time now, store::ReplicaId sender, const Offer& offer) {
  records_.LearnFromOwner(offer.record);
  if (owner_ && std::min(offer.record.epoch, GetRecord().epoch) > owner_->epoch()) {
    owner_->AbortHandoff();
  }
  Reconcile(now);
  if (follower_) {
    follower_->HandleOffer(now, sender, offer);
    return Save();
  }
  SendMessage(context_, GetRecord().id, sender.shard, RecordNotice{GetRecord()});
}

void Replica::Handle(Time now, store::ReplicaId sender, const Segment& segment) {
  if (follower_) return follower_->HandleSegment(now, sender, segment);
  SendMessage(context_, GetRecord().id, sender.shard, RecordNotice{GetRecord()});
}

void Replica::Handle(Time now, store::ReplicaId sender, const Ack& ack) {
  if (owner_ && ack.stream.epoch == owner_->epoch()) return owner_->HandleAck(now, sender, ack);
  SendMessage(context_, GetRecord().id, sender.shard, RecordNotice{GetRecord()});
}

void Replica::Handle(Time /*now*/, store::ReplicaId sender, const Reject& reject) {
  if (owner_) owner_->HandleReject(sender, reject);
}

void Replica::Handle(Time /*now*/, store::ReplicaId sender, const Release& release) {
  if (follower_) follower_->HandleRelease(sender, release);
}

void Replica::Handle(Time now, store::ReplicaId sender, const RecordNotice& notice) {
  if (sender == notice.record.owner && !records_.IsRecorded() &&
      store::MayDescendFrom(GetRecord(), notice.record)) {
    SendMessage(context_, GetRecord().id, sender.shard, RecordNotice{GetRecord()});
  }
  records_.Learn(notice.record);
  if (follower_) follower_->HandleRecordNotice(notice);
  Reconcile(now);
}

void Replica::Handle(Time now, store::ReplicaId sender, const StepDown& step_down) {
  records_.Learn(step_down.record);
  if (follower_) follower_->HandleStepDown(sender, step_down);
  Reconcile(now);
}

void Replica::Handle(Time now, store::ReplicaId sender, const CommitNotice& notice) {
  if (follower_) follower_->HandleCommitNotice(now, sender, notice);
}

void Replica::Handle(Time now, store::ReplicaId sender, const LeaseQuery& query) {
  records_.Learn(query.record);
  Reconcile(now);
  if (owner_ || records_.IsRecorded() || now < GetTranslationEndTime()) return;
  SendMessage(context_, query.asking_slice, sender.shard,
              LeaseReturn{GetRecord().id, GetRecord().generation});
}

void Replica::Handle(Time now, store::ReplicaId sender, const LeaseReturn& lease_return) {
  if (owner_) owner_->HandleLeaseReturn(now, sender, lease_return);
}

void Replica::Handle(Time /*now*/, store::ReplicaId /*sender*/, const WitnessQuery& /*query*/) {
  context_.counters.Add(Counter::kInvalidMessage);
}

void Replica::Handle(Time now, store::ReplicaId sender, const WitnessReport& report) {
  if (follower_) follower_->HandleWitnessReport(now, sender, report);
}

bool Replica::HandleStoreResult(Time now, store::RequestId id,
                                const store::TransactionResult& result) {
  if (!records_.HandleResult(now, id, result)) return false;
  Reconcile(now);
  return true;
}

void Replica::HandleClusterChange(Time now) {
  records_.HandleClusterChange();
  Reconcile(now);
  if (owner_) owner_->HandleClusterChange();
}

void Replica::Reconcile(Time now) {
  Save();
  if (owner_) {
    const std::optional<FormerOwnership> ownership = owner_->Reconcile(now);
    if (!ownership) return;
    owner_.reset();
    follower_.emplace(now, context_, state_, records_, *ownership);
  }
  const std::optional<Promotion> promotion = follower_->Reconcile(now);
  if (!promotion) return;
  follower_.reset();
  if (promotion->cause == OwnershipCause::kTakeover && promotion->resumption_count == 0) {
    history_.RecordFailure(now, GetRecord().buddy->shard);
  }
  owner_.emplace(now, context_, state_, records_, history_, *promotion);
  Save();
}

Time Replica::Poll(Time now) {
  Reconcile(now);
  Time deadline = owner_ ? owner_->Poll(now) : follower_->Poll(now);
  deadline = std::min(deadline, records_.Poll(now));
  if (now < GetTranslationEndTime()) deadline = std::min(deadline, GetTranslationEndTime());
  idle_since_ = IsIdle() ? std::min(idle_since_, now) : kNever;
  if (idle_since_ != kNever && !CanBeDestroyed(now)) {
    deadline = std::min(deadline, idle_since_ + context_.settings.relay_period);
  }
  return std::max(deadline, now);
}

Time Replica::FlushLog(Time now) {
  return owner_ ? owner_->FlushLog(now) : follower_->FlushLog(now);
}

Disposition Replica::GetDisposition(Time now) const {
  if (owner_) return owner_->CanTranslate(now) ? Disposition::kTranslate : Disposition::kHold;
  const store::SliceRecord& record = GetRecord();
  if (record.removed || record.owner.shard == context_.self.shard) {
    return Disposition::kHold;
  }
  return Disposition::kRelay;
}

Time Replica::GetConfirmationTime() const {
  return owner_ ? owner_->log().GetConfirmationTime() : follower_->confirmation_time();
}

std::optional<Route> Replica::GetRoute(Time now) const {
  const bool has_lease = now < GetTranslationEndTime();
  const bool can_serve = has_lease || (follower_ && follower_->AwaitsFabricInput(now));
  if (!can_serve || !records_.IsRecorded()) return std::nullopt;
  const Epoch epoch = GetRecord().epoch;
  // The buddy can learn of a write before the owner, and must not outrank it meanwhile.
  if (follower_) {
    return Route{epoch, follower_->GetRouteGeneration(), /*is_owner=*/false,
                 follower_->IsConfirmed(now), GetRole() == Role::kPartialBuddy};
  }
  if (owner_->IsHandingOff()) return Route{epoch};
  // Without the store the roles cannot change, but the buddy can translate the established flows.
  if (owner_->IsYieldOverdue(now) && context_.environment.GetHealth() == Health::kUnusable) {
    return Route{epoch};
  }
  return Route{epoch, owner_->log().generation(), /*is_owner=*/true, owner_->IsConfirmed(now)};
}

Role Replica::GetRole() const { return owner_ ? Role::kOwner : follower_->GetRole(); }

const store::SliceRecord& Replica::GetRecord() const { return records_.record(); }

bool Replica::IsIdle() const {
  return GetRole() == Role::kNone && !NeedsReplica(GetRecord(), context_.self.shard);
}

bool Replica::CanBeDestroyed(Time now) const {
  return IsIdle() && idle_since_ <= now - context_.settings.relay_period;
}

// A stopping shard records its evacuation first. Of two replicas that stop together, the later one
// therefore sees both evacuations. No owner hands a slice to a shard that it knows to be
// evacuating.
bool Replica::MayHoldLastCopy() const {
  if (GetRole() != Role::kBuddy) return GetRole() == Role::kOwner;
  const store::ClusterState& state = context_.environment.GetClusterState();
  const store::ReplicaId owner = GetRecord().owner;
  const PeerLink link = context_.environment.GetPeerLink(GetRecord().id, owner.shard);
  const bool is_owner_acting =
      link.is_up && link.incarnation == owner.incarnation && follower_->GetOfferedGeneration() != 0;
  return !is_owner_acting || GetEligibility(state, owner.shard) <= Eligibility::kEvacuating ||
         GetEligibility(state, context_.self.shard) > Eligibility::kEvacuating;
}

bool Replica::IsUplinkMeasurementRequested() const {
  const store::SliceRecord& record = GetRecord();
  if (!record.buddy || (record.owner != context_.self && record.buddy != context_.self))
    return false;
  const ShardId peer = (record.owner == context_.self ? *record.buddy : record.owner).shard;
  const PeerLink link = context_.environment.GetPeerLink(record.id, peer);
  return link.is_up && link.uplink.HasFlag(UplinkReport::kRequestsMeasurementFlag);
}

ReplicaStatus Replica::GetStatus(Time now) const {
  ReplicaStatus status{.record = GetRecord(),
                       .role = GetRole(),
                       .may_translate = now < GetTranslationEndTime(),
                       .may_hold_last_copy = MayHoldLastCopy()};
  if (owner_) {
    const OwnerLog& log = owner_->log();
    status.protection = log.GetProtection(now);
    status.has_lease = owner_->HasLease(now);
    if (log.learner() != nullptr) status.learner = log.learner()->follower().shard;
    status.uncommitted_record_count = log.GetUncommittedCount();
    status.lease_holders = records_.former_replicas().ListHolders(now);
  }
  return status;
}

}  // namespace shardnat::replication
