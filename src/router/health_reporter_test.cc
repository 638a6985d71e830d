#include <gtest/gtest.h>

#include <set>

#include "router/testing/test_fabric.h"

namespace shardnat::router {
namespace {

using wire::PeerKind;

class HealthReporterTest : public ::testing::Test, public TestFabric {
 protected:
  // Delays what `nodes` send.
  void DelayNodes(const std::set<Endpoint>& nodes) {
    network.SetFilter([nodes](wire::TestNetwork::Transmission& sent) {
      if (std::ranges::count(nodes, sent.source.address, &Endpoint::address) != 0) {
        sent.delay = 400ms;
      }
      return true;
    });
  }
  int CountAnnouncingRouters() const {
    return std::ranges::count_if(routers, [](const auto& router) {
      return router->ShouldExportRoutes() && !router->GetRoutedPrefixes().empty();
    });
  }
};

TEST_F(HealthReporterTest, SlowRouterWithdrawsItsRoutesUntilTheHoldDownEnds) {
  DelayNodes({GetEndpoint(PeerKind::kRouter, 0)});
  network.RunFor(3s);
  EXPECT_TRUE(routers[0]->GetStatus().is_impaired);
  EXPECT_FALSE(routers[0]->ShouldExportRoutes());
  DelayNodes({});
  network.RunFor(4s);
  EXPECT_EQ(CountAnnouncingRouters(), kRouterCount - 1);
  network.RunFor(5s);
  EXPECT_FALSE(routers[0]->GetStatus().is_impaired);
  EXPECT_EQ(CountAnnouncingRouters(), kRouterCount);
}

TEST_F(HealthReporterTest, RouterThatMostShardsAvoidWithdrawsItsRoutesEarly) {
  DelayNodes({GetEndpoint(PeerKind::kRouter, 0)});
  network.RunFor(1200ms);
  EXPECT_EQ(CountAnnouncingRouters(), kRouterCount - 1);
}

TEST_F(HealthReporterTest, NoRouterStartsAWithdrawalAfterAllLinksHaveRecovered) {
  for (const int router : {0, 1, 2, 0, 1, 0}) {
    DelayNodes({GetEndpoint(PeerKind::kRouter, router)});
    network.RunFor(3s);
    DelayNodes({});
    network.RunFor(7s);
  }
  for (int step = 0, previous_count = 0; step < 600; ++step) {
    network.RunFor(100ms);
    const int count = CountAnnouncingRouters();
    ASSERT_GE(count, std::exchange(previous_count, count)) << "step " << step;
  }
}

TEST_F(HealthReporterTest, RoutersThatAreAllSlowDoNotAllWithdrawTheirRoutes) {
  DelayNodes({GetEndpoint(PeerKind::kRouter, 0), GetEndpoint(PeerKind::kRouter, 1),
              GetEndpoint(PeerKind::kRouter, 2)});
  network.RunFor(500ms);  // The links are down until the first delayed heartbeats arrive.
  for (int step = 0; step < 300; ++step) {
    if (step == 100) DelayNodes({});
    network.RunFor(50ms);
    ASSERT_GE(CountAnnouncingRouters(), kRouterCount - 1) << "step " << step;
  }
}

TEST_F(HealthReporterTest, ImpairedPeerIsADetourForADegradedLink) {
  const Ipv4Address host = GetEndpoint(PeerKind::kHost, 0).address;
  DelayNodes({GetEndpoint(PeerKind::kRouter, 1), GetEndpoint(PeerKind::kRouter, 2)});
  network.RunFor(3s);
  network.SetFilter([host](wire::TestNetwork::Transmission& sent) {
    if (sent.source.address == GetEndpoint(PeerKind::kRouter, 0).address &&
        sent.destination.address == host) {
      sent.delay = 700ms;
    }
    return true;
  });
  network.RunFor(3s);
  ASSERT_TRUE(routers[1]->GetStatus().is_impaired && routers[2]->GetStatus().is_impaired);
  EXPECT_EQ(ExchangePackets(100ms).lost_count, 0);
}

TEST_F(HealthReporterTest, SlowShardsMakeNoRouterWithdrawItsRoutes) {
  DelayNodes({GetEndpoint(PeerKind::kShard, 0), GetEndpoint(PeerKind::kShard, 1)});
  network.RunFor(500ms);  // The links are down until the first delayed heartbeats arrive.
  for (int step = 0; step < 300; ++step) {
    if (step == 100) DelayNodes({});
    network.RunFor(50ms);
    ASSERT_EQ(CountAnnouncingRouters(), kRouterCount);
  }
}

TEST_F(HealthReporterTest, RouterThatWasCutOffAnnouncesItsRoutesDuringItsHoldDown) {
  network.SetFilter([](wire::TestNetwork::Transmission& sent) {
    return sent.destination.address != GetEndpoint(PeerKind::kRouter, 0).address;
  });
  network.RunFor(2s);
  network.SetFilter(nullptr);
  network.RunFor(3s);
  EXPECT_TRUE(routers[0]->GetStatus().is_impaired);
  EXPECT_EQ(CountAnnouncingRouters(), kRouterCount);
}

TEST_F(HealthReporterTest, StoppedUpstreamPeerIsNoPacketLoss) {
  network.SetCore(GetEndpoint(PeerKind::kUpstream, 0), nullptr);
  network.RunFor(2s);
  const wire::Link& link = *shards[0]->links.FindLink(wire::MakePeerId(RouterId{0}, 0));
  EXPECT_FALSE(link.HasPeerSignal(wire::LinkSignal::kPacketLoss));
}

TEST_F(HealthReporterTest, ShardSpreadsTheFlowsOfASlowRouterOverAllOthers) {
  DelayNodes({GetEndpoint(PeerKind::kRouter, 0)});
  network.RunFor(2s);
  const wire::RouterWorkerId ingress = wire::ToRouterWorkerId(wire::MakePeerId(RouterId{0}, 0));
  std::array<int, kRouterCount> flow_counts{};
  for (uint32_t index = 0; index < 200; ++index) {
    const auto packet = packet::BuildPacket(
        {.source = kTestPublic, .destination = {{kTestServer.address.value + index}, 443}});
    ++flow_counts.at(shards[0]->announcer.SelectLink(ingress, packet)->GetPeer().node);
  }
  EXPECT_EQ(flow_counts[0], 0);
  EXPECT_NEAR(flow_counts[1], flow_counts[2], 50);
}

}  // namespace
}  // namespace shardnat::router
