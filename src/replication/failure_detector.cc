#include "replication/failure_detector.h"

#include <algorithm>

namespace shardnat::replication {
namespace {

// Once the owner is back, a swap that applies later than this is more likely the owner's handoff.
constexpr Duration kAttemptLifetime = 2s;

}  // namespace

FailureDetector::FailureDetector(Time now, Context& context, RecordClient& records)
    : context_(context),
      records_(records),
      epoch_(records.record().epoch),
      epoch_start_(now),
      generation_(records.record().generation),
      generation_start_(now) {}

Time FailureDetector::Poll(Time now, bool is_buddy, bool has_stream) {
  if (epoch_ != records_.record().epoch) {
    epoch_ = records_.record().epoch;
    epoch_start_ = now;
    owner_lost_since_ = kNever;
    unserved_since_ = kNever;
    has_contact_ = false;
  }
  if (generation_ != records_.record().generation) {
    generation_ = records_.record().generation;
    generation_start_ = now;
  }
  return is_buddy ? PollTakeover(now, has_stream) : PollReset(now);
}

bool FailureDetector::HasRestarted(store::ReplicaId replica) const {
  const store::ShardRegistration* registration =
      context_.environment.GetClusterState().registrations.Find(replica.shard);
  return registration != nullptr && registration->incarnation > replica.incarnation;
}

bool FailureDetector::AreBothReplicasLost() const {
  const store::SliceRecord& record = records_.record();
  return !record.removed && HasRestarted(record.owner) &&
         (!record.buddy || HasRestarted(*record.buddy));
}

Time FailureDetector::PollTakeover(Time now, bool has_stream) {
  const store::SliceRecord& record = records_.record();
  const PeerLink link = context_.environment.GetPeerLink(record.id, record.owner.shard);
  const RouteReport routes = context_.environment.GetRouteReport(record.id, record.epoch);
  const bool has_restarted =
      link.incarnation > record.owner.incarnation || HasRestarted(record.owner);
  has_contact_ |= has_stream && link.is_up;
  if (!has_restarted) {
    owner_lost_since_ = routes.is_owner_lost ? std::min(owner_lost_since_, now) : kNever;
    if (!routes.is_owner_lost) {
      if (now >= last_takeover_attempt_.start_time + kAttemptLifetime) last_takeover_attempt_ = {};
      return kNever;
    }
    Time takeover_time = GetTakeoverTime(link.is_up);
    // The other routers may tell the owner the same of this replica. So a second witness must have
    // lost the owner too: this replica, or the store if the two have never been in contact.
    if (!routes.is_owner_lost_by_majority) {
      if (has_contact_ && link.is_up) return kNever;
      if (!has_contact_) {
        takeover_time = std::max(takeover_time, generation_start_ + kLivenessProofTimeout);
      }
    }
    if (now < takeover_time) return takeover_time;
  }
  if (!records_.CanWrite(now)) return kNever;
  if (last_takeover_attempt_.generation != record.generation + 1) {
    last_takeover_attempt_ = {record.generation + 1, now,
                              has_restarted ? "has restarted" : "was lost by the routers"};
  }
  records_.SubmitSwap(now);
  return kNever;
}

Time FailureDetector::GetTakeoverTime(bool is_owner_reachable) const {
  const Settings& settings = context_.settings;
  // A worker that has just failed itself would be no better an owner, and its reports may date from
  // before that failure. Without the delay, overloaded shards take slices from each other forever.
  if (owner_lost_since_ < context_.last_deposition_time + settings.hold_down) {
    // An owner that is silent towards its buddy too is less likely to be merely overloaded.
    return owner_lost_since_ + settings.announcement_grace / (is_owner_reachable ? 1 : 2);
  }
  return is_owner_reachable ? epoch_start_ + settings.announcement_grace : owner_lost_since_;
}

Time FailureDetector::PollReset(Time now) {
  const store::SliceRecord& record = records_.record();
  const RouteReport routes = context_.environment.GetRouteReport(record.id, record.epoch);
  // An old backup can name two lost replicas while two others serve the slice.
  if (!AreBothReplicasLost() || routes.is_routed ||
      context_.environment.GetRouterReach() == RouterReach::kNone) {
    unserved_since_ = kNever;
    return kNever;
  }
  unserved_since_ = std::min(unserved_since_, now);
  const Time reset_time = unserved_since_ + context_.settings.reset_delay;
  if (now < reset_time) return reset_time;
  if (records_.CanWrite(now)) records_.SubmitReset(now);
  return kNever;
}

}  // namespace shardnat::replication
