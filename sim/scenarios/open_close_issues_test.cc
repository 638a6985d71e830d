// Known issues in which a node lacks what it must know about a connection. Each test has an
// expected failure, and so fails once its issue is fixed. See journal/socket-probes.md.

#include <gtest/gtest-spi.h>

#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

// The tenant has a cap of 1, and its only connection's VM restarts with its host.
bool IsFlowAdmittedAfterAReboot(bool detaches_vm) {
  constexpr Node kHost = Node::Host(0);
  OwnershipScenario sim;
  const Vm vm = sim.GetVm();
  sim.administrator().SetTenantSettings(vm.tenant, {.session_cap = 1});
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  EXPECT_TRUE(sim.AuditFlow(flow));
  sim.cluster().CrashNode(kHost);
  sim.traffic().LoseHostEntries(vm.id, /*restarts_vm=*/true);
  sim.RunFor(1s);
  sim.cluster().StartNode(kHost);
  EXPECT_TRUE(sim.WaitUntilHealthy());
  if (detaches_vm) sim.cluster().DetachVm(vm);
  sim.RunFor(1min);
  return sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kTcp, /*host=*/1)).is_established;
}

TEST(OpenCloseIssuesTest, ConnectionOfARestartedVmLeavesTheCapAfterItsHostsReboot) {
  ASSERT_TRUE(IsFlowAdmittedAfterAReboot(/*detaches_vm=*/true));
  const bool is_admitted = IsFlowAdmittedAfterAReboot(/*detaches_vm=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_admitted), "is_admitted");
}

// The store records a detach and the next attach while the shards may be cut from it.
size_t CountSessionsAfterDetachAndAttach(bool is_store_reachable) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  const Network::RuleId cut = sim.CutLinks({kAllShards}, {kStore});
  if (is_store_reachable) sim.network().RemoveRule(cut);
  sim.cluster().DetachVm(sim.GetVm());
  sim.traffic().AbandonFlow(flow);
  sim.RunFor(100ms);
  // The simulator raises the move counter only for a VM that is attached.
  for (int count = 0; count < 2; ++count) sim.cluster().MoveVm(sim.GetVm(), Node::Host(1));
  sim.RunFor(1s);
  if (!is_store_reachable) sim.network().RemoveRule(cut);
  sim.RunFor(20s);
  EXPECT_TRUE(sim.WaitUntilHealthy());
  return sim.cluster().ListSessions(sim.GetOwner(sim.kSlice), sim.kSlice).size();
}

TEST(OpenCloseIssuesTest, ShardThatMissesADetachEndsItsConnections) {
  ASSERT_EQ(CountSessionsAfterDetachAndAttach(/*is_store_reachable=*/true), 0);
  const size_t session_count = CountSessionsAfterDetachAndAttach(/*is_store_reachable=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(session_count, 0), "session_count");
}

// The VM aborts its connection, and moves. Its RST may be lost with the device that the move
// replaces.
size_t CountSessionsAfterAbortAndMove(bool is_reset_lost) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  EXPECT_TRUE(sim.AuditFlow(flow));
  if (is_reset_lost) {
    sim.traffic().AbandonFlow(flow);
  } else {
    sim.traffic().ResetFlow(flow, Side::kVm);
  }
  sim.RunFor(10ms);
  sim.cluster().MoveVm(sim.GetVm(), Node::Host(1));
  sim.RunFor(2min);
  return sim.cluster().ListSessions(sim.GetOwner(sim.kSlice), sim.kSlice).size();
}

TEST(OpenCloseIssuesTest, ConnectionEndsWhoseResetAMoveLoses) {
  ASSERT_EQ(CountSessionsAfterAbortAndMove(/*is_reset_lost=*/false), 0);
  const size_t session_count = CountSessionsAfterAbortAndMove(/*is_reset_lost=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(session_count, 0), "session_count");
}

// A drain gives an idle flow another home, and the processes of that slice's replicas then die.
bool IsFlowTranslatedBesideADeadHome(bool has_sent_since_drain) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  const Flow& flow = sim.ConnectFlow(spec);
  AbortOnError(sim.administrator().DrainShard(kShardA));
  sim.RunFor(3s);
  if (has_sent_since_drain) {
    EXPECT_TRUE(sim.AuditFlow(flow));
  }
  sim.RunFor(100ms);
  const SliceId home = sim.GetHomeSlice(spec);
  for (const Node shard : {sim.GetOwner(home), sim.GetBuddy(home)})
    sim.cluster().KillProcess(shard);
  sim.RunFor(3s);
  return sim.ProbeFlow(flow, Side::kVm);
}

TEST(OpenCloseIssuesTest, IdleFlowNeedsNoProcessOfItsNewHome) {
  ASSERT_TRUE(IsFlowTranslatedBesideADeadHome(/*has_sent_since_drain=*/true));
  const bool is_translated = IsFlowTranslatedBesideADeadHome(/*has_sent_since_drain=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_translated), "is_translated");
}

}  // namespace
}  // namespace shardnat::sim
