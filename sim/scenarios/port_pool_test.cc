// Allocation, reuse and exhaustion of a slice's ports.

#include <set>

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice{0};
constexpr int kPortCount = 16;

// One tenant alone cannot fill a pool, so there is one for each port.
Options GetSmallPoolOptions() {
  Options options{.tenant_count = kPortCount};
  SetPortCount(options, kPortCount);
  return options;
}

// Attaches a VM of `tenant` whose flows to the default server have `home` as their home.
Vm AttachVmOnSlice(Scenario& sim, int tenant, SliceId home = kSlice) {
  Vm vm{.tenant = static_cast<TenantId>(tenant), .address = Ipv4Address::FromOctets(10, 9, 0, 1)};
  while (sim.GetHomeSlice({vm}) != home) ++vm.address.value;
  vm = sim.cluster().AttachVm(vm.tenant, vm.address, Node::Host(0));
  sim.RunFor(50ms);
  return vm;
}

nat::PortUsage GetPortUsage(Scenario& sim, SliceId slice) {
  return sim.cluster().FindSlice(sim.GetOwner(slice), slice)->GetStatus().ports;
}

// Fills every slice, kSlice first.
void FillPool(Scenario& sim) {
  for (int index = 0; index < sim.cluster().GetShardCount(); ++index) {
    const auto slice = static_cast<SliceId>(index);
    for (int tenant = 1; tenant <= kPortCount; ++tenant) {
      ASSERT_TRUE(sim.ConnectFlow({AttachVmOnSlice(sim, tenant, slice)}).is_established);
    }
    ASSERT_EQ(GetPortUsage(sim, slice).free_count, 0);
  }
}

TEST(PortPoolTest, LastPortIsReusedTowardsItsServerOnlyAfterTheQuarantine) {
  for (const bool has_failover : {false, true}) {
    Scenario sim(GetSmallPoolOptions());
    FillPool(sim);
    const FlowSpec spec{AttachVmOnSlice(sim, kPortCount + 1)};
    const Flow& closed = sim.traffic().flows().front();
    sim.traffic().CloseFlow(closed, Side::kServer);
    sim.RunFor(10ms);
    EXPECT_EQ(sim.ConnectFlow(spec).refusal_count, 1);

    sim.RunFor(12s);
    if (has_failover) sim.cluster().CrashNode(sim.GetOwner(kSlice));
    sim.RunFor(62s);
    EXPECT_EQ(sim.ConnectFlow(spec).refusal_count, 1);
    sim.RunFor(2s);
    EXPECT_EQ(sim.ConnectFlow(spec).public_endpoint, closed.public_endpoint);
  }
}

TEST(PortPoolTest, OnlyFreePortIsFoundForAnotherServerAfterTheShortQuarantine) {
  Scenario sim(GetSmallPoolOptions());
  FillPool(sim);
  const FlowSpec spec =
      sim.PlaceOnSlice({.vm = sim.GetVm(), .remote = {GetServerAddress(1), 80}}, kSlice);
  const Flow& closed = sim.traffic().flows().front();
  sim.traffic().CloseFlow(closed, Side::kVm);
  sim.RunFor(24s);
  EXPECT_EQ(sim.ConnectFlow(spec).refusal_count, 1);
  sim.RunFor(2s);
  EXPECT_EQ(sim.ConnectFlow(spec).public_endpoint, closed.public_endpoint);
}

TEST(PortPoolTest, SimultaneousSynsFromOnePortGetDistinctEndpointsWithASlowBuddy) {
  constexpr int kVmCount = 1000;
  Scenario sim;
  std::vector<Vm> vms;
  for (uint32_t index = 0; index < kVmCount; ++index) {
    const Ipv4Address address{Ipv4Address::FromOctets(10, 9, 0, 1).value + index / 2};
    vms.push_back(sim.cluster().AttachVm(TenantId{1 + index % 2}, address, Node::Host(0)));
  }
  sim.network().ImpairMessages({.from = {kAllShards}, .to = {kAllShards}}, {.delay = 10ms});
  sim.RunFor(1s);

  for (const Vm& vm : vms) sim.traffic().OpenFlow({.vm = vm, .inside_port = 40'000});
  sim.RunFor(200ms);
  std::set<Endpoint> endpoints;
  for (const Flow& flow : sim.traffic().flows()) {
    ASSERT_TRUE(flow.is_established);
    endpoints.insert(*flow.public_endpoint);
  }
  EXPECT_EQ(endpoints.size(), kVmCount);
}

TEST(PortPoolTest, FullPoolRefusesNewFlowsAndKeepsOldOnesAcrossACrash) {
  Scenario sim(GetSmallPoolOptions());
  FillPool(sim);
  const FlowSpec spec = sim.PlaceOnSlice({sim.GetVm()}, kSlice);
  for (int index = 0; index < 2 * kPortCount; ++index) {
    if (index == kPortCount) sim.cluster().CrashNode(sim.GetOwner(kSlice));
    const Flow& flow = sim.ConnectFlow(spec);
    if (index == kPortCount) sim.traffic().RetransmitLostSyns();
    sim.RunFor(50ms);
    EXPECT_EQ(flow.refusal_count, 1);
  }
  for (int index = 0; index < kPortCount; ++index) {
    EXPECT_TRUE(sim.AuditFlow(sim.traffic().flows()[index]));
  }
  EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.refused.ports_exhausted"), 2 * kPortCount);
}

TEST(PortPoolTest, UsageAddsUpAndPassesTheAlertThresholdBeforeTheFirstOverflow) {
  constexpr uint32_t kLargePortCount = 200;
  constexpr double kAlertThreshold = 0.8;
  Options options;
  SetPortCount(options, kLargePortCount);
  options.shard.slice.nat.timeouts.tcp_closed = 200ms;
  Scenario sim(options);
  const FlowSpec spec = sim.PlaceOnSlice({sim.GetVm()}, kSlice);

  nat::PortUsage ports;
  for (uint32_t opened_count = 0;; ++opened_count) {
    ports = GetPortUsage(sim, kSlice);
    ASSERT_EQ(ports.bound_count + ports.quarantined_count, opened_count);
    ASSERT_EQ(ports.free_count, kLargePortCount - opened_count);
    const Flow& flow = sim.ConnectFlow(spec);
    ASSERT_TRUE(flow.is_established);
    if (sim.GetSlice(flow).id != kSlice) break;
    if (opened_count % 2 == 0) sim.traffic().CloseFlow(flow, Side::kVm);
    sim.RunFor(10ms);
  }
  EXPECT_GT(ports.quarantined_count, 0);
  EXPECT_GT(kLargePortCount - ports.free_count, kAlertThreshold * kLargePortCount);
  uint32_t other_free_count = 0;
  for (const SliceId slice : {SliceId{1}, SliceId{2}, SliceId{3}}) {
    other_free_count += GetPortUsage(sim, slice).free_count;
  }
  EXPECT_EQ(other_free_count, 3 * kLargePortCount - 1);
}

}  // namespace
}  // namespace shardnat::sim
