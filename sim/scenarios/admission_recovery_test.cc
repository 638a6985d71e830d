// After a takeover, admission resumes as soon as the slice has a buddy, for any number of tenants.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

TEST(AdmissionRecoveryTest, WaitingFlowsDoNotWaitForPacedQuotaReports) {
  constexpr int kTenantCount = 2500;
  constexpr Duration kTimeWithoutBuddy = 500ms;
  OwnershipScenario sim({.host_count = 1, .tenant_count = kTenantCount});
  for (int tenant = 1; tenant <= kTenantCount; ++tenant) {
    sim.administrator().SetTenantSettings(sim.GetVm(tenant).tenant, {.session_cap = 1'000'000});
  }
  sim.RunFor(6s);

  sim.cluster().CrashNode(kShardA);
  const Network::RuleId cut = sim.CutLinks({kShardB}, {kShardC, kShardD});
  for (int tenant = kTenantCount; tenant >= 1; --tenant) {
    sim.traffic().OpenFlow(sim.PlaceOnSlice({sim.GetVm(tenant)}, sim.kSlice));
    sim.RunFor(kTimeWithoutBuddy / kTenantCount);
  }
  sim.network().RemoveRule(cut);
  sim.RunFor(1s);

  EXPECT_LE(sim.GetMaxPacketDelay(0), kTimeWithoutBuddy + 150ms);
  // Only the flows that were opened before the routers left the crashed owner.
  EXPECT_LE(sim.traffic().CountPacketsLostAtFailures(), kTenantCount * 10ms / kTimeWithoutBuddy);
}

}  // namespace
}  // namespace shardnat::sim
