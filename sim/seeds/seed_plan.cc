#include "sim/seeds/seed_plan.h"

#include "sim/draw.h"

namespace shardnat::sim {
namespace {

void VaryTimers(Random& random, Options& options) {
  nat::Settings& nat = options.shard.slice.nat;
  if (DrawBool(random, 0.3)) nat.port_quarantine = 1300ms;
  if (DrawBool(random, 0.85)) return;
  // The product's failure detection, with a lease and quarantines that suit it.
  options.store_timeout = Options().store_timeout;
  options.shard.link = {};
  options.shard.replication = {.lease = 2s, .hold_down = 500ms, .max_hold_down = 2s};
  nat.port_quarantine = nat.port_quarantine_same_remote = 4500ms;
}

Options DrawOptions(Random& random, bool has_single_faults) {
  Options options;
  UseShortTimers(options);
  VaryTimers(random, options);
  options.seed = random();
  options.shard_count = DrawElement(random, {has_single_faults ? 4 : 2, 3, 3, 4, 4, 5});
  options.router_count = DrawElement(random, {1, 2, 2, 2, 2, 3});
  options.host_count = DrawElement(random, {1, 2, 2});
  options.slices_per_shard = DrawElement(random, {1, 1, 1, 2});
  options.addresses_per_slice = DrawElement(random, {1, 1, 2});
  options.shard_worker_count = DrawInteger(random, 1, options.slices_per_shard);
  options.shards_per_failure_domain = DrawElement(random, {1, 1, 2});
  options.bucket_count = DrawElement(random, {17, 31});
  options.shard.replication.spread_buddies = DrawBool(random, 0.3);
  options.map_delay = DrawElement<Duration>(random, {0s, 100ms, 3s});
  options.network = {.duplication_probability = DrawElement(random, {0.0, 0.0, 0.02}),
                     .delay = DrawDuration(random, 20us, 300us),
                     .jitter = DrawElement<Duration>(random, {0s, 100us, 1ms})};
  if (!has_single_faults) options.network.loss_probability = DrawElement(random, {0.0, 0.0, 0.002});
  options.max_clock_drift = DrawElement(random, {0.0, 0.001, 0.02});
  return options;
}

void DrawFastPathOptions(Random& random, SeedPlan& plan) {
  Options& options = plan.options;
  plan.has_small_tables = DrawBool(random, 0.1);
  options.fast_path_session_capacity = plan.has_small_tables ? 16 : 4096;
  if (!plan.has_single_faults && DrawBool(random, 0.2)) options.kernel_queue_length = 8;
}

// It outlasts the quarantine. Only a return ends the longer one, so no port may be withheld for it.
void DrawLongLease(Random& random, SeedPlan& plan) {
  replication::Settings& failover = plan.options.shard.replication;
  failover.confirmation_timeout = failover.lease;
  failover.lease = plan.changes_addresses || DrawBool(random, 0.3) ? 4 * failover.lease : 1h;
  plan.has_long_lease = true;
}

// A single fault's outage is bounded, and may include a snapshot of some 100 chunks.
void DrawSlowSnapshots(Random& random, SeedPlan& plan) {
  UseSlowSnapshots(plan.options,
                   plan.has_single_faults ? 2ms : DrawElement<Duration>(random, {2ms, 8ms, 20ms}));
  plan.has_slow_snapshots = true;
}

}  // namespace

SeedPlan DrawSeedPlan(uint64_t seed) {
  Random random(seed);
  SeedPlan plan;
  plan.has_single_faults = DrawBool(random, 0.3);
  plan.options = DrawOptions(random, plan.has_single_faults);
  plan.allows_double_loss = !plan.has_single_faults && DrawBool(random, 0.25);
  plan.fault_count =
      plan.has_single_faults ? DrawInteger(random, 0, 4) : DrawInteger(random, 5, 40);
  plan.mean_flow_interval = DrawElement<Duration>(random, {15ms, 40ms});

  plan.has_scarce_ports = DrawBool(random, plan.has_single_faults ? 0.2 : 0.6);
  SetPortCount(plan.options, plan.has_scarce_ports ? DrawElement(random, {3, 8, 20}) : 2000);
  if (DrawBool(random, 0.4)) plan.session_cap = DrawElement(random, {1, 4, 12, 30});
  plan.expires_all_sessions = DrawBool(random, 0.3);
  if (!plan.expires_all_sessions) plan.options.shard.slice.nat.timeouts.tcp_established = 1h;
  // Half of the seeds reuse ports as early as possible during their faults.
  if (seed % 2 == 0) plan.options.shard.slice.nat.outage_extension = 0s;
  DrawFastPathOptions(random, plan);
  plan.loses_hosts = seed % 3 != 0;
  const uint64_t kind = seed % kFirstSlowSnapshotSeed / kFirstAddressSeed;
  plan.has_restarts = kind >= 2;
  plan.changes_addresses = kind % 2 == 1;
  if (kind >= 4) DrawLongLease(random, plan);
  plan.changes_policy = kind >= 6;
  if (seed >= kFirstSlowSnapshotSeed) {
    DrawSlowSnapshots(random, plan);
    plan.options.shard.replication.admit_during_snapshot = seed % 5 >= 2;
  }
  return plan;
}

std::string ToString(const SeedPlan& plan) {
  const Options& options = plan.options;
  const nat::Settings& nat = options.shard.slice.nat;
  return fmt::format(
      "{} {} faults; {} shards with {} workers and {} slices; {} routers; {} ports "
      "per address; session cap {}; TCP timeout {}; lease {}; clock drift {}",
      plan.fault_count, plan.has_single_faults ? "single" : "overlapping", options.shard_count,
      options.shard_worker_count, options.slices_per_shard, options.router_count,
      nat.last_port - nat.first_port + 1,
      plan.session_cap ? std::to_string(*plan.session_cap) : "none",
      FormatDuration(nat.timeouts.tcp_established), FormatDuration(options.shard.replication.lease),
      options.max_clock_drift);
}

}  // namespace shardnat::sim
