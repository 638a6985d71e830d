#include "sim/seeds/lasting_faults.h"

#include <utility>

#include "sim/draw.h"
#include "store/queries.h"

namespace shardnat::sim {
namespace {

constexpr Duration kMaxStall = 3s;  // Of P1.
constexpr Duration kFaultPollInterval = 20ms;

Node DrawShard(Simulation& simulation, Random& random) {
  return Node::Shard(DrawInteger(random, 0, simulation.cluster().GetShardCount() - 1));
}

void CutLink(Simulation& simulation, Random& random, Node first, Node second) {
  if (DrawBool(random, 0.5)) std::swap(first, second);
  simulation.WriteTrace(TraceLevel::kEvents, "lasting cut of {} > {}", ToString(first),
                        ToString(second));
  simulation.network().DropMessages({{first}, {second}, /*both_ways=*/DrawBool(random, 0.6)});
}

// Reports a takeover that happens over `period` after the last change of the conditions. They
// change throughout random loss, which can take a link down at any time. They also change when a
// slice's drain ends: its next owner may find a buddy that has more routers than either former
// replica.
class TakeoverMonitor {
 public:
  TakeoverMonitor(Simulation& simulation, Duration period)
      : simulation_(simulation), period_(period) {}

  // Returns early once the conditions have been constant for two periods.
  bool RunUntilSettled(Duration timeout) {
    return simulation_.RunUntil([this] { return Poll(); }, timeout, kFaultPollInterval);
  }

 private:
  bool Poll() {
    const Time now = simulation_.now();
    const int holder_count = CountBucketHolders();
    if (std::exchange(holder_count_, holder_count) != holder_count ||
        simulation_.network().baseline().loss_probability > 0) {
      change_time_ = now;
    }
    const uint64_t takeover_count = CountTakeovers();
    if (std::exchange(takeover_count_, takeover_count) != takeover_count &&
        now > change_time_ + period_) {
      simulation_.ReportViolation(fmt::format("flapping: a takeover over {} after the last fault",
                                              FormatDuration(period_)));
    }
    return now >= change_time_ + 2 * period_;
  }

  int CountBucketHolders() const {
    const store::ClusterState& state = *simulation_.store().state();
    int count = 0;
    for (const auto& [id, record] : state.slices) count += store::HoldsBuckets(state, id) ? 1 : 0;
    return count;
  }

  uint64_t CountTakeovers() const {
    return simulation_.cluster().GetCounter(kAllShards, "shard.takeover");
  }

  Simulation& simulation_;
  const Duration period_;
  Time change_time_ = simulation_.now();
  int holder_count_ = CountBucketHolders();
  uint64_t takeover_count_ = CountTakeovers();
};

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
  const Duration timeout =
      simulation.cluster().options().shard.replication.GetConfirmationTimeout();
  simulation.RunFor(DrawDuration(random, 0s, DrawElement<Duration>(random, {0s, 2 * timeout})));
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
  simulation.RunFor(timeout);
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
  const double output_probability = DrawElement(random, {0.0, 0.0, 0.3});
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
    for (const Node peer : {kUpstream, Node::Host(0), Node::Host(1)}) {
      if (DrawBool(random, output_probability)) CutLink(simulation, random, shard, peer);
    }
  }

  // Longer than the slowest takeover, and than the slowest cycle of a takeover and a failback.
  const replication::Settings& settings = cluster.options().shard.replication;
  const Duration period =
      std::max(settings.max_hold_down + settings.GetConfirmationTimeout(), kMaxStall) +
      settings.relay_period;
  TakeoverMonitor monitor(simulation, period);
  monitor.RunUntilSettled(period);
  const store::ClusterStatePointer settled_state = simulation.store().state();
  monitor.RunUntilSettled(period);
  ++simulation.counters()["lasting_link_cuts"];
  for (const auto& [id, record] : settled_state->slices) {
    // One handoff may be a late failback, and one the end of a drain.
    if (simulation.GetSlice(id).epoch <= record.epoch + 2) continue;
    simulation.ReportViolation(
        fmt::format("flapping: slice {} keeps changing its owner", ToNumber(id)));
  }
  simulation.network().baseline().loss_probability = 0;
  // Each drain's end can add two periods.
  if (!monitor.RunUntilSettled(2 * period * (settled_state->slices.size() + 2))) {
    simulation.ReportViolation("flapping: the set of slices that hold buckets keeps changing");
  }
}

}  // namespace shardnat::sim
