// The MAC that all segments of a large TCP packet share, and what a captured segment permits.

#include <gtest/gtest.h>
#include <sodium.h>

#include "base/random.h"
#include "packet/large_packet.h"
#include "packet/testing/example_endpoints.h"
#include "packet/testing/packet_builder.h"
#include "tunnel/datagram.h"

namespace shardnat::tunnel {
namespace {

namespace ipv4 = packet::ipv4;
namespace tcp = packet::tcp;

class RangeMacTest : public testing::Test {
 protected:
  static constexpr MacKey kKey{1, 2};
  static constexpr size_t kTcpOffset = ipv4::kMinHeaderSize;
  static constexpr uint16_t kHeadersSize = 52;
  static constexpr uint32_t kFirstSequence = 0xffff'ff00;  // The range wraps.

  // Signs a large packet once, and returns its segments.
  std::vector<Buffer> SignAndSegment(uint8_t flags, size_t payload_size, uint16_t segment_size) {
    large_ = packet::BuildPacket({.source = packet::kExampleVm,
                                  .destination = packet::kExampleServer,
                                  .tcp_flags = flags,
                                  .sequence = kFirstSequence,
                                  .ack = 77,
                                  .payload = std::string(payload_size, 'x'),
                                  .tcp_options = std::vector<uint8_t>(12, 1)});
    const packet::PacketView view = packet::ParsePacket(large_);
    header_ = {.stamp = {.send_time = 1000}};
    header_.SetMarks({.is_first_data = true});
    header_.stamp.SetRange(GetSequenceRange(view).value());
    header_.mac = ComputeRangeMac(kKey, header_.stamp, large_.data());
    std::vector<Buffer> segments;
    packet::WriteSegments({view, segment_size},
                          [&](size_t size) { return MutableBytes(segments.emplace_back(size)); });
    return segments;
  }
  bool IsAccepted(Bytes segment) const { return IsAuthentic(header_, kKey, segment); }

  Buffer large_;
  AttachedHeader header_;
};

TEST_F(RangeMacTest, EverySegmentHasTheMacOfItsLargePacket) {
  for (const uint8_t flags : {int{tcp::kAck}, tcp::kAck | tcp::kCwr | tcp::kPsh | tcp::kFin}) {
    const auto segments = SignAndSegment(flags, ipv4::kMaxPacketSize - kHeadersSize, 1348);
    ASSERT_EQ(segments.size(), 49);
    for (const Buffer& segment : segments) {
      EXPECT_TRUE(IsAccepted(segment));
      Buffer datagram;
      AppendAttachedDatagram(Type::kOutbound, header_, kKey, segment, datagram);
      EXPECT_EQ(ReadHeader<AttachedHeader>(datagram)->mac, header_.mac);
    }
    EXPECT_EQ(header_.GetMarks(), PacketMarks{.is_first_data = true});
  }
}

TEST_F(RangeMacTest, IsTheSipHashOfTheStampAndTheCommonFields) {
  SignAndSegment(tcp::kAck | tcp::kCwr | tcp::kPsh | tcp::kFin, 1000, 100);
  Buffer message(sizeof(Stamp));
  StoreUnaligned(message.data(), header_.stamp);
  message.insert(message.end(), large_.begin(), large_.begin() + 36);
  uint8_t* headers = &message[sizeof(Stamp)];
  for (const size_t offset : {2, 3, 4, 5, 10, 11, 24, 25, 26, 27}) headers[offset] = 0;
  headers[33] = tcp::kAck;
  Mac expected = 0;
  crypto_shorthash_siphash24(reinterpret_cast<uint8_t*>(&expected), message.data(), message.size(),
                             reinterpret_cast<const uint8_t*>(&kKey));
  EXPECT_EQ(header_.mac, expected);
}

TEST_F(RangeMacTest, SynsAndPacketsWithIpOptionsHaveNoRange) {
  for (const packet::PacketSpec& spec :
       {packet::PacketSpec{.tcp_flags = tcp::kSyn, .payload = "x"},
        packet::PacketSpec{.payload = "x", .ip_options = {1}},
        packet::PacketSpec{.protocol = packet::Protocol::kUdp, .payload = "x"},
        packet::PacketSpec{}}) {
    EXPECT_FALSE(GetSequenceRange(packet::ParsePacket(packet::BuildPacket(spec))).has_value());
  }
}

TEST_F(RangeMacTest, ChangedStampOrTruncatedSegmentIsRejected) {
  const Buffer segment = SignAndSegment(tcp::kAck, 1000, 100).front();
  for (size_t size = 0; size < kRangeHeadersSize; ++size) {
    EXPECT_FALSE(IsAccepted(Buffer(segment.data(), segment.data() + size))) << size;
  }
  auto* stamp = reinterpret_cast<uint8_t*>(&header_.stamp);
  for (size_t bit = 0; bit < 8 * sizeof(Stamp); ++bit) {
    stamp[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(IsAccepted(segment)) << bit;
    stamp[bit / 8] ^= 1 << bit % 8;
  }
}

TEST_F(RangeMacTest, AcceptedMutationIsAPartOfWhatTheVmSent) {
  constexpr int kPayloadSize = 300;
  Random random(1);
  for (const uint8_t flags : {int{tcp::kAck}, tcp::kAck | tcp::kFin}) {
    const auto segments = SignAndSegment(flags, kPayloadSize, 100);
    int accepted_count = 0;
    int fin_count = 0;
    for (int trial = 0; trial < 200'000; ++trial) {
      Buffer bytes = segments[random.DrawBelow(segments.size())];
      bytes.resize(kHeadersSize + 2 * kPayloadSize);
      const auto draw_near_an_end = [&] {
        return random.DrawBelow(4) * kPayloadSize / 3 + random.DrawBelow(5) - 2;
      };
      if (random.DrawBelow(2) == 0)
        Store32(&bytes[kTcpOffset + tcp::kSequenceOffset], kFirstSequence + draw_near_an_end());
      if (random.DrawBelow(2) == 0)
        Store16(&bytes[ipv4::kLengthOffset], kHeadersSize + draw_near_an_end());
      if (random.DrawBelow(2) == 0)
        bytes[kTcpOffset + tcp::kFlagsOffset] ^= 1 << random.DrawBelow(8);
      if (random.DrawBelow(2) == 0)
        bytes[random.DrawBelow(kHeadersSize)] ^= 1 << random.DrawBelow(8);
      if (!IsAccepted(bytes)) continue;

      ++accepted_count;
      const auto offset =
          static_cast<int32_t>(Load32(&bytes[kTcpOffset + tcp::kSequenceOffset]) - kFirstSequence);
      const int64_t end_offset =
          int64_t{offset} + Load16(&bytes[ipv4::kLengthOffset]) - kHeadersSize;
      ASSERT_TRUE(0 <= offset && offset < end_offset && end_offset <= kPayloadSize);
      const uint8_t changed_flags = bytes[kTcpOffset + tcp::kFlagsOffset] ^ tcp::kAck;
      ASSERT_EQ(changed_flags & ~(tcp::kFin | tcp::kPsh | tcp::kCwr), 0);
      if ((changed_flags & tcp::kFin) != 0) {
        ++fin_count;
        ASSERT_TRUE((flags & tcp::kFin) != 0 && end_offset == kPayloadSize);
      }
      // The version and TOS, fragment fields, TTL, protocol, endpoints, ACK, header size and
      // window.
      for (const auto& [first, limit] : {std::pair(0, 2), {6, 10}, {12, 24}, {28, 33}, {34, 36}}) {
        ASSERT_TRUE(std::equal(&bytes[first], &bytes[limit], &large_[first])) << first;
      }
    }
    EXPECT_GT(accepted_count, 10'000);
    EXPECT_EQ(fin_count > 0, (flags & tcp::kFin) != 0);
  }
}

}  // namespace
}  // namespace shardnat::tunnel
