#include "replication/failure_detector.h"

#include <algorithm>
#include <array>
#include <utility>

namespace shardnat::replication {
namespace {

// Once the owner is back, a swap that applies later than this is more likely the owner's handoff.
constexpr Duration kAttemptLifetime = 2s;
constexpr int kQueriesPerHeartbeat = 3;
// Links that fail together time out up to one heartbeat interval apart. After this many, witnesses
// have lost a dead owner too, and a running one has submitted its first rewrite of the record.
constexpr int kHeartbeatsBeforeTakeover = 2;
// A router's false alarm sends input to the buddy for fewer heartbeat intervals than this.
constexpr int kHeartbeatsOfRerouting = 3;

}  // namespace

Duration GetLivenessProofTimeout(uint64_t proof_count) {
  // The last one must leave an owner 0.8 s to notice a cut from a host, of the 3 s of P1.
  constexpr auto kTimeouts = std::to_array<Duration>({0ms, 150ms, 300ms, 600ms, 1200ms, 1800ms});
  return kTimeouts[std::min<uint64_t>(proof_count, kTimeouts.size() - 1)];
}

FailureDetector::FailureDetector(Context& context, RecordClient& records)
    : context_(context),
      records_(records),
      record_(records.record()),
      contact_generation_(record_.generation) {}

void FailureDetector::HandleOwnerMessage(Time now) {
  last_owner_message_time_ = now;
  contact_store_id_ = context_.environment.GetClusterState().store_id;
}

void FailureDetector::HandleWitnessReport(Time now, store::ReplicaId sender,
                                          const WitnessReport& report) {
  is_outgoing_buddy_dismissed_ |= sender == record_.outgoing_buddy &&
                                  report.generation + 1 == record_.generation &&
                                  report.knows_later_record;
  if (!suspicion_ || !suspicion_->witnesses) return;
  suspicion_->witnesses->HandleReport(now, sender.shard, report);
  const std::optional<store::SliceRecord>& fork = suspicion_->fork;
  // A replica under which that record may have committed anything refuses the swap.
  suspicion_->is_fork_abandoned |= fork && (sender == fork->owner || sender == fork->buddy) &&
                                   report.generation == record_.generation &&
                                   !report.knows_later_record;
}

void FailureDetector::HandleRecordNotice(const store::SliceRecord& record) {
  const WitnessQuery query{record_.generation, record_.owner};
  if (!IsVerifyingSwap() || !HasReplacedOwner(record, query)) return;
  suspicion_->fork = record;
  for (const store::ReplicaId replica : {record.owner, record.buddy.value_or(record.owner)}) {
    SendMessage(context_, record_.id, replica.shard, RecordNotice{record_});
    SendMessage(context_, record_.id, replica.shard, query);
  }
}

bool FailureDetector::VerifySwap(Time now) {
  if (record_ != records_.record()) HandleRecordChange(now);
  // The witnesses have answered just before that attempt.
  if (last_takeover_attempt_.generation == record_.generation &&
      now < last_takeover_attempt_.start_time + kAttemptLifetime) {
    return true;
  }
  const ShardId buddy = record_.buddy->shard;
  const bool is_link_up = context_.environment.GetPeerLink(record_.id, buddy).is_up;
  const bool is_confirmed = ConfirmRecord(now, is_link_up ? std::nullopt : std::optional(buddy));
  suspicion_->is_of_swap = true;
  return is_confirmed || suspicion_->is_fork_abandoned;
}

void FailureDetector::HandleFabricInput(Time now, bool is_copy, bool is_confirmed) {
  if (!suspicion_) return;
  if (!is_confirmed)
    suspicion_->stall_start = std::min(suspicion_->stall_start, suspicion_->duration);
  if (!HasRecentInput(now)) {
    // Sparse input comes from a router that does not reach an owner that still runs.
    const bool is_route_new = is_copy || last_input_time_ == Time::min();
    suspicion_->reroute_start = is_route_new ? std::optional(suspicion_->duration) : std::nullopt;
  }
  last_input_time_ = now;
}

bool FailureDetector::HasRecentInput(Time now) const {
  return now < last_input_time_ + kHeartbeatsBeforeTakeover * context_.heartbeat_interval;
}

Time FailureDetector::Poll(Time now, bool is_buddy, uint64_t offered_generation) {
  if (record_ != records_.record()) HandleRecordChange(now);
  if (is_buddy) {
    PollTakeover(now, offered_generation);
  } else if (!IsVerifyingSwap()) {
    PollReset(now);
  }
  return suspicion_ ? suspicion_->next_query_time : kNever;
}

void FailureDetector::HandleRecordChange(Time now) {
  const store::SliceRecord previous = std::exchange(record_, records_.record());
  // Any shard writes the same version back to a store that has lost it.
  if (record_.epoch == previous.epoch && record_.generation == previous.generation) return;
  suspicion_.reset();
  record_change_time_ = now;
  is_outgoing_buddy_dismissed_ = false;
  // A write that changes the replicas can apply after the owner's failure, and proves nothing.
  if (record_.epoch != previous.epoch || record_.buddy != previous.buddy ||
      record_.is_buddy_partial != previous.is_buddy_partial) {
    contact_generation_ = previous.generation + 1;
  }
}

bool FailureDetector::HasRestarted(store::ReplicaId replica) const {
  const store::ShardRegistration* registration =
      context_.environment.GetClusterState().registrations.Find(replica.shard);
  return registration != nullptr && registration->incarnation > replica.incarnation;
}

bool FailureDetector::AreBothReplicasLost() const {
  if (record_.removed) return false;
  if (!record_.buddy) return HasRestarted(record_.owner);
  // Only a partial buddy itself knows that its snapshot has not ended. Otherwise it takes over.
  if (record_.is_buddy_partial && record_.buddy == context_.self)
    return HasRestarted(record_.owner);
  // A removed shard may never start again. If it still runs, it cannot renew its lease after the
  // reset, because the other replica has restarted.
  const auto is_gone = [&](store::ReplicaId replica) {
    const store::ShardIntent* intent =
        context_.environment.GetClusterState().intents.Find(replica.shard);
    return HasRestarted(replica) ||
           (intent != nullptr && intent->membership == store::Membership::kRemoved);
  };
  return (HasRestarted(record_.owner) && is_gone(*record_.buddy)) ||
         (HasRestarted(*record_.buddy) && is_gone(record_.owner));
}

bool FailureDetector::ConfirmDismissal(Time now, uint64_t offered_generation) {
  const auto has_ended = [&](store::ReplicaId replica) {
    return HasRestarted(replica) ||
           context_.environment.GetPeerLink(record_.id, replica.shard).incarnation >
               replica.incarnation;
  };
  const std::optional<store::ReplicaId> outgoing = record_.outgoing_buddy;
  if (!outgoing || offered_generation >= record_.generation || is_outgoing_buddy_dismissed_ ||
      outgoing == context_.self || has_ended(record_.owner) || has_ended(*outgoing)) {
    return true;
  }
  if (now >= next_dismissal_time_) {
    next_dismissal_time_ = now + context_.heartbeat_interval / kQueriesPerHeartbeat;
    SendMessage(context_, record_.id, outgoing->shard, RecordNotice{record_});
    SendMessage(context_, record_.id, outgoing->shard,
                WitnessQuery{record_.generation - 1, record_.owner});
  }
  return false;
}

std::optional<WitnessSet::Summary> FailureDetector::QueryWitnesses(
    Time now, Duration query_delay, std::optional<ShardId> excluded_shard) {
  const Duration interval = context_.heartbeat_interval / kQueriesPerHeartbeat;
  const bool is_new = !suspicion_;
  if (is_new) suspicion_.emplace(Suspicion{now});
  Duration& duration = suspicion_->duration;
  std::optional<WitnessSet>& witnesses = suspicion_->witnesses;
  if (now >= suspicion_->next_query_time) {
    // A busy worker is late for each round, and a stall counts as no more than a heartbeat
    // interval.
    const Duration elapsed =
        now - std::exchange(suspicion_->next_query_time, now + interval) + interval;
    if (!is_new) duration += std::min(elapsed, context_.heartbeat_interval);
    if (!witnesses && duration >= query_delay) witnesses.emplace(context_, record_, excluded_shard);
    if (witnesses) witnesses->SendQueries();
  }
  const auto summary = witnesses ? std::optional(witnesses->Summarize(now)) : std::nullopt;
  if (!summary || summary->is_record_outdated) {
    // Both waits are for a later record, which no watch delivers to a shard cut from the store.
    records_.RequestRead();
    return std::nullopt;
  }
  if (summary->is_report_pending) return std::nullopt;
  return summary;
}

// If no witness of another failure domain answers, this worker may be the one that is cut off, or
// all shards may be stalled. Neither matters once the swap has applied.
Duration FailureDetector::GetQueryDuration(const WitnessSet::Summary& witnesses) const {
  const Duration duration = kHeartbeatsBeforeTakeover * context_.heartbeat_interval;
  return witnesses.MayBeIsolated() && !IsVerifyingSwap()
             ? std::max(duration, context_.settings.ack_timeout)
             : duration;
}

bool FailureDetector::ConfirmRecord(Time now, std::optional<ShardId> excluded_shard) {
  const auto witnesses = QueryWitnesses(now, /*query_delay=*/0s, excluded_shard);
  if (!witnesses) return false;
  return witnesses->report_count == witnesses->witness_count ||
         suspicion_->duration >= GetQueryDuration(*witnesses);
}

Duration FailureDetector::GetQueryDelay(Time now, bool is_link_up) const {
  if (is_link_up) return kMaxLivenessProofTimeout;
  const Duration timeout = GetLivenessProofTimeout(
      record_.generation - std::min(record_.generation, contact_generation_));
  if (!suspicion_) return timeout;
  if (suspicion_->stall_start < timeout) return suspicion_->stall_start;
  if (!suspicion_->reroute_start || !HasRecentInput(now)) return timeout;
  return std::min(
      timeout, *suspicion_->reroute_start + kHeartbeatsOfRerouting * context_.heartbeat_interval);
}

bool FailureDetector::ShouldReplaceSilentOwner(Time now, bool is_link_up) {
  const Duration query_delay = GetQueryDelay(now, is_link_up);
  const auto witnesses = QueryWitnesses(now, query_delay, record_.owner.shard);
  if (!witnesses) return false;
  const Duration duration = suspicion_->duration;
  // An owner that is heard but cannot write the record would stop at the end of its lease.
  if (witnesses->is_owner_heard && duration < kMaxLivenessProofTimeout) return false;
  if (context_.environment.GetHealth() == Health::kUnusable) {
    // This worker could neither serve the slice nor hand it to a third shard.
    if (witnesses->report_count == 0) return false;
    if (witnesses->MayBeIsolated() && duration < kMaxLivenessProofTimeout) return false;
  }
  // Without this delay, overloaded shards would take slices from each other forever.
  if (now < context_.last_deposition_time + context_.settings.hold_down &&
      duration < context_.settings.ack_timeout) {
    return false;
  }
  return duration >= query_delay + GetQueryDuration(*witnesses);
}

bool FailureDetector::CanTrustRecord(Time now) {
  if (!suspicion_->witnesses->Summarize(now).AreAllSilent()) return true;
  // The swap itself would apply to a backup before its answer revealed the restore.
  if (!records_.HasRecentAnswer(now)) {
    records_.RequestRead();
    return false;
  }
  return records_.store_id() == 0 || contact_store_id_ == 0 ||
         records_.store_id() == contact_store_id_;
}

void FailureDetector::PollTakeover(Time now, uint64_t offered_generation) {
  const PeerLink link = context_.environment.GetPeerLink(record_.id, record_.owner.shard);
  // Offers also arrive over a link that works in one direction only.
  if (link.is_up) contact_generation_ = std::max(contact_generation_, offered_generation);
  const bool has_restarted =
      link.incarnation > record_.owner.incarnation || HasRestarted(record_.owner);
  // A worker can run without acting as the owner, for example if a restored record names it.
  const bool is_acting =
      now < last_owner_message_time_ + context_.settings.GetConfirmationTimeout() / 2;
  if (contact_store_id_ == 0) contact_store_id_ = context_.environment.GetClusterState().store_id;
  if (link.is_up && is_acting && !has_restarted) {
    suspicion_.reset();
    last_input_time_ = Time::min();
    if (now >= last_takeover_attempt_.start_time + kAttemptLifetime) last_takeover_attempt_ = {};
    return;
  }
  const bool is_due = has_restarted ? ConfirmRecord(now, record_.owner.shard)
                                    : ShouldReplaceSilentOwner(now, link.is_up);
  if (!ConfirmDismissal(now, offered_generation) || !is_due || !records_.CanWrite(now)) return;
  // The owner's next incarnation counts as a witness.
  if (!(has_restarted && link.is_up) && !CanTrustRecord(now)) return;
  if (last_takeover_attempt_.generation != record_.generation + 1) {
    last_takeover_attempt_ = {record_.generation + 1, now,
                              has_restarted ? "has restarted" : "is silent"};
  }
  records_.SubmitSwap(now);
}

void FailureDetector::PollReset(Time now) {
  if (!AreBothReplicasLost()) return suspicion_.reset();
  // An old backup can name two lost replicas while two others serve the slice.
  const auto witnesses = QueryWitnesses(now, /*query_delay=*/0s, /*excluded_shard=*/std::nullopt);
  if (!ConfirmDismissal(now, /*offered_generation=*/0) || !witnesses || witnesses->AreAllSilent())
    return;
  if (suspicion_->duration >= context_.settings.reset_delay && records_.CanWrite(now)) {
    records_.SubmitReset(now);
  }
}

}  // namespace shardnat::replication
