// A change of a tenant's settings takes effect on shards that are cut off.

#include <algorithm>
#include <set>

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr int kFlowCount = 100;

void ChangeSettings(Scenario& sim, const store::TenantSettings& settings) {
  sim.administrator().SetTenantSettings(TenantId{1}, settings);
  sim.RunFor(1s);
}

// Returns how many of kFlowCount new flows, which are spread over `slices`, become established.
int ConnectFlows(Scenario& sim, const std::vector<int>& slices = {0, 1, 2, 3}) {
  for (int index = 0; index < kFlowCount; ++index) {
    const auto slice = static_cast<SliceId>(slices[index % slices.size()]);
    sim.traffic().OpenFlow(sim.PlaceOnSlice({sim.GetVm()}, slice));
  }
  sim.RunFor(1s);
  const auto end = sim.traffic().flows().end();
  return std::count_if(end - kFlowCount, end, [](const Flow& flow) { return flow.is_established; });
}

void ExpectEachCapToApply(Scenario& sim) {
  ChangeSettings(sim, {.session_cap = 10});
  EXPECT_EQ(ConnectFlows(sim), 10);
  ChangeSettings(sim, {.session_cap = 100'000});
  EXPECT_EQ(ConnectFlows(sim), kFlowCount);
  ChangeSettings(sim, {.session_cap = kFlowCount + 15});
  EXPECT_EQ(ConnectFlows(sim), 5);
  ChangeSettings(sim, {});
  EXPECT_EQ(ConnectFlows(sim), kFlowCount);
  ChangeSettings(sim, {.new_flow_rate = 0});
  EXPECT_EQ(ConnectFlows(sim), 0);
}

TEST(TenantSettingsTest, ShardWithoutStoreAppliesEachCap) {
  for (const Node shard : {kShardA, kShardB, kShardC, kShardD}) {  // One of them has the ledger.
    OwnershipScenario sim;
    sim.CutLinks({shard}, {kStore});
    ExpectEachCapToApply(sim);
  }
}

TEST(TenantSettingsTest, QuotaMessagesUseEveryRouter) {
  std::set<Node> routers;
  OwnershipScenario sim;
  const auto record_router = [&](const Message& message) {
    if (ContainsFrame(message.datagram, FrameType::kSliceMessage)) routers.insert(message.to);
    return false;
  };
  sim.network().ImpairMessages({.to = {kAllRouters}, .filter = record_router}, {});
  ChangeSettings(sim, {.session_cap = 10});
  EXPECT_EQ(routers.size(), 2);
}

TEST(TenantSettingsTest, PairThatReachesOnlyTheRoutersAppliesEachCap) {
  OwnershipScenario sim;
  sim.CutLinks({kShardA, kShardB}, {kShardC, kShardD});
  sim.RunFor(2s);
  sim.CutLinks({kShardA, kShardB}, {kStore});
  ExpectEachCapToApply(sim);
}

TEST(TenantSettingsTest, ShardWithoutStoreLearnsThousandsOfRecordsOverALossyNetwork) {
  constexpr uint32_t kTenantCount = 2000;
  OwnershipScenario sim;
  sim.CutLinks({kShardA}, {kStore, kAllRouters});
  sim.network().ImpairMessages({.to = {kShardA}}, {.loss_probability = 0.02});
  for (uint32_t id = 1; id <= kTenantCount; ++id) {
    sim.administrator().SetTenantSettings(TenantId{id}, {.udp_timeout = id * 1s});
  }
  sim.RunFor(2s);
  const slice::TenantTable& tenants =
      sim.cluster().GetCore<shard::ShardWorker>(kShardA).GetClusterState()->tenants;
  ASSERT_EQ(tenants.size(), kTenantCount);
  for (const auto& [id, record] : tenants) {
    EXPECT_EQ(record.settings.udp_timeout, ToNumber(id) * 1s);
  }
}

TEST(TenantSettingsTest, CapThatIsSetWhileOneShardHasNoBuddyIsUsableOnTheOthers) {
  for (int index = 0; index < 4; ++index) {  // One of them has the ledger.
    OwnershipScenario sim;
    sim.CutLinks({Node::Shard(index)}, {kAllShards});
    sim.RunFor(1s);
    ChangeSettings(sim, {.session_cap = 10});
    EXPECT_EQ(ConnectFlows(sim, {(index + 1) % 4, (index + 2) % 4}), 10);
  }
}

TEST(TenantSettingsTest, AdmissionAfterTwoTakeoversDoesNotWaitForThousandsOfIdleTenants) {
  constexpr int kActiveTenantCount = 200;
  Scenario sim({.shard_count = 16,
                .host_count = 1,
                .tenant_count = kActiveTenantCount,
                .slices_per_shard = 4,
                .bucket_count = 1009});
  for (uint32_t id = 1; id <= 2720; ++id) {
    sim.administrator().SetTenantSettings(TenantId{id}, {.session_cap = 1'000'000});
  }
  sim.RunFor(4s);
  for (const Node shard : {kShardA, kShardC}) sim.cluster().PauseNode(shard);
  sim.RunFor(100ms);
  for (const Node shard : {kShardA, kShardC}) sim.cluster().ResumeNode(shard);
  sim.network().ImpairMessages({.filter =
                                    [](const Message& message) {
                                      return ContainsFrame(message.datagram,
                                                           FrameType::kSliceMessage);
                                    }},
                               {.loss_probability = 0.02});
  for (int index = 0; index < 4000; ++index) {
    sim.traffic().OpenFlow({.vm = sim.GetVm(1 + index % kActiveTenantCount),
                            .remote = {GetServerAddress(index), 443}});
    sim.RunFor(250us);
  }
  sim.RunFor(1s);
  Duration max_delay{};
  for (const Flow& flow : sim.traffic().flows()) {
    max_delay = std::max(max_delay, flow.admission_time - flow.start_time);
  }
  EXPECT_LT(max_delay / 1ms, 300);
}

}  // namespace
}  // namespace shardnat::sim
