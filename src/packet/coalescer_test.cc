#include "packet/coalescer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "packet/checksum.h"
#include "packet/segmenter.h"
#include "packet/testing/example_endpoints.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::packet {
namespace {

struct Output {
  PacketBuffer packet;
  Offload offload;
};

std::vector<Output> CoalescePackets(const std::vector<PacketBuffer>& packets) {
  std::vector<Output> outputs;
  const auto write = [&](Bytes bytes, const Offload& offload) {
    outputs.push_back({{bytes.begin(), bytes.end()}, offload});
  };
  Coalescer coalescer;
  for (const PacketBuffer& packet : packets) coalescer.AddPacket(packet, write);
  coalescer.Flush(write);
  return outputs;
}

TEST(CoalescerTest, MergesSegmentsAndLeavesPartialChecksum) {
  const auto outputs = CoalescePackets({BuildPacket({.source = kExampleServer, .payload = "aaa"}),
                                        BuildPacket({.source = kExampleServer,
                                                     .tcp_flags = tcp::kAck | tcp::kPsh,
                                                     .sequence = 3,
                                                     .payload = "bb"})});
  ASSERT_EQ(outputs.size(), 1);
  Offload offload = outputs[0].offload;
  EXPECT_EQ(offload.segment_size, 3);
  offload.kind = Offload::Kind::kNone;
  Segmenter segmenter;
  ASSERT_TRUE(segmenter.AddPacket(outputs[0].packet, offload));
  EXPECT_THAT(
      BuildPacket(
          {.source = kExampleServer, .tcp_flags = tcp::kAck | tcp::kPsh, .payload = "aaabb"}),
      ::testing::ElementsAreArray(segmenter.GetPackets()[0]));
}

TEST(CoalescerTest, SegmentingOutputRestoresEachFlowExactly) {
  for (const uint16_t flow_count : {1, 3, 12}) {
    Random random(flow_count);
    const auto draw_rare_event = [&] { return random.DrawBelow(200) == 0; };
    std::vector<uint32_t> sequences(flow_count, 0xffff'0000);
    std::vector<PacketBuffer> packets;
    std::map<uint16_t, std::vector<PacketBuffer>> expected;
    while (packets.size() < 3000) {
      const uint16_t port = random.DrawBelow(flow_count);
      PacketSpec spec{.source = {.port = port},
                      .sequence = sequences[port] + draw_rare_event(),
                      .ack = draw_rare_event(),
                      .window = draw_rare_event(),
                      .payload = std::string(draw_rare_event() ? random.DrawBelow(1400) : 1348,
                                             static_cast<char>(random())),
                      .ttl = draw_rare_event(),
                      .tos = draw_rare_event(),
                      .tcp_options = {8, 3, draw_rare_event()}};
      if (draw_rare_event()) spec.tcp_flags |= 1 << random.DrawBelow(8);
      sequences[port] += spec.payload.size();
      packets.push_back(BuildPacket(spec));
      packets.back().back() ^= draw_rare_event();  // A wrong checksum must stay wrong.
      expected[port].push_back(packets.back());
    }

    const auto outputs = CoalescePackets(packets);
    EXPECT_LT(outputs.size(), packets.size() / 2);
    std::map<uint16_t, std::vector<PacketBuffer>> restored;
    Segmenter segmenter;
    for (const Output& output : outputs) {
      ASSERT_TRUE(segmenter.AddPacket(output.packet, output.offload));
      for (const Bytes bytes : segmenter.GetPackets()) {
        PacketBuffer& packet =
            restored[ParsePacket(bytes).flow_source.port].emplace_back(bytes.begin(), bytes.end());
        Store16(&packet[ipv4::kIdOffset], 0);
        StoreIpChecksum(packet.data());
      }
      segmenter.Clear();
    }
    EXPECT_TRUE(restored == expected);
  }
}

TEST(CoalescerTest, FragmentableSegmentsMergeOnlyWithConsecutiveIds) {
  const auto count_outputs = [](uint16_t second_id) {
    return CoalescePackets(
               {BuildPacket({.payload = "aa", .ip_id = 0xffff, .dont_fragment = false}),
                BuildPacket(
                    {.sequence = 2, .payload = "bb", .ip_id = second_id, .dont_fragment = false})})
        .size();
  };
  EXPECT_EQ(count_outputs(0), 1);
  EXPECT_EQ(count_outputs(7), 2);
}

}  // namespace
}  // namespace shardnat::packet
