#include "host/host_agent.h"

#include <gmock/gmock.h>

#include <set>

#include "router/testing/test_fabric.h"

namespace shardnat::host {
namespace {

using router::kTestInside;
using router::kTestServer;
using router::kTestSlice;
using router::kTestTenant;
using router::kTestVm;

class HostAgentTest : public ::testing::Test, public router::TestFabric {
 protected:
  wire::Link& GetShardLink() { return *shards[0]->announcer.SelectLink(wire::kNoRouterWorker); }
  // Returns the slice at which the packet arrives.
  SliceId SendSegment(uint16_t inside_port, uint8_t tcp_flags) {
    SendFromVm(0, {.source = {kTestInside.address, inside_port},
                   .destination = kTestServer,
                   .tcp_flags = tcp_flags});
    return shards[0]->last_outbound.slice;
  }
  int CountHostsWithMap(MapVersion version) {
    return std::ranges::count(hosts, version,
                              [](auto& host) { return host->GetStatus().map_version; });
  }
};

TEST_F(HostAgentTest, RefusesAttachmentOfAnotherHostAndUnknownDetach) {
  EXPECT_THAT(hosts[1]->AttachVm(MakeAttachment(0, 0)).ToString(),
              ::testing::HasSubstr("is for host-0"));
  EXPECT_TRUE(absl::IsNotFound(hosts[1]->DetachVm(kTestVm)));
}

TEST_F(HostAgentTest, DropsSpoofedSource) {
  SendFromVm(0, {.source = router::kTestPublic, .destination = kTestServer});
  EXPECT_EQ(hosts[0]->GetStatus().drops.at("spoofed_source"), 1);
}

TEST_F(HostAgentTest, FloodOfOversizePacketsDoesNotSuppressPathMtuDiscovery) {
  const packet::PacketBuffer oversize = packet::BuildPacket(
      {.source = kTestInside, .destination = kTestServer, .payload = std::string(1460, 'x')});
  const std::vector<Bytes> flood(20'000, oversize);
  hosts[0]->ReceiveFromVm(network.GetTime(), kTestVm, flood);
  EXPECT_EQ(vm_devices[0].packets.size(), flood.size());
}

TEST_F(HostAgentTest, DeliversOnlyToTheAttachedTenantAndAddress) {
  GetShardLink().SendFrame(
      wire::DeliveryHeader{kTestVm, TenantId{9}, 1, kTestSlice},
      packet::BuildPacket({.source = kTestServer, .destination = kTestInside}));
  GetShardLink().SendFrame(
      wire::DeliveryHeader{kTestVm, kTestTenant, 1, kTestSlice},
      packet::BuildPacket({.source = kTestServer, .destination = kTestServer}));
  network.RunFor(1ms);
  EXPECT_TRUE(vm_devices[0].packets.empty());
  EXPECT_EQ(hosts[0]->GetStatus().drops.at("wrong_recipient"), 2);
}

TEST_F(HostAgentTest, RedirectAppliesToOneFlowUntilItsNextSyn) {
  constexpr SliceId kHolder{8};
  shards[0]->announcer.Announce({kHolder, *ParseIpv4Prefix("198.18.1.0/30"), 1});
  GetShardLink().SendFrame(wire::RedirectHeader{kTestVm, kTestServer.address, 1000,
                                                kTestServer.port, kHolder,
                                                ToNumber(packet::Protocol::kTcp)});
  network.RunFor(1ms);
  EXPECT_EQ(SendSegment(1000, packet::tcp::kAck), kHolder);
  EXPECT_EQ(SendSegment(1001, packet::tcp::kAck), kTestSlice);
  EXPECT_EQ(SendSegment(1000, packet::tcp::kSyn), kTestSlice);
  EXPECT_EQ(SendSegment(1000, packet::tcp::kAck), kTestSlice);
}

// A slice drops a retransmission that has the send tick of a refused packet as a copy.
TEST_F(HostAgentTest, EachRetransmissionWithinTenSecondsHasItsOwnSendTick) {
  std::set<uint8_t> send_ticks;
  for (Duration elapsed = 0ms; elapsed <= 10s; elapsed += 100ms) {
    SendSegment(1000, packet::tcp::kSyn);
    ASSERT_TRUE(send_ticks.insert(shards[0]->last_outbound.send_tick).second);
    network.RunFor(100ms);
  }
}

TEST_F(HostAgentTest, MapThatNamesARemovedSliceStillReachesASlice) {
  shards[1]->OfferMap(2, SliceId{50});
  network.RunFor(5ms);
  EXPECT_EQ(SendSegment(1000, packet::tcp::kSyn), kTestSlice);
  EXPECT_EQ(shards[0]->last_outbound.map_version, 2);
}

TEST_F(HostAgentTest, MapDelayAppliesToEveryMapButTheFirst) {
  for (int host = 0; host < kHostCount; ++host) StartHost(host, 10s);
  network.RunFor(5ms);
  EXPECT_EQ(CountHostsWithMap(1), kHostCount);
  EXPECT_TRUE(hosts[0]->GetStatus().is_ready);
  shards[1]->OfferMap(2, kTestSlice);
  network.RunFor(2s);
  EXPECT_LT(CountHostsWithMap(2), kHostCount);
  network.RunFor(8010ms);
  EXPECT_EQ(CountHostsWithMap(2), kHostCount);
}

TEST_F(HostAgentTest, RoutersOfferANewMapToFewHostsAtATime) {
  shards[1]->OfferMap(2, kTestSlice);
  for (int step = 0; step < 10; ++step) {
    const auto previous_count = CountHostsWithMap(2);
    network.RunFor(500us);
    EXPECT_LE(CountHostsWithMap(2) - previous_count, 2);
  }
  EXPECT_EQ(CountHostsWithMap(2), kHostCount);
}

TEST_F(HostAgentTest, HoldsItsMapUntilTheGivenTime) {
  hosts[0]->HoldMapUntil(network.GetTime() + 1s);
  shards[1]->OfferMap(2, kTestSlice);
  network.RunFor(990ms);
  EXPECT_EQ(CountHostsWithMap(2), kHostCount - 1);
  network.RunFor(20ms);
  EXPECT_EQ(CountHostsWithMap(2), kHostCount);
}

TEST_F(HostAgentTest, DiscardsDeviceInputAfterALongStall) {
  network.SetPaused(GetEndpoint(wire::PeerKind::kHost, 0), true);
  network.RunFor(2s);
  network.SetPaused(GetEndpoint(wire::PeerKind::kHost, 0), false);
  SendSegment(1000, packet::tcp::kAck);
  EXPECT_EQ(hosts[0]->GetStatus().drops.at("stale_device_packet"), 1);
  EXPECT_EQ(ExchangePackets(10ms).lost_count, 0);
}

}  // namespace
}  // namespace shardnat::host
