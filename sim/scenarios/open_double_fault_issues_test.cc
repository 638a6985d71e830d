// Known issues in which two faults stall flows whose sessions a running replica holds. Each test
// has a control and an expected failure, and so fails once its issue is fixed.

#include <gtest/gtest-spi.h>

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr SliceId kSlice = OwnershipScenario::kSlice;

// The flow sends at 7/8 of its timeout. A takeover just after that leaves its session overdue.
bool DoesFlowOutliveTheStoreAndTheBuddy(bool has_earlier_takeover) {
  Options options;
  options.shard.slice.nat.timeouts.udp = 16s;
  OwnershipScenario sim(options);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  sim.RunFor(14s);
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kVm));
  sim.RunFor(100ms);
  if (has_earlier_takeover) sim.cluster().CrashNode(kShardA);
  sim.RunFor(1s);
  sim.cluster().StartNode(kShardA);
  sim.RunFor(9s);
  EXPECT_TRUE(sim.cluster().IsHealthy());
  sim.CutLinks({kAllShards}, {kStore});
  sim.cluster().CrashNode(sim.GetBuddy(kSlice));
  sim.RunFor(1s);
  EXPECT_TRUE(flow.IsLive(sim.now()));
  return sim.ProbeFlow(flow, Side::kVm);
}

TEST(OpenDoubleFaultIssuesTest, FlowOutlivesTheStoreAndAShardAfterAnEarlierTakeover) {
  ASSERT_TRUE(DoesFlowOutliveTheStoreAndTheBuddy(/*has_earlier_takeover=*/false));
  const bool is_served = DoesFlowOutliveTheStoreAndTheBuddy(/*has_earlier_takeover=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served");
}

// The tenant keeps a shared session, so its dedicated flows are referred by their homes.
bool DoesDedicatedFlowOutliveItsHome(bool moves_vm) {
  constexpr Ipv4Address kAddress = Ipv4Address::FromOctets(198, 19, 0, 0);
  constexpr SliceId kHome{12};
  Scenario sim({.shard_count = 6, .slices_per_shard = 4, .bucket_count = 1021});
  sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm()}, kSlice));
  AbortOnError(sim.administrator().AddAddresses({kAddress}, store::SliceKind::kDedicatedGroup, 2));
  sim.RunFor(2s);
  AbortOnError(sim.administrator().AllocateAddress(TenantId{1}).status());
  sim.RunFor(2s);
  // Without a route to its home, a flow's hash may select the group's slice by chance.
  std::vector<const Flow*> flows;
  for (uint32_t server = 0; flows.size() < 8; ++server) {
    const FlowSpec spec{sim.GetVm(), Protocol::kTcp, {GetServerAddress(server), 443}};
    if (sim.GetHomeSlice(spec) != kHome) continue;
    flows.push_back(&sim.ConnectFlow(spec));
    EXPECT_EQ(flows.back()->public_endpoint.value().address, kAddress);
  }
  if (moves_vm) sim.cluster().MoveVm(sim.GetVm(), Node::Host(1));
  sim.RunFor(2s);
  for (const Node shard : {sim.GetOwner(kHome), sim.GetBuddy(kHome)})
    sim.cluster().CrashNode(shard);
  sim.RunFor(5s);
  EXPECT_TRUE(sim.cluster().IsProtected(sim.GetSlice(*flows.front()).id));
  return std::ranges::all_of(flows, [&](const Flow* flow) { return sim.AuditFlow(*flow); });
}

TEST(OpenDoubleFaultIssuesTest, MovedDedicatedFlowOutlivesBothReplicasOfItsHome) {
  ASSERT_TRUE(DoesDedicatedFlowOutliveItsHome(/*moves_vm=*/false));
  const bool is_served = DoesDedicatedFlowOutliveItsHome(/*moves_vm=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served");
}

// The owner can then send only to the routers and the store.
bool DoRepliesResumeAfterTheOwnersOutputIsCut(bool has_store) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  if (!has_store) sim.CutLinks({kAllShards}, {kStore});
  sim.network().DropMessages({.from = {kShardA}, .to = {kAllShards, kAllHosts}});
  for (const Time end = sim.now() + 10s; sim.now() < end; sim.RunFor(100ms)) {
    for (const Side side : {Side::kVm, Side::kServer}) sim.traffic().SendPacket(flow, side);
  }
  return sim.ProbeFlow(flow, Side::kServer);
}

TEST(OpenDoubleFaultIssuesTest, BuddyDeliversForAnOwnerWithoutOutputWhileTheStoreIsDown) {
  ASSERT_TRUE(DoRepliesResumeAfterTheOwnersOutputIsCut(/*has_store=*/true));
  const bool is_served = DoRepliesResumeAfterTheOwnersOutputIsCut(/*has_store=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served");
}

}  // namespace
}  // namespace shardnat::sim
