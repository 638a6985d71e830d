#include "upstream/upstream_peer.h"

#include <gtest/gtest.h>

#include "router/testing/test_fabric.h"

namespace shardnat::upstream {
namespace {

class UpstreamPeerTest : public ::testing::Test, public router::TestFabric {
 protected:
  void SendReply(size_t packet_size, bool dont_fragment) {
    SendFromInternet({.source = router::kTestServer,
                      .destination = router::kTestPublic,
                      .payload = std::string(packet_size - 40, 'x'),
                      .dont_fragment = dont_fragment});
  }
};

TEST_F(UpstreamPeerTest, AnswersPacketOverTheTunnelMtuWithIcmp) {
  SendReply(1400, true);
  SendReply(1401, true);
  EXPECT_EQ(vm_devices[0].packets.size(), 1);
  ASSERT_EQ(internet.packets.size(), 1);
  const packet::PacketView error = packet::ParsePacket(internet.packets[0]);
  ASSERT_EQ(error.kind, packet::PacketKind::kIcmpError);
  EXPECT_EQ(Load16(&error.GetTransportBytes()[packet::icmp::kMtuOffset]), 1400);
}

TEST_F(UpstreamPeerTest, FragmentsPacketThatAllowsIt) {
  SendReply(1500, false);
  EXPECT_EQ(vm_devices[0].packets.size(), 2);
  EXPECT_TRUE(internet.packets.empty());
}

TEST_F(UpstreamPeerTest, PacketForUnassignedAddressWaitsOnlyWhileRoutersStart) {
  const packet::PacketSpec spec{.source = router::kTestServer,
                                .destination = *ParseEndpoint("198.18.9.9:80")};
  SendFromInternet(spec);
  EXPECT_EQ(GetRouterDropCount("no_route"), 0);
  network.RunFor(1100ms);
  EXPECT_EQ(GetRouterDropCount("no_route"), 1);
  SendFromInternet(spec);
  EXPECT_EQ(GetRouterDropCount("no_route"), 2);
}

TEST_F(UpstreamPeerTest, FollowsANewRouterListWithoutLoss) {
  for (const wire::RouterAddress& router : config.routers) {
    upstream->SetRouters({&router, 1});
    EXPECT_EQ(ExchangePackets(3s).lost_count, 0);
    EXPECT_EQ(upstream->GetStatus().links.links.size(), 1);
    upstream->SetRouters(config.routers);
    EXPECT_EQ(ExchangePackets(200ms).lost_count, 0);
  }
}

}  // namespace
}  // namespace shardnat::upstream
