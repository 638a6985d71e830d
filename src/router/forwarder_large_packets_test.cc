#include <gtest/gtest.h>

#include "router/testing/test_fabric.h"

namespace shardnat::router {
namespace {

using packet::PacketBuffer;
using packet::PacketSpec;
using wire::PeerKind;

constexpr uint16_t kSegmentSize = 1360;
constexpr size_t kSegmentCount = 45;

void AppendSegments(const packet::LargePacket& packet, std::vector<PacketBuffer>& segments) {
  WriteSegments(packet, [&](size_t size) { return MutableBytes(segments.emplace_back(size)); });
}

struct SegmentingRecorder : PacketRecorder {
  bool AcceptsLargePackets() const override { return true; }
  void WriteLargePacket(MutableBytes bytes, uint16_t segment_size) override {
    AppendSegments({packet::ParsePacket(bytes), segment_size}, packets);
  }
};

// Every router has an uplink device, and there is no upstream peer.
class LargePacketTest : public ::testing::Test, public TestFabric {
 protected:
  LargePacketTest() {
    network.SetMaxBatchSize(64);
    network.SetCore(GetEndpoint(PeerKind::kUpstream, 0), nullptr);
    RestartRouters();
    for (int number = 0; payload_.size() < 60'000; ++number) payload_ += std::to_string(number);
  }

  void RestartRouters() {
    for (int router = 0; router < kRouterCount; ++router) StartRouter(router, &uplink_);
    network.RunFor(1s);
  }

  bool TrySendOutbound(PacketSpec spec = {}, uint16_t segment_size = kSegmentSize,
                       VmId vm = kTestVm) {
    if (spec.source == Endpoint()) spec.source = kTestInside;
    spec.destination = kTestServer;
    if (spec.payload.empty()) spec.payload = payload_;
    const PacketBuffer bytes = BuildPacket(spec);
    return hosts[0]->TryReceiveLargeFromVm(network.GetTime(), vm,
                                           {packet::ParsePacket(bytes), segment_size});
  }

  bool TrySendInbound(int router, PacketSpec spec = {}, uint16_t segment_size = kSegmentSize) {
    spec.source = kTestServer;
    spec.destination = kTestPublic;
    spec.payload = payload_;
    const PacketBuffer bytes = BuildPacket(spec);
    return routers[router]->TryReceiveLargeFromUplink(network.GetTime(),
                                                      {packet::ParsePacket(bytes), segment_size});
  }

  // Expects `recorder` to get `payload_` once, in order, and clears it.
  void ExpectPayload(PacketRecorder& recorder) {
    network.RunFor(200ms);
    EXPECT_EQ(recorder.packets.size(), kSegmentCount);
    std::string received;
    for (const PacketBuffer& bytes : std::exchange(recorder.packets, {})) {
      const packet::PacketView segment = packet::ParsePacket(bytes);
      ASSERT_TRUE(segment.IsValid());
      EXPECT_EQ(segment.GetTcpSequence(), received.size());
      received += AsStringView(segment.GetPayload());
    }
    EXPECT_EQ(received, payload_);
  }

  SegmentingRecorder uplink_;
  std::string payload_;
};

TEST_F(LargePacketTest, ShardGetsOneStubInEachDirection) {
  ASSERT_TRUE(TrySendOutbound());
  ASSERT_TRUE(TrySendInbound(0));
  ExpectPayload(uplink_);
  for (const PacketBuffer& bytes : vm_devices[0].packets)
    EXPECT_TRUE(packet::HasValidChecksums(bytes));
  ExpectPayload(vm_devices[0]);
  EXPECT_EQ(shards[0]->packet_count, 2);
}

TEST_F(LargePacketTest, OwnerCrashLosesNoSegment) {
  shards[0].reset();
  ASSERT_TRUE(TrySendOutbound());
  ASSERT_TRUE(TrySendInbound(0));
  ExpectPayload(uplink_);
  ExpectPayload(vm_devices[0]);
}

TEST_F(LargePacketTest, SegmentsPassThroughAPeerIfTheHostLinkIsCut) {
  network.SetFilter([](wire::TestNetwork::Transmission& sent) {
    return sent.source.address != GetEndpoint(PeerKind::kRouter, 0).address ||
           sent.destination.address != GetEndpoint(PeerKind::kHost, 0).address;
  });
  network.RunFor(500ms);
  ASSERT_TRUE(TrySendInbound(0));
  ExpectPayload(vm_devices[0]);
}

TEST_F(LargePacketTest, ShardGetsEachSegmentThatMayBeFragmented) {
  ASSERT_TRUE(TrySendOutbound({.dont_fragment = false}));
  ExpectPayload(uplink_);
  EXPECT_EQ(shards[0]->packet_count, kSegmentCount);
}

TEST_F(LargePacketTest, FinFollowsTheMergedSegments) {
  ASSERT_TRUE(TrySendOutbound({.tcp_flags = packet::tcp::kAck | packet::tcp::kFin}));
  ExpectPayload(uplink_);
  EXPECT_EQ(shards[0]->packet_count, 2);
}

TEST_F(LargePacketTest, NeverMergesTheSegmentsOfTwoTenants) {
  constexpr VmId kOtherVm{9999};
  ASSERT_TRUE(hosts[0]
                  ->AttachVm(wire::SignAttachment(
                      wire::kTestKey, {kOtherVm, TenantId{9999}, kTestInsideAddress, HostId{0}, 0}))
                  .ok());
  for (int router = 1; router < kRouterCount; ++router) {
    network.SetCore(GetEndpoint(PeerKind::kRouter, router), nullptr);
  }
  network.RunFor(500ms);
  ASSERT_TRUE(TrySendOutbound({.payload = std::string(4000, 'a')}, 1000));
  ASSERT_TRUE(
      TrySendOutbound({.sequence = 4000, .payload = std::string(4000, 'b')}, 1000, kOtherVm));
  network.RunFor(10ms);
  EXPECT_EQ(shards[0]->packet_count, 2);
}

TEST_F(LargePacketTest, FallsBackToSegmentsWithoutAStore) {
  config.payload_store_bytes = 0;
  RestartRouters();
  EXPECT_FALSE(TrySendInbound(0));
  ASSERT_TRUE(TrySendOutbound());
  ExpectPayload(uplink_);
}

TEST_F(LargePacketTest, RefusesWhatNeedsTheChecksOfSingleSegments) {
  EXPECT_FALSE(TrySendOutbound({}, kSegmentSize + 1));
  EXPECT_FALSE(TrySendOutbound({.source = kTestPublic}));
  EXPECT_FALSE(TrySendInbound(0, {}, kSegmentSize + 1));
  EXPECT_FALSE(TrySendInbound(0, {.ttl = 1}));
  EXPECT_FALSE(TrySendInbound(0, {.protocol = packet::Protocol::kUdp}));
  EXPECT_FALSE(TrySendInbound(0, {.tcp_flags = packet::tcp::kSyn | packet::tcp::kAck}));
}

}  // namespace
}  // namespace shardnat::router
