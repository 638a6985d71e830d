#include "sim/seeds/lasting_faults.h"

#include "replication/failure_detector.h"
#include "sim/draw.h"
#include "store/queries.h"

namespace shardnat::sim {
namespace {

constexpr Duration kMaxStall = 3s;  // Of P1.

Node DrawShard(Simulation& simulation, Random& random) {
  return Node::Shard(DrawInteger(random, 0, simulation.cluster().GetShardCount() - 1));
}

void CutLink(Simulation& simulation, Random& random, Node first, Node second) {
  if (DrawBool(random, 0.5)) std::swap(first, second);
  simulation.WriteTrace(TraceLevel::kEvents, "lasting cut of {} > {}", ToString(first),
                        ToString(second));
  simulation.network().DropMessages({{first}, {second}, /*both_ways=*/DrawBool(random, 0.6)});
}

bool HasDrainMovedSlice(Simulation& simulation, const store::ClusterState& earlier_state) {
  return std::any_of(earlier_state.slices.begin(), earlier_state.slices.end(),
                     [&](const auto& entry) {
                       const store::SliceRecord& record = entry.second;
                       return store::GetMembership(earlier_state, record.owner.shard) ==
                                  store::Membership::kDraining &&
                              simulation.GetSlice(record.id).epoch > record.epoch;
                     });
}

}  // namespace

void CheckFailureAfterStoreCut(Simulation& simulation, RandomOperator& random_operator) {
  Random random = simulation.random().Fork();
  const Node failed_shard = DrawShard(simulation, random);
  const Node connected_shard = DrawShard(simulation, random);
  if (failed_shard == connected_shard || !random_operator.CanSpareShard(failed_shard) ||
      store::GetMembership(*simulation.store().state(), connected_shard.ToShardId()) ==
          store::Membership::kRemoved) {
    return;
  }
  for (int index = 0; index < simulation.cluster().GetShardCount(); ++index) {
    if (Node::Shard(index) == connected_shard || DrawBool(random, 0.4)) continue;
    CutLink(simulation, random, Node::Shard(index), kStore);
  }
  const Duration lease = simulation.cluster().options().shard.replication.lease;
  simulation.RunFor(DrawDuration(random, 0s, DrawElement<Duration>(random, {0s, 2 * lease})));
  if (!simulation.WaitUntilHealthy(kMaxStall)) {
    return simulation.ReportViolation("liveness: expected a cut from the store to harm no slice");
  }

  ++simulation.counters()["failures_after_store_cut"];
  if (DrawBool(random, 0.5)) {
    simulation.cluster().CrashNode(failed_shard);
  } else {
    simulation.cluster().PauseNode(failed_shard);
  }
  const bool has_recovered = simulation.WaitUntilHealthy(kMaxStall);
  simulation.RunFor(lease);
  if (!has_recovered || !simulation.WaitUntilHealthy(kMaxStall)) {
    simulation.ReportViolation(fmt::format(
        "P1: the cluster did not recover from the failure of {} during a cut from the store",
        ToString(failed_shard)));
  }
}

void CheckOwnersSettleUnderCutLinks(Simulation& simulation) {
  Random random = simulation.random().Fork();
  const Cluster& cluster = simulation.cluster();
  const double router_probability = DrawElement(random, {0.3, 0.5});
  const double shard_probability = DrawElement(random, {0.0, 0.3, 0.8});
  const double store_probability = DrawElement(random, {0.0, 0.0, 0.3});
  for (int index = 0; index < cluster.GetShardCount(); ++index) {
    const Node shard = Node::Shard(index);
    for (const Node peer : cluster.GetNodes()) {
      const bool is_router = peer.kind == Node::Kind::kRouter;
      if (!is_router && (peer.kind != Node::Kind::kShard || peer.index <= index)) continue;
      if (DrawBool(random, is_router ? router_probability : shard_probability)) {
        CutLink(simulation, random, shard, peer);
      }
    }
    if (DrawBool(random, store_probability)) CutLink(simulation, random, shard, kStore);
  }

  // Longer than the slowest takeover, and than the slowest cycle of a takeover and a failback.
  const replication::Settings& settings = cluster.options().shard.replication;
  const Duration period =
      std::max(settings.max_hold_down + settings.lease, replication::kLivenessProofTimeout) +
      settings.announcement_grace;
  simulation.RunFor(period);
  const uint64_t takeover_count = cluster.GetCounter(kAllShards, "shard.takeover");
  const store::ClusterStatePointer settled_state = simulation.store().state();
  simulation.RunFor(period);
  ++simulation.counters()["lasting_link_cuts"];
  // Random loss can degrade a link at any time, and a drain can end on a shard that is then
  // deposed.
  const bool are_conditions_constant = cluster.options().network.loss_probability == 0 &&
                                       !HasDrainMovedSlice(simulation, *settled_state);
  if (are_conditions_constant &&
      cluster.GetCounter(kAllShards, "shard.takeover") != takeover_count) {
    simulation.ReportViolation(
        fmt::format("flapping: a takeover over {} after the last fault", FormatDuration(period)));
  }
  for (const auto& [id, record] : settled_state->slices) {
    // One handoff may be a late failback, and one the end of a drain.
    if (simulation.GetSlice(id).epoch <= record.epoch + 2) continue;
    simulation.ReportViolation(
        fmt::format("flapping: slice {} keeps changing its owner", ToNumber(id)));
  }
}

}  // namespace shardnat::sim
