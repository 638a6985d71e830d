// One sender's flood leaves the others a part of a router's hold queue and ICMP errors.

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
};

TEST_F(RouterIsolationTest, FloodLeavesRoomInTheHoldQueueForAnotherTenant) {
  EXPECT_LT(SendDatagrams(TenantId{1}, 1000), 1000);
  EXPECT_EQ(SendDatagrams(TenantId{2}, 20), 20);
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
