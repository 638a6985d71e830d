// One sender's flood leaves the others a part of a router's socket, hold queue and ICMP errors.

#include <gtest/gtest.h>

#include "fabric/router.h"
#include "packet/testing/packet_builder.h"
#include "wire/testing/test_peer.h"

namespace shardnat::fabric {
namespace {

constexpr RouterId kIsolatedRouter{7};
constexpr Endpoint kIsolatedRouterEndpoint =
    wire::GetTestEndpoint(wire::MakePeerId(kIsolatedRouter, 0));

class RouterIsolationTest : public testing::Test, private PacketSink {
 protected:
  // Returns how many the router holds. It has no route.
  uint64_t SendDatagrams(TenantId tenant, int count) {
    const uint64_t held_count = router_.GetStatus().counters.at("frames_held");
    tunnel::Buffer datagram(200);
    StoreUnaligned(datagram.data(), tunnel::AttachedHeader{.hop = {.slice = SliceId{99}},
                                                           .attachment = {.tenant = tenant}});
    const std::vector<Datagram> datagrams(count, {{}, SocketIndex::kSecondary, datagram});
    router_.Receive(network_.GetTime(), datagrams);
    return router_.GetStatus().counters.at("frames_held") - held_count;
  }

  // Returns how many of these segments, which have waited in the socket together, the router tries
  // to forward. Each has its own flow.
  uint64_t SendDelayedSegments(TenantId tenant, uint8_t tcp_flags, int count,
                               Duration wait_time = 600ms) {
    const auto count_attempts = [&] {
      const RouterStatus status = router_.GetStatus();
      return status.counters.at("frames_held") + status.drops.at("hold_queue_full");
    };
    const uint64_t previous_count = count_attempts();
    for (int index = 0; index < count; ++index) {
      tunnel::Buffer datagram =
          packet::BuildPacket({.source = {.port = ++source_port_}, .tcp_flags = tcp_flags});
      datagram.insert(datagram.begin(), sizeof(tunnel::AttachedHeader), 0);
      StoreUnaligned(datagram.data(), tunnel::AttachedHeader{.attachment = {.tenant = tenant}});
      router_.Receive(poll_time_,
                      std::vector<Datagram>(1, {{}, SocketIndex::kSecondary, datagram, wait_time}));
    }
    return count_attempts() - previous_count;
  }

  void SendRepliesOfOneFlow(int count) {
    const packet::PacketBuffer packet = packet::BuildPacket({});
    router_.ReceivePlainPackets(poll_time_, poll_time_, std::vector<Bytes>(count, packet));
  }

  void ReportFullSocket() { router_.SetBufferUtilization(1); }

  void PollFor(Duration duration, InputState input_state) {
    for (const Time end = poll_time_ + duration; poll_time_ < end;) {
      router_.Poll(poll_time_ += 1ms, input_state);
    }
  }

  // Returns the number of ICMP errors.
  size_t SendOversizePackets(uint8_t source_octet, int count) {
    const packet::PacketBuffer packet =
        packet::BuildPacket({.source = {Ipv4Address::FromOctets(203, 0, 113, source_octet), 443},
                             .destination = {Ipv4Address::FromOctets(198, 18, 0, 4), 5000},
                             .payload = std::string(1460, 'x')});
    router_.ReceivePlainPackets(network_.GetTime(), network_.GetTime(),
                                std::vector<Bytes>(count, packet));
    return std::exchange(error_count_, 0);
  }

 private:
  void WritePacket(Bytes /*packet*/) override { ++error_count_; }

  const Settings settings_{
      .id = kIsolatedRouter, .cluster_keys = {wire::kTestKey}, .hold_queue_bytes = 100'000};
  wire::TestNetwork network_;
  nat::Arena arena_;
  Router router_{settings_, TableSet::Allocate(settings_, arena_),
                 Random(1), network_.GetSender(kIsolatedRouterEndpoint),
                 network_,  this};
  size_t error_count_ = 0;
  uint16_t source_port_ = 0;
  Time poll_time_ = network_.GetTime();
};

TEST_F(RouterIsolationTest, FloodLeavesRoomInTheHoldQueueForAnotherTenant) {
  EXPECT_LT(SendDatagrams(TenantId{1}, 1000), 1000);
  EXPECT_EQ(SendDatagrams(TenantId{2}, 20), 20);
}

TEST_F(RouterIsolationTest, OnlyASaturatedWorkerLimitsATenantToItsShareOfTheSocket) {
  EXPECT_EQ(SendDelayedSegments(TenantId{1}, packet::tcp::kSyn, 10'000, 300ms), 10'000);
  PollFor(200ms, InputState::kBacklogged);
  ReportFullSocket();
  const uint64_t flood_count = SendDelayedSegments(TenantId{1}, packet::tcp::kAck, 10'000, 300ms);
  const uint64_t syn_count = SendDelayedSegments(TenantId{2}, packet::tcp::kSyn, 100, 300ms);
  EXPECT_LT(flood_count, 1000);
  EXPECT_EQ(syn_count, 100);
}

TEST_F(RouterIsolationTest, SustainedBacklogLimitsATenantToItsShareOfTheSocket) {
  EXPECT_EQ(SendDelayedSegments(TenantId{1}, packet::tcp::kSyn, 10'000), 10'000);
  PollFor(200ms, InputState::kBacklogged);
  EXPECT_EQ(SendDelayedSegments(TenantId{1}, packet::tcp::kAck, 10'000), 10'000);
  PollFor(2s, InputState::kBacklogged);
  EXPECT_LT(SendDelayedSegments(TenantId{1}, packet::tcp::kAck, 10'000), 1000);
  EXPECT_EQ(SendDelayedSegments(TenantId{2}, packet::tcp::kSyn, 100), 100);
}

TEST_F(RouterIsolationTest, FullSocketCostsOnlySynsAndAdmissionRecovers) {
  PollFor(200ms, InputState::kBacklogged);
  for (uint32_t tenant = 10; tenant < 110; ++tenant) {
    ASSERT_EQ(SendDelayedSegments(TenantId{tenant}, packet::tcp::kAck, 100), 100);
  }
  EXPECT_LT(SendDelayedSegments(TenantId{1}, packet::tcp::kSyn, 200), 100);
  PollFor(1s, InputState::kDrained);
  EXPECT_NEAR(SendDelayedSegments(TenantId{1}, packet::tcp::kSyn, 200), 100, 2);
  PollFor(1s, InputState::kDrained);
  EXPECT_EQ(SendDelayedSegments(TenantId{1}, packet::tcp::kSyn, 10'000), 10'000);
}

TEST_F(RouterIsolationTest, DownloadThatSaturatesTheWorkerCostsNoSyn) {
  PollFor(200ms, InputState::kBacklogged);
  SendRepliesOfOneFlow(10'000);
  EXPECT_EQ(SendDelayedSegments(TenantId{1}, packet::tcp::kSyn, 3000), 3000);
}

TEST_F(RouterIsolationTest, FloodOfOversizePacketsLeavesIcmpErrorsForOtherSources) {
  EXPECT_EQ(SendOversizePackets(1, 20'000), 1000);
  EXPECT_EQ(SendOversizePackets(2, 10), 10);
  size_t total_count = 1010;
  for (uint8_t octet = 3; octet < 30; ++octet) total_count += SendOversizePackets(octet, 1000);
  EXPECT_EQ(total_count, 10'000);
}

}  // namespace
}  // namespace shardnat::fabric
