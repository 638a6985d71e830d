#include "load/workload/workload_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "os/file.h"
#include "os/testing/temporary_directory.h"

namespace shardnat::load {
namespace {

constexpr const char* kPeakPath = "workloads/peak.toml";

absl::StatusOr<Workload> LoadPeakWithEvent(const std::string& fields) {
  const os::TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "workload.toml";
  EXPECT_TRUE(
      os::WriteFileAtomically(path, *os::ReadFile(kPeakPath) + "[[events]]\nat_s = 1\n" + fields)
          .ok());
  return LoadWorkload({path});
}

TEST(WorkloadFileTest, ReadsThePeak) {
  const Workload workload = LoadWorkload({kPeakPath}).value();
  EXPECT_EQ(workload.phases.GetEnd(), 190s);
  EXPECT_EQ(workload.probes.interval, 10ms);
  EXPECT_EQ(workload.destination_sets[0].round_trip_ms.maximum, 200);
  EXPECT_THAT(workload.flow_classes[0].close_weights, testing::ElementsAre(0.6, 0.3, 0.1, 0, 0));
  EXPECT_EQ(workload.flow_classes[2].destination_set, 1U);
  EXPECT_EQ(workload.flow_classes[4].initiator, Side::kServer);
  EXPECT_EQ(workload.events[0].duration, 15s);
  EXPECT_EQ(workload.expected.at(Metric::kSessionCount), 1'500'000);
}

TEST(WorkloadFileTest, ShippedWorkloadsAreValidAndUseEveryAction) {
  std::set<Action> actions;
  for (const auto& entry : std::filesystem::directory_iterator("workloads")) {
    const absl::StatusOr<Workload> workload = LoadWorkload({entry.path()});
    ASSERT_TRUE(workload.ok()) << workload.status();
    for (const WorkloadEvent& event : workload->events) actions.insert(event.action);
  }
  EXPECT_EQ(actions.size(), kActionNames.size());
}

bool HasMaximum(const Workload& workload, Metric metric, Tier tier) {
  return std::ranges::any_of(workload.bounds, [&](const Bound& bound) {
    return bound.is_maximum && bound.metric == metric && bound.tier == tier;
  });
}

TEST(WorkloadFileTest, ShippedWorkloadsBoundFirstPacketLossAndTargetEventStalls) {
  for (const auto& entry : std::filesystem::directory_iterator("workloads")) {
    SCOPED_TRACE(entry.path().native());
    const Workload workload = LoadWorkload({entry.path()}).value();
    for (const Tier tier : {Tier::kStrict, Tier::kTarget}) {
      if (!HasMaximum(workload, Metric::kSteadyPacketLossFraction, tier)) continue;
      EXPECT_TRUE(HasMaximum(workload, Metric::kSteadyFirstPacketLossFraction, tier));
    }
    if (std::ranges::count(workload.events, Tier::kTarget, &WorkloadEvent::tier) == 0) continue;
    EXPECT_TRUE(HasMaximum(workload, Metric::kTargetEventStallMs, Tier::kTarget));
  }
}

TEST(WorkloadFileTest, ErrorNamesTheInvalidKey) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"topology.shard_cuont=3", "unknown key 'topology.shard_cuont'"},
      {"pass.strict.max_typo_count=0", "unknown key 'pass.strict.max_typo_count'"},
      {"events[1].silent=true", "unknown key 'events[1].silent'"},
      {"probes.lifetime_s.median=1", "unknown key 'probes.lifetime_s.median'"},
      {"schema_version=2", "schema_version"},
      {"phases.measure_s=nan", "phases.measure_s"},
      {"phases.measure_s=50", "events[2] (add_shard): at_s + jitter_s exceeds"},
      {"topology.vm_count=10", "topology.vm_count is 10"},
      {"flow_classes[0].tenant_group=nobody", "expected one of: batch, services"},
      {"flow_classes[0].request_size_bytes=[600, 100]", "expected [minimum, maximum]"},
      {"flow_classes[1].name=lookup", "occurs twice"},
      {"flow_classes[2].half_close=true", "applies only to TCP"},
      {"events[0].action=explode", "events[0].action: expected one of: crash"},
      {"events[0].target=shard:9", "shard:9 does not exist"},
      {"events[0].target=alias:first", "no earlier event defines"},
      {"events[0].target=hosts:1.5", "invalid selector"},
      {"events[0].target=buddy_of:fabric", "apply only to shards"},
      {"events[3].target=hosts:0.5", "applies only to shards"}};
  for (const auto& [assignment, expected_text] : cases) {
    EXPECT_THAT(LoadWorkload({kPeakPath, {assignment}}).status().ToString(),
                testing::HasSubstr(expected_text));
  }
}

TEST(WorkloadFileTest, ActionRequiresItsFields) {
  EXPECT_THAT(LoadPeakWithEvent("action = 'partition'\nsource = 'fabric'").status().ToString(),
              testing::HasSubstr("'events[4].destination' is missing"));
}

TEST(WorkloadFileTest, NestedSelectorAppliesFromTheInside) {
  const Workload workload =
      LoadPeakWithEvent("action = 'crash'\ntarget = 'buddy_of:announcer_of:shard:2'").value();
  EXPECT_EQ(workload.events[4].target->shard, 2);
  EXPECT_THAT(workload.events[4].target->relations,
              testing::ElementsAre(Selector::Relation::kAnnouncerOf, Selector::Relation::kBuddyOf));
}

}  // namespace
}  // namespace shardnat::load
