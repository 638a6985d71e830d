#include "sim/seeds/random_operator.h"

#include <set>

#include "sim/draw.h"
#include "store/queries.h"

namespace shardnat::sim {
namespace {

constexpr int kMaxAddedShardCount = 2;
constexpr uint64_t kUnreachableCap = 3000;        // Needs grants, but excuses no refusal.
constexpr Duration kCapPropagationDelay = 350ms;  // Three lost watch events.

}  // namespace

RandomOperator::RandomOperator(Simulation& simulation, const SeedPlan& plan)
    : simulation_(simulation),
      administrator_(simulation.administrator()),
      plan_(plan),
      random_(simulation.random().Fork()),
      change_probability_(DrawElement(random_, {0.0, 0.3, 0.6, 0.7})) {
  if (DrawBool(random_, 0.5)) {
    administrator_.SetTenantSettings(kUnlimitedTenant, {.session_cap = kUnreachableCap});
  }
  if (!plan.session_cap) return;
  SetSessionCap(*plan.session_cap);
  simulation.RunFor(kCapPropagationDelay);
  simulation.safety_checker().ExpectSessionCap(kCappedTenant, *plan.session_cap);
}

void RandomOperator::MakeChanges() {
  while (DrawBool(random_, change_probability_)) {
    MakeChange();
    simulation_.RunFor(DrawDuration(random_, 0s, DrawElement<Duration>(random_, {500us, 30ms})));
  }
}

void RandomOperator::MakeChange() {
  enum class Change : uint8_t { kAdd, kDrain, kUndrain, kEvacuate, kRemove, kSetCap };

  const int shard_count = simulation_.cluster().GetShardCount();
  const Node shard = Node::Shard(DrawInteger(random_, 0, shard_count - 1));
  switch (
      DrawElement(random_, {Change::kAdd, Change::kDrain, Change::kDrain, Change::kDrain,
                            Change::kUndrain, Change::kUndrain, Change::kUndrain, Change::kUndrain,
                            Change::kEvacuate, Change::kRemove, Change::kSetCap})) {
    case Change::kAdd:
      if (shard_count < plan_.options.shard_count + kMaxAddedShardCount) administrator_.AddShards();
      return;
    case Change::kDrain:
      return DrainShard(shard);
    case Change::kUndrain:
      return UndrainShard(shard);
    case Change::kEvacuate:
      if (HasTwoOtherActiveShards(shard)) administrator_.EvacuateShard(shard).IgnoreError();
      return;
    case Change::kRemove:
      if (CanSpareShard(shard) && administrator_.RemoveShard(shard).ok()) {
        ++simulation_.counters()["shard_removals"];
      }
      return;
    case Change::kSetCap:  // Never above the first cap, which the checker holds the tenant to.
      if (plan_.session_cap) SetSessionCap(1 + random_.DrawBelow(*plan_.session_cap));
  }
}

bool RandomOperator::CanSpareShard(Node shard) const {
  // After the next single fault, every slice must find a buddy.
  return HasTwoOtherActiveShards(shard) &&
         (!plan_.has_single_faults ||
          CountOtherRunningShards(shard, replication::Eligibility::kEvacuating) >= 3);
}

bool RandomOperator::HasTwoOtherActiveShards(Node shard) const {
  return CountOtherRunningShards(shard, replication::Eligibility::kFull) >= 2;
}

int RandomOperator::CountOtherRunningShards(Node shard,
                                            replication::Eligibility min_eligibility) const {
  const store::ClusterState& state = *simulation_.store().state();
  int count = 0;
  for (const auto& [id, intent] : state.intents) {
    if (id != shard.ToShardId() && replication::GetEligibility(state, id) >= min_eligibility &&
        simulation_.cluster().IsRunning(Node::Shard(id))) {
      ++count;
    }
  }
  return count;
}

void RandomOperator::DrainShard(Node shard) {
  if (administrator_.IsAddingShards() && shard.index >= plan_.options.shard_count) return;
  if (!HasTwoOtherActiveShards(shard) || !administrator_.DrainShard(shard).ok()) return;
  drains_.push_back({shard, simulation_.now()});
}

void RandomOperator::UndrainShard(Node shard) {
  if (administrator_.IsAddingShards() && shard.index >= plan_.options.shard_count) return;
  if (!administrator_.UndrainShard(shard).ok()) return;
  for (Drain& drain : drains_) {
    if (drain.shard == shard) drain.end_time = std::min(drain.end_time, simulation_.now());
  }
}

void RandomOperator::SetSessionCap(uint64_t cap) {
  session_cap_ = cap;
  administrator_.SetTenantSettings(kCappedTenant, {.session_cap = cap});
}

void RandomOperator::CheckDrainsTookNoFlows(Duration propagation_delay, Time earliest_start_time) {
  for (const Drain& drain : drains_) {
    const Ipv4Prefix prefix = GetShardPrefix(plan_.options, drain.shard);
    const Time start_time = std::max(drain.start_time, earliest_start_time) + propagation_delay;
    // A connection that reuses a tuple keeps its session if the gateway could not verify the close.
    std::set<std::pair<packet::FlowKey, Endpoint>> sessions;
    for (const Flow& flow : simulation_.traffic().flows()) {
      if (!flow.public_endpoint || !prefix.Contains(flow.public_endpoint->address)) continue;
      if (!sessions.emplace(flow.key, *flow.public_endpoint).second) continue;
      if (flow.start_time < start_time || flow.admission_time >= drain.end_time) continue;
      simulation_.ReportViolation(fmt::format("P3: {} started at {} on the draining {}",
                                              ToString(flow), FormatTime(flow.start_time),
                                              ToString(drain.shard)));
    }
  }
}

bool RandomOperator::ReopenSlicesIfAllClosed() {
  const store::ClusterStatePointer state = simulation_.store().state();
  const auto is_active_and_open = [&](const placement::SliceEntry& entry) {
    const store::SliceRecord record = simulation_.GetSlice(entry.id);
    const slice::Slice* owner =
        simulation_.cluster().FindSlice(Node::Shard(record.owner.shard), entry.id);
    return entry.weight > 0 && (record.reset_count == 0 || owner == nullptr ||
                                owner->GetStatus().closed_duration == 0s);
  };
  const auto is_lost_and_live = [&](const Flow& flow) {
    return flow.is_lost && flow.IsLive(simulation_.now());
  };
  if (std::ranges::any_of(state->map->slices(), is_active_and_open) ||
      std::ranges::any_of(simulation_.traffic().flows(), is_lost_and_live)) {
    return false;
  }
  for (const placement::SliceEntry& entry : state->map->slices()) {
    administrator_.ReopenSlice(entry.id).IgnoreError();
  }
  ++simulation_.counters()["reopenings"];
  return true;
}

bool RandomOperator::AreDrainsFinished() const {
  const store::ClusterState& state = *simulation_.store().state();
  return std::all_of(state.intents.begin(), state.intents.end(), [&](const auto& entry) {
    return entry.second.membership != store::Membership::kDraining ||
           store::IsDrained(state, entry.first);
  });
}

}  // namespace shardnat::sim
