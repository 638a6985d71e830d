#include "load/traffic/packet_codec.h"

#include <gtest/gtest.h>

#include "packet/responses.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::load {
namespace {

const PacketFields kDatagram{.source = {Ipv4Address::FromOctets(10, 0, 0, 2), 40'000},
                             .destination = {Ipv4Address::FromOctets(198, 19, 0, 5), 443},
                             .is_udp = true,
                             .payload_size = 101,
                             .tag = {1234, 56, 0xabcdef, 7, true, false}};

PacketFields MakeSegment(uint16_t payload_size) {
  return {kDatagram.source, kDatagram.destination, 100, 200, kTcpAck, false,
          payload_size,     kDatagram.tag};
}

TEST(PacketCodecTest, PacketsRoundTripAndEveryFlippedBitIsNoticed) {
  for (const PacketFields& fields :
       {kDatagram, MakeSegment(0), MakeSegment(16), MakeSegment(1360)}) {
    PacketBuffer buffer;
    const MutableBytes bytes = EncodePacket(fields, buffer);
    EXPECT_TRUE(packet::HasValidChecksums(bytes));
    EXPECT_EQ(DecodePacket(bytes).kind, DecodedPacket::Kind::kTagged);
    EXPECT_EQ(DecodePacket(bytes).fields, fields);
    for (size_t bit = 0; bit < bytes.size() * 8; ++bit) {
      bytes[bit / 8] ^= 1 << bit % 8;
      ASSERT_EQ(DecodePacket(bytes).kind, DecodedPacket::Kind::kCorrupted) << bit;
      bytes[bit / 8] ^= 1 << bit % 8;
      ASSERT_EQ(DecodePacket(bytes.first(bit / 8)).kind, DecodedPacket::Kind::kCorrupted) << bit;
    }
  }
}

TEST(PacketCodecTest, ErrorsOfTheGatewayNameTheirFlow) {
  PacketBuffer buffer;
  const packet::PacketView cause = packet::ParsePacket(EncodePacket(MakeSegment(0), buffer));
  packet::ResponseBuffer reset_buffer;
  packet::ResponseBuffer icmp_buffer;
  for (const Bytes error :
       {packet::BuildTcpReset(cause, reset_buffer),
        packet::BuildIcmpError(cause, packet::IcmpError::kHostUnreachable,
                               Ipv4Address::FromOctets(198, 18, 0, 1), icmp_buffer)}) {
    const DecodedPacket decoded = DecodePacket(error);
    EXPECT_EQ(decoded.kind, DecodedPacket::Kind::kError);
    EXPECT_EQ(decoded.fields.destination, kDatagram.source);
    EXPECT_EQ(decoded.fields.source, kDatagram.destination);
  }
}

}  // namespace
}  // namespace shardnat::load
