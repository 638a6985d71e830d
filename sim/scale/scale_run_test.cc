#include "sim/scale/scale_run.h"

#include <gmock/gmock.h>

namespace shardnat::sim {
namespace {

ScaleResult RunWithSize(int shard_count, int host_count) {
  ScaleResult result = RunAtScale({.shard_count = shard_count,
                                   .router_count = 2,
                                   .host_count = host_count,
                                   .shards_per_failure_domain = 2});
  EXPECT_THAT(result.violations, testing::IsEmpty());
  return result;
}

// Expects that no counter whose name contains `role` has grown by more than a quarter.
void ExpectNoGrowth(const CounterMap& before, const CounterMap& after, std::string_view role) {
  int compared_count = 0;
  for (const auto& [name, value] : after) {
    if (name.find(role) == std::string::npos) continue;
    EXPECT_LE(value, before.at(name) * 5 / 4) << name;
    ++compared_count;
  }
  EXPECT_GT(compared_count, 0) << role;
}

// Expects that the additional hosts of `large` cause at most a quarter more of each kind of
// traffic than those of `small`. Each pair has a phase with few hosts and one with many.
void ExpectSameCostPerHost(const std::pair<CounterMap, CounterMap>& small,
                           const std::pair<CounterMap, CounterMap>& large,
                           const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    EXPECT_LE(large.second.at(name),
              large.first.at(name) + (small.second.at(name) - small.first.at(name)) * 5 / 4)
        << name;
  }
}

TEST(ScaleRunTest, NoTrafficGrowsAsHostsTimesShards) {
  const ScaleResult base = RunWithSize(6, 10);

  const ScaleResult more_hosts = RunWithSize(6, 40);
  ExpectNoGrowth(base.idle_second, more_hosts.idle_second, "shard_shard");
  ExpectNoGrowth(base.idle_second, more_hosts.idle_second, "heartbeats.shard");
  ExpectNoGrowth(base.drain, more_hosts.drain, "store");
  ExpectNoGrowth(base.domain_loss, more_hosts.domain_loss, "store");

  const ScaleResult more_shards = RunWithSize(24, 10);
  ExpectNoGrowth(base.idle_second, more_shards.idle_second, "router_host");
  ExpectNoGrowth(base.drain, more_shards.drain, "bytes.map");

  EXPECT_LE(more_shards.attachment_second.at("shard"), base.attachment_second.at("shard") * 5 / 4);

  // Shards answer the hosts' hellos, and each shard probes a few idle hosts a second.
  const ScaleResult more_of_both = RunWithSize(24, 40);
  ExpectSameCostPerHost({base.idle_second, more_hosts.idle_second},
                        {more_shards.idle_second, more_of_both.idle_second},
                        {"bytes.control.shard_host", "bytes.control.shard_router"});
}

}  // namespace
}  // namespace shardnat::sim
