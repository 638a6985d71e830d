// Flows find their sessions while the placement map changes.

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr SliceId kSlice{0};
constexpr Node kNativeShard = Node::Shard(0);

void RestartHost(Scenario& sim) {
  sim.cluster().CrashNode(Node::Host(0));
  sim.cluster().StartNode(Node::Host(0));
  ASSERT_TRUE(sim.WaitUntilHealthy());
  sim.RunFor(500ms);
}

TEST(PlacementTest, SilentFlowSurvivesThreeMapVersionsAndAHostRestart) {
  Scenario sim({.shard_count = 6});
  const FlowSpec spec = sim.PlaceOnSlice({sim.GetVm()}, kSlice);
  sim.ConnectFlow(spec);
  sim.ConnectFlow({spec.vm, Protocol::kUdp, spec.remote});
  for (int change = 0; change < 3; ++change) {
    ASSERT_TRUE(sim.administrator().DrainShard(sim.GetOwner(sim.GetHomeSlice(spec))).ok());
    sim.RunFor(100ms);
    ASSERT_TRUE(sim.ConnectFlow(spec).is_established);  // Keeps each former home on the route.
  }
  RestartHost(sim);

  for (const Flow& flow : sim.traffic().flows()) EXPECT_TRUE(sim.ProbeFlow(flow, Side::kVm));
  EXPECT_TRUE(sim.traffic().TakeRawPackets().empty());
}

TEST(PlacementTest, RedirectEndsTheLookupsOfAnOldFlow) {
  Scenario sim;
  const Flow& flow = sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm()}, kSlice));
  ASSERT_TRUE(sim.administrator().DrainShard(kNativeShard).ok());
  sim.RunFor(1s);
  for (int index = 0; index < 10; ++index) {
    EXPECT_TRUE(sim.ProbeFlow(flow, Side::kVm));
    sim.RunFor(10ms);
  }
  EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.lookup_relayed"), 1);
}

TEST(PlacementTest, ResetThatArrivesByLookupEndsItsSession) {
  Scenario sim;
  const Flow& flow = sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm()}, kSlice));
  for (const Side side : {Side::kVm, Side::kVm, Side::kServer}) {
    sim.RunFor(10ms);
    ASSERT_TRUE(sim.ProbeFlow(flow, side));
  }
  ASSERT_TRUE(sim.administrator().DrainShard(kNativeShard).ok());
  sim.RunFor(2s);
  sim.traffic().ResetFlow(flow, Side::kVm);
  sim.RunFor(30s);
  EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.lookup_relayed"), 1);
  EXPECT_TRUE(sim.cluster().ListSessions(sim.GetOwner(kSlice), kSlice).empty());
}

TEST(PlacementTest, ConnectionsToOneServerShareAPublicAddress) {
  Scenario sim({.slices_per_shard = 4, .addresses_per_slice = 4});
  const Flow& control = sim.ConnectFlow({.vm = sim.GetVm(), .remote = {GetServerAddress(0), 21}});
  for (uint16_t port = 50'000; port < 50'020; ++port) {
    const Flow& data = sim.ConnectFlow({.vm = sim.GetVm(), .remote = {GetServerAddress(0), port}});
    EXPECT_EQ(data.public_endpoint.value().address, control.public_endpoint.value().address);
  }
}

// Returns a flow whose home is kSlice both in `old_map` and in the current map.
FlowSpec FindFlowOfSliceInBothMaps(Scenario& sim, const placement::PlacementMap& old_map) {
  for (FlowSpec spec{sim.GetVm()};; ++spec.remote.address.value) {
    spec = sim.PlaceOnSlice(spec, kSlice);
    const auto bucket = old_map.GetBucket(spec.vm.tenant, spec.vm.address, spec.remote.address);
    if (old_map.GetHome(bucket) == kSlice) return spec;
  }
}

// Counterexample no_removal_guard.
TEST(PlacementTest, DelayedReleaseCannotRemoveAHolderThatHasNewSessions) {
  Scenario sim;
  const placement::MapPointer first_map = sim.store().state()->map;
  const Network::RuleId held_writes = sim.HoldStoreWrites(kNativeShard);
  ASSERT_TRUE(sim.administrator().DrainShard(kNativeShard).ok());
  sim.RunFor(100ms);
  ASSERT_GT(sim.network().GetMatchCount(held_writes), 0);

  ASSERT_TRUE(sim.administrator().UndrainShard(kNativeShard).ok());
  sim.RunFor(100ms);
  const Flow& flow = sim.ConnectFlow(FindFlowOfSliceInBothMaps(sim, *first_map));
  ASSERT_EQ(sim.GetSlice(flow).id, kSlice);
  ASSERT_TRUE(sim.administrator().DrainShard(kNativeShard).ok());
  sim.network().ReleaseHeldMessages(held_writes);  // No later release may overwrite it.
  RestartHost(sim);
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kVm));
}

TEST(PlacementTest, ShardThatCannotWatchTheStoreGetsTheMapFromAPeer) {
  Scenario sim({.map_delay = 1h});
  const FlowSpec spec = sim.PlaceOnSlice({sim.GetVm()}, kSlice);
  for (int shard = 1; shard < 4; ++shard) sim.HoldWatch(Node::Shard(shard));
  ASSERT_TRUE(sim.administrator().DrainShard(kNativeShard).ok());
  sim.RunFor(10ms);
  const Flow& flow = sim.ConnectFlow(spec);
  ASSERT_TRUE(flow.is_established);
  EXPECT_NE(sim.GetSlice(flow).id, kSlice);
}

}  // namespace
}  // namespace shardnat::sim
