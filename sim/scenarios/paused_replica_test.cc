// With default settings, a replica keeps its role until its replacement has the whole table.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice = OwnershipScenario::kSlice;

// Pauses one replica for 200 ms. The other loses its machine `crash_delay` after the pause's start,
// during a snapshot of 1.5 s.
void CheckThatEveryFlowSurvives(Node paused_shard, Node lost_shard, Duration crash_delay) {
  SCOPED_TRACE(FormatDuration(crash_delay));
  constexpr Duration kPauseDuration = 200ms;
  Options options;
  UseSlowSnapshots(options, /*chunk_interval=*/10ms);
  OwnershipScenario sim(options);
  sim.ConnectFlows(150);
  sim.cluster().PauseNode(paused_shard);
  for (Duration time = 0ms; time <= std::max(kPauseDuration, crash_delay); time += 10ms) {
    if (time == kPauseDuration) sim.cluster().ResumeNode(paused_shard);
    if (time == crash_delay) sim.cluster().CrashNode(lost_shard);
    sim.RunFor(10ms);
  }
  sim.RunFor(3s);
  ASSERT_EQ(sim.GetOwner(kSlice), paused_shard);
  sim.AuditAllFlows();
  EXPECT_EQ(sim.counters()["double_losses"], 0);
}

TEST(PausedReplicaTest, SliceOutlivesItsOwnerSoonAfterAPauseOfItsBuddy) {
  for (const Duration crash_delay : {150ms, 300ms, 1000ms})
    CheckThatEveryFlowSurvives(kShardB, kShardA, crash_delay);
}

TEST(PausedReplicaTest, SliceOutlivesItsBuddySoonAfterAPauseOfItsOwner) {
  for (const Duration crash_delay : {150ms, 300ms, 1000ms})
    CheckThatEveryFlowSurvives(kShardA, kShardB, crash_delay);
}

}  // namespace
}  // namespace shardnat::sim
