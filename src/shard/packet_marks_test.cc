// A host's marks, and the copy flag, on their way through shards.

#include <gtest/gtest.h>

#include "packet/ip_header.h"
#include "shard/testing/test_data_path.h"
#include "tunnel/lookup_message.h"

namespace shardnat::shard {
namespace {

using tunnel::Buffer;
using tunnel::ConnectionNumber;
using tunnel::PacketMarks;

class PacketMarksTest : public testing::Test {
 protected:
  void SetUp() override { worker_.WriteVmRecord(flow_); }

  // Sends `input` as a lookup, and returns what a slice then receives.
  std::vector<StoredInput> RelayLookup(const SliceInput& input) {
    worker_.sent_datagrams.clear();
    worker_.path.output().SendToSlice(worker_.now, input, fastpath::kTestRouterEndpoint);
    worker_.RunFor(0s);
    std::vector<StoredInput> inputs;
    const Buffer train = worker_.sent_datagrams.back().second;
    for (Bytes remaining = train; !remaining.empty();) {
      const auto header = tunnel::ReadHeader<tunnel::SliceMessageHeader>(remaining).value();
      const Bytes packet = tunnel::DecodeLookup(header, remaining.subspan(sizeof(header)))->packet;
      const size_t size = remaining.size() - packet.size() + packet::ipv4::GetTotalSize(packet);
      EXPECT_LE(size, GetMtu() + tunnel::kMaxHeaderSize);
      worker_.ReceiveDatagram({remaining.begin(), remaining.begin() + std::ptrdiff_t(size)});
      inputs.push_back(worker_.slice_inputs.at(0));
      remaining = remaining.subspan(size);
    }
    return inputs;
  }
  size_t GetMtu() const { return worker_.config.slice.nat.tunnel_mtu; }

  TestDataPath worker_;
  const fastpath::TestFlow flow_{0, packet::Protocol::kUdp};
  const PacketMarks numbered_{
      ConnectionNumber::Make(flow_.attachment.move_counter, ConnectionNumber::kMaxCounter - 5),
      /*is_previous_closed=*/true};
};

TEST_F(PacketMarksTest, MarksReachTheFirstSliceAndTheNext) {
  for (const PacketMarks& marks : {PacketMarks(), numbered_, PacketMarks{.is_first_data = true},
                                   PacketMarks{.is_answered = true, .flow_tag = 0x8765'4321}}) {
    tunnel::AttachedHeader header{.hop = {.slice = SliceId{0}}, .attachment = flow_.attachment};
    header.SetMarks(marks);
    Buffer datagram;
    tunnel::AppendAttachedDatagram(tunnel::Type::kOutbound, header, flow_.GetLocation().key,
                                   flow_.BuildOutboundPacket(), datagram);
    worker_.ReceiveDatagram(datagram);
    const StoredInput first = worker_.slice_inputs.at(0);
    EXPECT_EQ(first.GetView().header.marks, marks);
    EXPECT_EQ(RelayLookup(first.GetView()).at(0).GetView().header.marks, marks);
  }
}

TEST_F(PacketMarksTest, OnlyTheStartOfALargePacketIsFirstData) {
  constexpr uint32_t kFirstSequence = UINT32_MAX - 1;
  const fastpath::TestFlow flow(0, packet::Protocol::kTcp);
  for (const uint32_t offset : {0, 3, 4, 1000}) {
    tunnel::AttachedHeader header{.hop = {.slice = SliceId{0}}, .attachment = flow.attachment};
    header.SetMarks({.is_first_data = true, .flow_tag = 7});
    header.stamp.SetRange({kFirstSequence, /*size=*/2000});
    Buffer datagram;
    tunnel::AppendAttachedDatagram(
        tunnel::Type::kOutbound, header, flow.GetLocation().key,
        flow.BuildOutboundPacket({.sequence = kFirstSequence + offset, .payload = "x"}), datagram);
    worker_.ReceiveDatagram(datagram);
    EXPECT_EQ(worker_.slice_inputs.at(0).GetView().header.marks.is_first_data, offset <= 3);
    EXPECT_EQ(worker_.slice_inputs.at(0).GetView().header.marks.flow_tag, 7);
    EXPECT_EQ(worker_.slice_inputs.at(0).GetView().header.map_version, 0);
  }
}

TEST_F(PacketMarksTest, LookupOfAFullPacketIsFragmentedOnlyIfItsHeaderIsLong) {
  const auto bytes = flow_.BuildOutboundPacket({.payload = std::string(GetMtu() - 28, 'x')});
  SliceInput input{.header = {.vm = flow_.attachment.vm, .slice = SliceId{0}}, .bytes = bytes};
  std::ranges::fill(input.header.route, SliceId{1});
  input.header.route_length = 4;
  EXPECT_EQ(RelayLookup(input).size(), 1);
  input.header.route_length = 2;
  input.header.marks.flow_tag = 7;
  EXPECT_EQ(RelayLookup(input).size(), 1);

  input.header.route_length = tunnel::kMaxRouteLength;
  input.header.marks = numbered_;
  const std::vector<StoredInput> fragments = RelayLookup(input);
  ASSERT_EQ(fragments.size(), 2);
  size_t size = packet::ipv4::kMinHeaderSize;
  for (const StoredInput& fragment : fragments) {
    EXPECT_EQ(fragment.GetView().header.route, input.header.route);
    EXPECT_EQ(fragment.GetView().header.marks, numbered_);
    EXPECT_TRUE(fragment.GetView().header.is_split);
    size += fragment.GetView().bytes.size() - packet::ipv4::kMinHeaderSize;
  }
  EXPECT_EQ(size, bytes.size());
}

TEST_F(PacketMarksTest, FastPathDeliveryInheritsOnlyTheCopyFlag) {
  worker_.AddSession(flow_);
  for (const uint8_t copy_flag : {uint8_t{0}, tunnel::HopHeader::kCopyFlag}) {
    Buffer datagram = flow_.EncapsulateInbound(flow_.BuildInboundPacket());
    datagram[offsetof(tunnel::HopHeader, flags)] = copy_flag | tunnel::HopHeader::kKeptCopyUnit;
    worker_.ReceiveDatagram(datagram);
    EXPECT_EQ(tunnel::ReadHeader<tunnel::HopHeader>(worker_.sent_datagrams.at(0).second)->flags,
              copy_flag);
  }
}

TEST(ConnectionNumberTest, MoveCounterOutranksTheCounter) {
  EXPECT_LT(ConnectionNumber(), ConnectionNumber::Make(0, 1));
  EXPECT_LT(ConnectionNumber::Make(1, 0xffff'ffff), ConnectionNumber::Make(1, 0x1'0000'0000));
  EXPECT_LT(ConnectionNumber::Make(1, ConnectionNumber::kMaxCounter), ConnectionNumber::Make(2, 1));
}

}  // namespace
}  // namespace shardnat::shard
