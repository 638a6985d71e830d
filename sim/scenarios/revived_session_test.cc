// A connection that reuses the tuple of an ended session is admitted like any other.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

// The lease of the lost owner keeps the ended session, whose address is no longer the tenant's.
TEST(RevivedSessionTest, CapAppliesAfterTheTenantHasGotADedicatedAddress) {
  constexpr TenantId kTenant{1};
  Options options;
  UseShortTimers(options);
  options.shard.replication.confirmation_timeout = options.shard.replication.lease;
  options.shard.replication.lease = 30s;
  options.shard.slice.nat.timeouts.tcp_established = 1h;
  OwnershipScenario sim(options);
  sim.administrator().SetTenantSettings(kTenant, {.session_cap = 1});
  sim.safety_checker().ExpectSessionCap(kTenant, 1);
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 5000;
  const Flow& closed = sim.ConnectFlow(spec);
  sim.cluster().CrashNode(kShardA);
  ASSERT_TRUE(sim.WaitUntilHealthy());
  sim.traffic().CloseFlow(closed, Side::kVm);
  AbortOnError(sim.administrator().AddAddresses({Ipv4Address::FromOctets(198, 19, 0, 0)},
                                                store::SliceKind::kDedicatedGroup,
                                                /*shard_limit=*/4));
  sim.RunFor(2s);
  AbortOnError(sim.administrator().AllocateAddress(kTenant).status());
  sim.RunFor(1s);
  ASSERT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec()).is_established);
  EXPECT_EQ(sim.ConnectFlow(spec).refusal_count, 1);
}

}  // namespace
}  // namespace shardnat::sim
