// No packet counts as refused if a copy of it reaches the server (P4). Each test makes a router or
// a buddy replay first packets that have also arrived, and would give the two different results.

#include <gtest/gtest-spi.h>

#include "sim/delivery_checker.h"
#include "sim/frames.h"
#include "sim/scenarios/ownership_scenario.h"
#include "tunnel/datagram.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr int kHostCount = 8;

// Opens one flow on each host, and so through each router.
void OpenFlows(OwnershipScenario& sim, Protocol protocol = Protocol::kUdp) {
  for (int host = 0; host < kHostCount; ++host) {
    sim.traffic().OpenFlow(sim.MakeFlowSpec(protocol, host));
  }
}

void ExpectNoExcess(OwnershipScenario& sim) {
  sim.RunFor(3s);
  EXPECT_GT(sim.cluster().GetCounter(kAllRouters, "router.frames_replayed") +
                sim.cluster().GetCounter(kAllShards, "shard.frames_replayed"),
            0);
  DeliveryChecker(sim, sim.traffic(), 0s).CheckRefusalsPerFlow(sim.cluster().refused_flows());
}

Options UseShortQueue() {
  Options options{.host_count = kHostCount};
  options.shard.slice.max_waiting_bytes = 256 << 10;
  return options;
}

void OverfillQueueOfIsolatedOwner(OwnershipScenario& sim, Duration duration = 300ms) {
  sim.CutLinks({kShardA}, {kAllShards});
  for (int count = 0; count < duration / 1ms; ++count) {
    OpenFlows(sim);
    sim.RunFor(1ms);
  }
}

TEST(RefusedCopyTest, OwnerWithAFullQueueCountsEveryPacket) {
  OwnershipScenario sim(UseShortQueue());
  OverfillQueueOfIsolatedOwner(sim);
  sim.RunFor(1s);
  EXPECT_EQ(sim.cluster().refused_flows().size(), sim.traffic().flows().size());
}

TEST(RefusedCopyTest, OwnerWithAFullQueueCrashes) {
  for (const Duration isolation : {150ms, 300ms}) {
    OwnershipScenario sim(UseShortQueue());
    OverfillQueueOfIsolatedOwner(sim, isolation);
    sim.cluster().CrashNode(kShardA);
    ExpectNoExcess(sim);
    EXPECT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec()).is_established);
  }
}

TEST(RefusedCopyTest, DeposedOwnerHasNotNoticedTheReplay) {
  OwnershipScenario sim({.router_count = 1, .host_count = kHostCount});
  sim.CutLinks({kShardA}, {kAllShards, kStore});
  const auto cut = sim.network().DropMessages({.from = {kShardA}});
  sim.RunFor(25ms);
  OpenFlows(sim);
  sim.RunFor(25ms);
  sim.network().RemoveRule(cut);
  ExpectNoExcess(sim);
  EXPECT_EQ(CountUndeliveredFirstPackets(sim.traffic()),
            sim.traffic().CountPacketsLostAtFailures());
}

TEST(RefusedCopyTest, BuddyReplaysWhatItHasRelayedToAnIsolatedOwner) {
  OwnershipScenario sim({.router_count = 3, .host_count = kHostCount});
  sim.CutLinks({kShardA}, {Node::Router(0)});
  sim.RunFor(5s);
  sim.network().DropMessages({.from = {kShardA}});
  sim.HoldWatch(kShardA);
  OpenFlows(sim);
  sim.RunFor(1ms);
  sim.network().DropMessages({.to = {kShardA}});
  ExpectNoExcess(sim);
  EXPECT_EQ(CountUndeliveredFirstPackets(sim.traffic()),
            sim.traffic().CountPacketsLostAtFailures());
}

TEST(RefusedCopyTest, LookupIsReplayedBeforeTheHopOnWhichItTimesOut) {
  OwnershipScenario sim({.shard_count = 6, .host_count = kHostCount, .map_delay = 1h});
  std::vector<FlowSpec> specs = {sim.MakeFlowSpec(Protocol::kUdp)};
  while (specs.size() < 50) {
    FlowSpec spec = specs.back();
    ++spec.remote.address.value;
    specs.push_back(sim.PlaceOnSlice(spec, sim.kSlice));
  }
  sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kTcp, 1));  // Keeps the drain from finishing.
  ASSERT_TRUE(sim.administrator().DrainShard(kShardA).ok());
  sim.RunFor(100ms);
  const auto spec = std::ranges::find_if(specs, [&](const FlowSpec& candidate) {
    const SliceId home = sim.GetHomeSlice(candidate);
    return sim.GetOwner(home) > kShardB && sim.GetBuddy(home) > kShardB;
  });
  ASSERT_NE(spec, specs.end());
  const Node home_owner = sim.GetOwner(sim.GetHomeSlice(*spec));

  sim.CutLinks({home_owner}, {kAllShards});
  const auto takeover = sim.HoldStoreWrites(kShardB);
  const Flow& flow = sim.traffic().OpenFlow(*spec);
  sim.RunFor(400us);
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(200ms);
  sim.CutLinks({home_owner}, {kAllRouters, kStore});
  sim.RunFor(200ms);
  sim.network().RemoveRule(takeover);
  ExpectNoExcess(sim);
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kVm));
}

TEST(RefusedCopyTest, LateOriginalsAloneAreRefused) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    SCOPED_TRACE(GetName(protocol));
    OwnershipScenario sim({.router_count = 1, .host_count = kHostCount});
    // The owner receives the originals late. The buddy gets their copies at once.
    const auto originals = sim.network().HoldMessages({.from = {kAllRouters}, .to = {kShardA}});
    OpenFlows(sim, protocol);
    sim.RunFor(150ms);
    sim.administrator().SetTenantSettings(TenantId{1}, {.session_cap = 0});
    sim.RunFor(100ms);
    sim.network().RemoveRule(originals);
    ExpectNoExcess(sim);
    EXPECT_EQ(sim.cluster().refused_flows().size(), kHostCount);
    for (const Flow& flow : sim.traffic().flows()) EXPECT_EQ(flow.refusal_count, 1);
  }
}

// The owner refuses a datagram. Its copy stays on the network for `copy_delay`, at whose start a
// second datagram opens the session.
bool IsRefusedDatagramDelivered(Duration copy_delay) {
  OwnershipScenario sim({.router_count = 1});
  sim.administrator().SetTenantSettings(TenantId{1}, {.session_cap = 0});
  sim.RunFor(100ms);
  const auto is_copy = [](const Message& message) {
    return !GetTunneledPacket(message.datagram).empty() &&
           tunnel::ReadHeader<tunnel::HopHeader>(message.datagram).value().IsCopy();
  };
  const auto copies = sim.network().HoldMessages({.from = {kAllRouters}, .filter = is_copy});
  const auto echoes = sim.network().DropMessages({.from = {kShardA}, .to = {kAllRouters}});
  const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec(Protocol::kUdp));
  EXPECT_TRUE(sim.WaitForMatch(copies));
  sim.network().RemoveRule(echoes);
  sim.administrator().SetTenantSettings(TenantId{1}, {});
  sim.RunFor(5ms);
  sim.traffic().SendPacket(flow, Side::kVm);
  sim.RunFor(copy_delay - 5ms);
  EXPECT_TRUE(flow.public_endpoint);
  sim.network().RemoveRule(copies);
  sim.RunFor(1s);
  EXPECT_EQ(sim.cluster().refused_flows().size(), 1);
  return sim.traffic().packets().front().delivery_time != kNever;
}

TEST(RefusedCopyTest, CopyThatTheNetworkDelaysUsesNoLaterSession) {
  for (const Duration copy_delay : {45ms, 200ms, 895ms}) {
    EXPECT_FALSE(IsRefusedDatagramDelivered(copy_delay));
  }
}

TEST(RefusedCopyTest, CrashLosesNoDatagramOfAFlowThatHasJustBeenAnswered) {
  for (const Protocol protocol : {Protocol::kUdp, Protocol::kIcmp}) {
    OwnershipScenario sim;
    const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec(protocol));
    ASSERT_TRUE(sim.RunUntil([&] { return flow.is_established; }, 5ms, 100us));
    sim.traffic().SendPacket(flow, Side::kServer);
    ASSERT_TRUE(sim.RunUntil([&] { return flow.vm_receive_count == 1; }, 5ms, 100us));
    sim.cluster().CrashNode(kShardA);
    sim.traffic().SendPacket(flow, Side::kVm);
    sim.RunFor(1s);
    EXPECT_EQ(flow.server_receive_count, 2);
  }
}

// D gets the session in its snapshot, and its acks commit it too late for the original. Its lease
// then starts, and so does the router's replay.
TEST(RefusedCopyTest, NewBuddyDropsTheCopyOfARefusedPacket) {
  OwnershipScenario sim({.router_count = 1});
  sim.CutLinks({kShardB}, {kAllShards, kAllRouters, kStore});
  sim.network().DropMessages({.from = {kShardA}, .to = {kAllRouters}});
  const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec(Protocol::kUdp));
  sim.RunFor(8ms);
  sim.traffic().SendPacket(flow, Side::kVm);  // Keeps the session after the refusal.
  const auto is_replaced = [&](const Message&) { return sim.GetBuddy(sim.kSlice) == kShardD; };
  const auto acks =
      sim.network().HoldMessages({.from = {kShardD}, .to = {kShardA}, .filter = is_replaced});
  ASSERT_TRUE(sim.WaitForRole(kShardD, replication::Role::kBuddy, 500ms));
  for (const Node shard : {kShardA, kShardD}) sim.HoldStoreWrites(shard);
  sim.CutLinks({kShardA}, {kShardC});
  sim.RunFor(flow.start_time + 882ms - sim.now());
  sim.network().RemoveRule(acks);
  sim.RunFor(1s);
  EXPECT_EQ(sim.traffic().packets().front().delivery_time, kNever);
  EXPECT_EQ(sim.cluster().refused_flows().size(), 1);
}

// As above, but A never learns of the commit, and D takes over with the session of its snapshot.
TEST(RefusedCopyTest, NewOwnerDropsTheCopyOfAPacketWhoseSessionWasPendingInItsSnapshot) {
  OwnershipScenario sim({.router_count = 1});
  sim.CutLinks({kShardB}, {kAllShards, kAllRouters, kStore});
  const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec(Protocol::kUdp));
  const auto is_replaced = [&](const Message&) { return sim.GetBuddy(sim.kSlice) == kShardD; };
  sim.network().DropMessages({.from = {kShardD}, .to = {kShardA}, .filter = is_replaced});
  ASSERT_TRUE(sim.WaitForRole(kShardD, replication::Role::kBuddy, 500ms));
  sim.CutLinks({kShardA}, {kAllShards, kStore});
  const auto store_cut = sim.IsolateFromStore({kShardD});
  sim.RunFor(1100ms);  // The snapshot is older than fastpath::GetCopyCommitMarginNs().
  sim.traffic().SendPacket(flow, Side::kVm);
  sim.RunFor(10ms);
  sim.CutLinks({kShardA}, {kAllRouters});
  sim.network().RemoveRule(store_cut);
  ExpectNoExcess(sim);
  EXPECT_EQ(sim.cluster().refused_flows().size(), 2);
}

// A known issue, so the test has an expected failure. A has no way to learn of B's session, and
// without a reply the host cannot tell it that the datagram is no first packet.
TEST(RefusedCopyTest, DeposedOwnerRefusesNoDatagramThatItsSuccessorDelivers) {
  const auto count_refusals = [](bool has_reply) {
    constexpr Node kHost = Node::Host(0);
    constexpr Node kStaleRouter = Node::Router(1);
    OwnershipScenario sim({.router_count = 2});
    sim.CutLinks({kShardA}, {kAllShards, kStore, Node::Router(0)});
    const auto has_routes = [](const Message& message) {
      return ContainsFrame(message.datagram, FrameType::kState);
    };
    const auto routes = sim.network().HoldMessages(
        {.from = {kShardB, kShardC, kShardD}, .to = {kStaleRouter}, .filter = has_routes});
    const auto router_cut = sim.CutLinks({kStaleRouter}, {kHost});
    EXPECT_TRUE(sim.WaitForRole(kShardB, replication::Role::kOwner));
    sim.RunFor(1s);
    const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec(Protocol::kUdp));
    sim.RunFor(100ms);
    if (has_reply) sim.traffic().SendPacket(flow, Side::kServer);
    sim.RunFor(100ms);
    sim.network().RemoveRule(router_cut);
    sim.CutLinks({kHost}, {Node::Router(0)});
    sim.RunFor(2s);
    sim.traffic().SendPacket(flow, Side::kVm);
    sim.RunFor(1ms);
    sim.CutLinks({kShardA}, {kStaleRouter});
    sim.network().RemoveRule(routes);
    sim.RunFor(3s);
    EXPECT_EQ(flow.server_receive_count, 2);
    return sim.cluster().refused_flows().size();
  };
  ASSERT_EQ(count_refusals(/*has_reply=*/true), 0);
  const size_t refusal_count = count_refusals(/*has_reply=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal_count, 0), "refusal_count");
}

}  // namespace
}  // namespace shardnat::sim
