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

}  // namespace

Duration GetLivenessProofTimeout(uint64_t proof_count) {
  constexpr auto kTimeouts = std::to_array<Duration>({0ms, 150ms, 300ms, 600ms, 1200ms});
  return proof_count < kTimeouts.size() ? kTimeouts[proof_count] : kMaxLivenessProofTimeout;
}

FailureDetector::FailureDetector(Context& context, RecordClient& records)
    : context_(context),
      records_(records),
      record_(records.record()),
      contact_generation_(record_.generation) {}

void FailureDetector::HandleWitnessReport(Time now, ShardId sender, const WitnessReport& report) {
  if (suspicion_ && suspicion_->witnesses) suspicion_->witnesses->HandleReport(now, sender, report);
}

Time FailureDetector::Poll(Time now, bool is_buddy, uint64_t offered_generation) {
  if (record_ != records_.record()) HandleRecordChange();
  if (is_buddy) {
    PollTakeover(now, offered_generation);
  } else {
    PollReset(now);
  }
  return suspicion_ ? suspicion_->next_query_time : kNever;
}

void FailureDetector::HandleRecordChange() {
  const store::SliceRecord previous = std::exchange(record_, records_.record());
  // Any shard writes the same version back to a store that has lost it.
  if (record_.epoch == previous.epoch && record_.generation == previous.generation) return;
  suspicion_.reset();
  // A write that changes the replicas can apply after the owner's failure, and proves nothing.
  if (record_.epoch != previous.epoch || record_.buddy != previous.buddy) {
    contact_generation_ = previous.generation + 1;
  }
}

bool FailureDetector::HasRestarted(store::ReplicaId replica) const {
  const store::ShardRegistration* registration =
      context_.environment.GetClusterState().registrations.Find(replica.shard);
  return registration != nullptr && registration->incarnation > replica.incarnation;
}

bool FailureDetector::AreBothReplicasLost() const {
  return !record_.removed && HasRestarted(record_.owner) &&
         (!record_.buddy || HasRestarted(*record_.buddy));
}

std::optional<WitnessSet::Summary> FailureDetector::QueryWitnesses(
    Time now, Duration query_delay, std::optional<ShardId> excluded_shard) {
  const Duration interval = context_.heartbeat_interval / kQueriesPerHeartbeat;
  const bool is_new = !suspicion_;
  if (is_new) suspicion_.emplace(Suspicion{now});
  auto& [next_query_time, duration, witnesses] = *suspicion_;
  if (now >= next_query_time) {
    next_query_time = now + interval;
    if (!is_new) duration += interval;
    if (!witnesses && duration >= query_delay) witnesses.emplace(context_, record_, excluded_shard);
    if (witnesses) witnesses->SendQueries();
  }
  if (!witnesses) return std::nullopt;
  const WitnessSet::Summary summary = witnesses->Summarize(now);
  if (summary.is_record_outdated || summary.is_report_pending) return std::nullopt;
  return summary;
}

// If no witness answers, this worker may be the one that is cut off, or all shards may be stalled.
// A takeover would not restore admission either, because the witnesses are the candidates for
// buddy.
Duration FailureDetector::GetQueryDuration(const WitnessSet::Summary& witnesses) const {
  const Duration duration = kHeartbeatsBeforeTakeover * context_.heartbeat_interval;
  return witnesses.AreAllSilent() ? std::max(duration, context_.settings.ack_timeout) : duration;
}

bool FailureDetector::ShouldReplaceRestartedOwner(Time now) {
  const auto witnesses = QueryWitnesses(now, /*query_delay=*/0s, record_.owner.shard);
  if (!witnesses) return false;
  return witnesses->report_count == witnesses->witness_count ||
         suspicion_->duration >= GetQueryDuration(*witnesses);
}

bool FailureDetector::ShouldReplaceSilentOwner(Time now, bool is_link_up) {
  const Duration query_delay =
      is_link_up ? kMaxLivenessProofTimeout
                 : GetLivenessProofTimeout(record_.generation -
                                           std::min(record_.generation, contact_generation_));
  const auto witnesses = QueryWitnesses(now, query_delay, record_.owner.shard);
  if (!witnesses) return false;
  const Duration duration = suspicion_->duration;
  // An owner that is heard but cannot write the record would stop at the end of its lease.
  if (witnesses->is_owner_heard && duration < kMaxLivenessProofTimeout) return false;
  // This worker could neither serve the slice nor hand it to a third shard.
  if (witnesses->report_count == 0 && context_.environment.GetHealth() == Health::kUnusable) {
    return false;
  }
  // Without this delay, overloaded shards would take slices from each other forever.
  if (now < context_.last_deposition_time + context_.settings.hold_down &&
      duration < context_.settings.ack_timeout) {
    return false;
  }
  return duration >= query_delay + GetQueryDuration(*witnesses);
}

void FailureDetector::PollTakeover(Time now, uint64_t offered_generation) {
  const PeerLink link = context_.environment.GetPeerLink(record_.id, record_.owner.shard);
  // Offers also arrive over a link that works in one direction only.
  if (link.is_up) contact_generation_ = std::max(contact_generation_, offered_generation);
  const bool has_restarted =
      link.incarnation > record_.owner.incarnation || HasRestarted(record_.owner);
  // A worker can run without acting as the owner, for example if a restored record names it.
  const bool is_acting = now < last_owner_message_time_ + context_.settings.lease / 2;
  if (link.is_up && is_acting && !has_restarted) {
    suspicion_.reset();
    if (now >= last_takeover_attempt_.start_time + kAttemptLifetime) last_takeover_attempt_ = {};
    return;
  }
  const bool is_due =
      has_restarted ? ShouldReplaceRestartedOwner(now) : ShouldReplaceSilentOwner(now, link.is_up);
  if (!is_due || !records_.CanWrite(now)) return;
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
  if (!witnesses || witnesses->AreAllSilent()) return;
  if (suspicion_->duration >= context_.settings.reset_delay && records_.CanWrite(now)) {
    records_.SubmitReset(now);
  }
}

}  // namespace shardnat::replication
