#include "packet/segmenter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "packet/checksum.h"
#include "packet/testing/example_endpoints.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::packet {
namespace {

using ::testing::ElementsAreArray;

TEST(SegmenterTest, SplitsTcpAndUdp) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    const auto build_segment = [&](uint8_t flags, uint32_t sequence, const char* payload,
                                   uint16_t ip_id) {
      return BuildPacket({.protocol = protocol,
                          .source = kExampleVm,
                          .destination = kExampleServer,
                          .tcp_flags = flags,
                          .sequence = sequence,
                          .payload = payload,
                          .ip_id = ip_id,
                          .tcp_options = {1}});
    };
    Segmenter segmenter;
    ASSERT_TRUE(segmenter.AddPacket(
        build_segment(tcp::kAck | tcp::kCwr | tcp::kFin | tcp::kPsh, 10, "aaabbbc", 1),
        {protocol == Protocol::kTcp ? Offload::Kind::kTcp : Offload::Kind::kUdp, 3}));
    const auto packets = segmenter.GetPackets();
    ASSERT_EQ(packets.size(), 3);
    EXPECT_THAT(build_segment(tcp::kAck | tcp::kCwr, 10, "aaa", 1), ElementsAreArray(packets[0]));
    EXPECT_THAT(build_segment(tcp::kAck, 13, "bbb", 2), ElementsAreArray(packets[1]));
    EXPECT_THAT(build_segment(tcp::kAck | tcp::kFin | tcp::kPsh, 16, "c", 3),
                ElementsAreArray(packets[2]));
  }
}

TEST(SegmenterTest, CompletesPartialChecksum) {
  const PacketBuffer expected = BuildPacket({.source = kExampleVm, .payload = "odd"});
  PacketBuffer partial = expected;
  Store16(&partial[20 + tcp::kChecksumOffset],
          SumPseudoHeader(partial.data(), partial.size() - 20));
  Segmenter segmenter;
  ASSERT_TRUE(segmenter.AddPacket(
      partial,
      {.needs_checksum = true, .checksum_start = 20, .checksum_offset = tcp::kChecksumOffset}));
  EXPECT_THAT(expected, ElementsAreArray(segmenter.GetPackets()[0]));
}

TEST(SegmenterTest, RejectsOffloadThatDoesNotFitPacket) {
  const PacketBuffer packet = BuildPacket({.payload = std::string(9000, 'x')});
  Segmenter segmenter;
  EXPECT_FALSE(segmenter.AddPacket(packet, {Offload::Kind::kTcp, 0}));
  EXPECT_FALSE(segmenter.AddPacket(packet, {Offload::Kind::kTcp, 1}));
  EXPECT_FALSE(segmenter.AddPacket(packet, {Offload::Kind::kUdp, 1000}));
  EXPECT_FALSE(segmenter.AddPacket(packet, {.needs_checksum = true, .checksum_start = 9039}));
  EXPECT_TRUE(segmenter.GetPackets().empty());
}

TEST(SegmenterTest, HoldsWorstCasePacketWhileItHasRoom) {
  Segmenter segmenter;
  for (int count = 0; count < 4; ++count)
    segmenter.AddPacket(PacketBuffer(ipv4::kMaxPacketSize), {});
  ASSERT_TRUE(segmenter.HasRoom());
  const std::vector<uint8_t> options(40, 1);
  EXPECT_TRUE(segmenter.AddPacket(
      BuildPacket(
          {.payload = std::string(65'415, 'x'), .ip_options = options, .tcp_options = options}),
      {Offload::Kind::kTcp, 8}));
  EXPECT_FALSE(segmenter.HasRoom());
  segmenter.Clear();
  EXPECT_TRUE(segmenter.HasRoom());
}

}  // namespace
}  // namespace shardnat::packet
