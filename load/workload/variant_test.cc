#include "load/workload/variant.h"

#include <gtest/gtest.h>

#include "load/workload/workload_file.h"

namespace shardnat::load {
namespace {

absl::StatusOr<Workload> LoadPeak(const Variant& variant, std::vector<std::string> overrides = {}) {
  return ApplyVariant(LoadWorkload({"workloads/peak.toml", std::move(overrides)}).value(), variant);
}

std::vector<double> GetLimits(const Workload& workload, Metric metric) {
  std::vector<double> limits;
  for (const Bound& bound : workload.bounds) {
    if (bound.metric == metric) limits.push_back(bound.limit);
  }
  return limits;
}

TEST(VariantTest, TierSelectsEventsAndTheTightestBounds) {
  const Workload strict = LoadPeak({.tier = Tier::kStrict}, {"events[0].tier=target"}).value();
  const Workload target = LoadPeak({.tier = Tier::kTarget}, {"events[0].tier=target"}).value();
  EXPECT_EQ(GetLimits(strict, Metric::kInboundStallMs), std::vector{3000.0});
  EXPECT_EQ(GetLimits(target, Metric::kInboundStallMs), std::vector{100.0});
  EXPECT_EQ(GetLimits(strict, Metric::kUnscriptedExitCount), std::vector{0.0});
  ASSERT_EQ(strict.events.size(), 3U);
  EXPECT_EQ(strict.events[0].at, target.events[1].at);
  EXPECT_TRUE((Interval{45s + 1us, 46s}.Contains(strict.events[0].at)));
}

TEST(VariantTest, FullSizeScalesAndRenumbersSpareShards) {
  const Workload workload =
      LoadPeak({.scale = 8}, {"tenant_groups[0].scale_session_cap=false",
                              "pass.brief.min_connect_success_fraction_per_s=0.6"})
          .value();
  EXPECT_EQ(workload.topology.router_count, 32);
  EXPECT_EQ(workload.topology.host_count, 2000);
  EXPECT_EQ(workload.probes.flow_count, 3200);
  EXPECT_EQ(workload.tenant_groups[0].session_cap, 1'000'000);
  EXPECT_EQ(workload.tenant_groups[1].session_cap, 8'000'000);
  EXPECT_EQ(workload.flow_classes[0].arrival_rate_per_s, 240'000);
  EXPECT_EQ(workload.events[2].target->shard, 64);
  EXPECT_EQ(workload.events[3].target->shard, 6);
  EXPECT_DOUBLE_EQ(GetLimits(workload, Metric::kConnectSuccessFractionPerS).at(0), 0.95);
  EXPECT_FALSE(LoadPeak({.scale = 9}).ok());
}

}  // namespace
}  // namespace shardnat::load
