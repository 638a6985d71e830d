// Routing and failures of whole nodes and links.

#include "router/router_worker.h"

#include <gmock/gmock.h>

#include "router/testing/test_fabric.h"

namespace shardnat::router {
namespace {

using wire::PeerKind;
using wire::RouteRole;

class RouterWorkerTest : public ::testing::Test, public TestFabric {};

// Each host links to two of the routers, and shards get whole inbound packets.
class SparseFabricTest : public ::testing::Test, public TestFabric {
 protected:
  SparseFabricTest() : TestFabric({.link = {.max_full_mesh_worker_count = 0}}) {}
};

TEST_F(RouterWorkerTest, UsesOnlyTheOwnerWhileItIsHealthy) {
  EXPECT_EQ(ExchangePackets(100ms).lost_count, 0);
  EXPECT_EQ(shards[0]->packet_count, 200);
  EXPECT_EQ(shards[1]->packet_count, 0);
  EXPECT_TRUE(shards[1]->announcer.IsRouted(kTestSlice, 1));
  EXPECT_FALSE(shards[1]->announcer.IsOwnerLost(kTestSlice, 1));
  EXPECT_THAT(routers[0]->GetRoutedPrefixes(), ::testing::ElementsAre(kTestPrefix));
}

TEST_F(RouterWorkerTest, ReportsCrashedOwnerWithinTheLinkTimeout) {
  shards[0].reset();
  network.RunFor(61ms);
  EXPECT_TRUE(shards[1]->announcer.IsOwnerLost(kTestSlice, 1));
  EXPECT_FALSE(shards[1]->announcer.IsRouted(kTestSlice, 1));
}

TEST_F(RouterWorkerTest, ReportsWithdrawnOwnerAtOnce) {
  shards[0]->announcer.Withdraw(kTestSlice);
  network.RunFor(1ms);
  EXPECT_TRUE(shards[1]->announcer.IsOwnerLost(kTestSlice, 1));
}

TEST_F(RouterWorkerTest, ReportsOwnerThatNeverAnnouncesOnlyAfterADelay) {
  shards[1]->Announce(2, RouteRole::kBackup);
  network.RunFor(55ms);
  EXPECT_FALSE(shards[1]->announcer.IsOwnerLost(kTestSlice, 2));
  network.RunFor(10ms);
  EXPECT_TRUE(shards[1]->announcer.IsOwnerLost(kTestSlice, 2));
  EXPECT_EQ(shards[1]->announcer.GetHighestEpoch(kTestSlice), 1);
}

TEST_F(RouterWorkerTest, OwnerCrashLosesNoPacket) {
  shards[0].reset();
  EXPECT_EQ(ExchangePackets(200ms).lost_count, 0);
}

TEST_F(RouterWorkerTest, HoldsPacketsUntilARouteAppears) {
  shards[0].reset();
  shards[1]->announcer.Withdraw(kTestSlice);
  EXPECT_EQ(ExchangePackets(200ms).lost_count, 400);
  shards[1]->Announce(2, RouteRole::kOwner);
  network.RunFor(5ms);
  EXPECT_EQ(internet.packets.size(), 200);
  EXPECT_EQ(vm_devices[0].packets.size(), 200);
}

TEST_F(RouterWorkerTest, HandoffNeitherLosesNorDuplicates) {
  network.SetFilter([](wire::TestNetwork::Transmission& sent) {
    if (sent.source == GetEndpoint(PeerKind::kShard, 1)) sent.delay = 10ms;
    if (sent.destination == GetEndpoint(PeerKind::kShard, 0)) sent.delay = 10ms;
    return true;
  });
  shards[1]->Announce(2, RouteRole::kOwner);
  const TrafficResult result = ExchangePackets(100ms);
  EXPECT_GT(shards[0]->packet_count, 10);
  EXPECT_GT(shards[1]->packet_count, 10);
  EXPECT_EQ(result.lost_count, 0);
  EXPECT_EQ(result.duplicate_count, 0);
}

TEST_F(RouterWorkerTest, FencesTheDeposedOwnerAfterTheGrace) {
  shards[1]->Announce(2, RouteRole::kOwner);
  shards[0]->announcer.Withdraw(kTestSlice);
  network.RunFor(config.fence_grace + 1ms);
  shards[0]->Announce(1, RouteRole::kOwner);
  wire::Link& link = *shards[0]->announcer.SelectLink(wire::kNoRouterWorker);
  link.SendFrame(wire::EgressHeader{1, kTestSlice},
                 packet::BuildPacket({.source = kTestPublic, .destination = kTestServer}));
  link.SendFrame(wire::DeliveryHeader{kTestVm, kTestTenant, 1, kTestSlice},
                 packet::BuildPacket({.source = kTestServer, .destination = kTestInside}));
  const TrafficResult result = ExchangePackets(10ms);
  EXPECT_EQ(result.lost_count + result.duplicate_count, 0);
  EXPECT_EQ(shards[0]->packet_count, 0);
  EXPECT_EQ(shards[0]->announcer.GetHighestEpoch(kTestSlice), 2);
  EXPECT_EQ(GetRouterDropCount("fenced_packet"), 2);
  EXPECT_EQ(GetRouterDropCount("fenced_announcement"), kRouterCount);
}

TEST_F(RouterWorkerTest, ForgetsTheEpochOfARemovedSlice) {
  shards[1]->Announce(9, RouteRole::kOwner);
  network.RunFor(1ms);
  shards[1]->announcer.Withdraw(kTestSlice);
  network.RunFor(config.route_retention - 1s);
  EXPECT_FALSE(shards[0]->announcer.IsRouted(kTestSlice, 1));
  network.RunFor(2s);
  EXPECT_TRUE(shards[0]->announcer.IsRouted(kTestSlice, 1));
}

TEST_F(RouterWorkerTest, LossyOwnerIsLostUnlessTheBackupIsLossyToo) {
  Random random(1);
  bool is_backup_lossy = false;
  network.SetFilter([&](wire::TestNetwork::Transmission& sent) {
    const bool is_lossy = sent.source == GetEndpoint(PeerKind::kShard, 0) ||
                          (is_backup_lossy && sent.source == GetEndpoint(PeerKind::kShard, 1));
    return !is_lossy || random.DrawBelow(5) != 0;
  });
  network.RunFor(2500ms);
  EXPECT_TRUE(shards[1]->announcer.IsOwnerLost(kTestSlice, 1));
  is_backup_lossy = true;
  network.RunFor(2500ms);
  EXPECT_FALSE(shards[1]->announcer.IsOwnerLost(kTestSlice, 1));
}

TEST_F(RouterWorkerTest, SurvivesCrashAndRestartOfEachRouter) {
  for (int router = 0; router < kRouterCount; ++router) {
    network.SetCore(GetEndpoint(PeerKind::kRouter, router), nullptr);
    network.RunFor(310ms);
    EXPECT_EQ(ExchangePackets(20ms).lost_count, 0) << "without router " << router;
    StartRouter(router);
    EXPECT_EQ(ExchangePackets(500ms).lost_count, 0) << "while starting router " << router;
  }
}

TEST_F(RouterWorkerTest, GracefulShutdownLosesNoPacket) {
  for (int router = 0; router < kRouterCount; ++router) {
    routers[router]->BeginShutdown();
    EXPECT_EQ(ExchangePackets(50ms).lost_count, 0);
    EXPECT_FALSE(routers[router]->ShouldExportRoutes());
    EXPECT_THAT(routers[router]->GetRoutedPrefixes(), ::testing::ElementsAre(kTestPrefix));
    StartRouter(router);
    EXPECT_EQ(ExchangePackets(800ms).lost_count, 0);
  }
}

TEST_F(RouterWorkerTest, UsesTheUplinkDeviceOfAPeerRouter) {
  network.SetCore(GetEndpoint(PeerKind::kUpstream, 0), nullptr);
  for (int router = 0; router < kRouterCount; ++router) {
    PacketRecorder device;
    StartRouter(router, &device);
    network.RunFor(1s);
    const auto reply = packet::BuildPacket({.source = kTestServer, .destination = kTestPublic});
    routers[router]->ReceiveFromUplink(network.GetTime(), std::array{Bytes(reply)});
    SendFromVm(0, {.source = kTestInside, .destination = kTestServer});
    EXPECT_EQ(device.packets.size(), 1);
    EXPECT_EQ(vm_devices[0].packets.size(), router + 1);
    StartRouter(router);
  }
}

// The shard reports an overload before it is paused.
void FloodPausedShard(wire::TestNetwork& network, upstream::UpstreamPeer& upstream, Endpoint shard,
                      size_t packet_count) {
  network.SetInputState(shard, InputState::kBacklogged);
  network.RunFor(100ms);
  network.SetPaused(shard, true);
  const auto flood_packet = packet::BuildPacket(
      {.source = kTestServer, .destination = kTestPublic, .payload = std::string(1300, 'x')});
  upstream.ReceiveFromInternet(network.GetTime(), std::vector<Bytes>(packet_count, flood_packet));
  network.RunFor(1ms);
}

TEST_F(SparseFabricTest, ShedsOnlyTheFloodToAnOverloadedShard) {
  const Endpoint shard = GetEndpoint(PeerKind::kShard, 0);
  FloodPausedShard(network, *upstream, shard, 5'000);
  const uint64_t shed_count = GetRouterDropCount("shard_congested");
  EXPECT_GT(shed_count, 2'000);
  for (uint32_t offset = 1; offset <= 20; ++offset) {
    SendFromInternet(
        {.source = {{kTestServer.address.value + offset}, 443}, .destination = kTestPublic});
  }
  EXPECT_EQ(GetRouterDropCount("shard_congested"), shed_count);
}

// Stubs fill the shard's queue far more slowly than whole packets, so the flood has more packets.
TEST_F(RouterWorkerTest, ShedsOnlyTheFloodOfStubsToAnOverloadedShard) {
  constexpr uint32_t kOtherServerCount = 20;
  const Endpoint shard = GetEndpoint(PeerKind::kShard, 0);
  FloodPausedShard(network, *upstream, shard, 25'000);
  const uint64_t shed_count = GetRouterDropCount("shard_congested");
  EXPECT_GT(shed_count, 2'000);
  const std::string payload(1300, 'y');
  for (uint32_t offset = 1; offset <= kOtherServerCount; ++offset) {
    SendFromInternet({.source = {{kTestServer.address.value + offset}, 443},
                      .destination = kTestPublic,
                      .payload = payload});
  }
  EXPECT_EQ(GetRouterDropCount("shard_congested"), shed_count);

  network.SetPaused(shard, false);
  network.RunFor(100ms);
  const auto is_of_other_server = [&](Bytes packet) {
    return AsStringView(packet).ends_with(payload);
  };
  EXPECT_EQ(std::ranges::count_if(vm_devices[0].packets, is_of_other_server), kOtherServerCount);
}

// With many routers, one flow is easily the majority of the few packets that find a link congested.
TEST_F(RouterWorkerTest, DoesNotMistakeRepeatedBriefCongestionForAFlood) {
  const Endpoint shard = GetEndpoint(PeerKind::kShard, 0);
  const auto burst_packet = packet::BuildPacket(
      {.source = kTestServer, .destination = kTestPublic, .payload = std::string(1300, 'x')});
  network.SetInputState(shard, InputState::kBacklogged);
  network.RunFor(100ms);
  for (int round = 0; round < 20; ++round) {
    network.SetPaused(shard, true);
    // About 50 packets more than a router's third of the shard's queue.
    upstream->ReceiveFromInternet(network.GetTime(), std::vector<Bytes>(2'100, burst_packet));
    network.RunFor(1ms);
    network.SetPaused(shard, false);
    network.RunFor(500ms);
  }
  EXPECT_EQ(GetRouterDropCount("shard_congested"), 0);
}

TEST(RouteDelayTest, PostponesAnnouncements) {
  TestFabric fabric({.route_delay = 200ms});
  fabric.shards[1]->Announce(2, RouteRole::kOwner);
  fabric.network.RunFor(190ms);
  EXPECT_EQ(fabric.routers[0]->GetStatus().routes.at(0).next_hop, ShardId{0});
  fabric.network.RunFor(20ms);
  EXPECT_EQ(fabric.routers[0]->GetStatus().routes.at(0).next_hop, ShardId{1});
}

// The parameters are the kind of node 0, a router, a bit mask of the directions to cut, and
// LinkSettings::max_full_mesh_worker_count.
class CutLinkTest : public ::testing::TestWithParam<std::tuple<PeerKind, int, int, int>>,
                    public TestFabric {
 protected:
  CutLinkTest() : TestFabric({.link = {.max_full_mesh_worker_count = std::get<3>(GetParam())}}) {}
};

TEST_P(CutLinkTest, BlackholesNothingAndCausesNoTakeover) {
  const auto [kind, router, directions, max_full_mesh_worker_count] = GetParam();
  ASSERT_EQ(ExchangePackets(5ms).lost_count, 0);
  if ((directions & 1) != 0)
    network.CutOneWay(GetEndpoint(kind, 0), GetEndpoint(PeerKind::kRouter, router));
  if ((directions & 2) != 0)
    network.CutOneWay(GetEndpoint(PeerKind::kRouter, router), GetEndpoint(kind, 0));
  network.RunFor(310ms);
  EXPECT_EQ(ExchangePackets(20ms).lost_count, 0);
  network.RunFor(2s);
  EXPECT_FALSE(shards[1]->announcer.IsOwnerLost(kTestSlice, 1));
  network.HealCuts();
  EXPECT_EQ(ExchangePackets(200ms).lost_count, 0);
}

INSTANTIATE_TEST_SUITE_P(EveryLink, CutLinkTest,
                         ::testing::Combine(::testing::Values(PeerKind::kShard, PeerKind::kRouter,
                                                              PeerKind::kHost, PeerKind::kUpstream),
                                            ::testing::Range(0, TestFabric::kRouterCount),
                                            ::testing::Values(1, 2, 3),
                                            ::testing::Values(0, TestFabric::kRouterCount)));

}  // namespace
}  // namespace shardnat::router
