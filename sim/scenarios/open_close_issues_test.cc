// Known issues in which a host cannot tell whether a connection has ended. Each test has an
// expected failure, and so fails once its issue is fixed. See journal/socket-probes.md.

#include <gtest/gtest-spi.h>

#include "sim/scenarios/ownership_scenario.h"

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

}  // namespace
}  // namespace shardnat::sim
