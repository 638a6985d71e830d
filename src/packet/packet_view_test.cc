#include "packet/packet_view.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "packet/checksum.h"
#include "packet/testing/example_endpoints.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::packet {
namespace {

PacketBuffer BuildError(Bytes quote, Ipv4Address destination) {
  return BuildPacket({.protocol = Protocol::kIcmp,
                      .source = {Ipv4Address::FromOctets(192, 0, 2, 1)},
                      .destination = {destination},
                      .icmp_type = icmp::kTimeExceeded,
                      .payload = std::string(AsStringView(quote))});
}

PacketKind GetKindWithByte(const PacketSpec& spec, size_t offset, uint8_t value) {
  PacketBuffer packet = BuildPacket(spec);
  packet[offset] = value;
  StoreIpChecksum(packet.data());
  return ParsePacket(packet).kind;
}

TEST(PacketViewTest, ReadsTcpBehindOptionsAndIgnoresPadding) {
  PacketBuffer packet = BuildPacket({.source = kExampleVm,
                                     .destination = kExampleServer,
                                     .tcp_flags = tcp::kSyn,
                                     .sequence = 0xffff'fffe,
                                     .payload = "data",
                                     .ip_options = {148, 4, 0, 0},
                                     .tcp_options = {1}});
  packet.resize(packet.size() + 6);
  const PacketView view = ParsePacket(packet);
  ASSERT_EQ(view.kind, PacketKind::kTcp);
  EXPECT_EQ(ToString(view.GetOutboundFlow(TenantId{7})),
            "tenant 7 tcp 10.0.0.2:40000 -> 203.0.113.1:443");
  EXPECT_EQ(AsStringView(view.GetPayload()), "data");
  EXPECT_EQ(view.GetTcpSequenceEnd(), 3);
}

TEST(PacketViewTest, OnlyInitialSynOpensTcpSession) {
  const auto can_open = [](uint8_t flags) {
    return ParsePacket(BuildPacket({.tcp_flags = flags})).CanOpenSession();
  };
  EXPECT_TRUE(can_open(tcp::kSyn));
  EXPECT_TRUE(can_open(tcp::kSyn | tcp::kCwr));
  for (const uint8_t flag : {tcp::kAck, tcp::kFin, tcp::kRst}) {
    EXPECT_FALSE(can_open(flag));
    EXPECT_FALSE(can_open(flag | tcp::kSyn));
  }
}

TEST(PacketViewTest, IcmpErrorBelongsToReversedQuotedFlow) {
  const PacketBuffer cause = BuildPacket({.source = kExampleVm, .destination = kExampleServer});
  const PacketBuffer error = BuildError(Bytes(cause).first(28), kExampleVm.address);
  const PacketView view = ParsePacket(error);
  ASSERT_EQ(view.kind, PacketKind::kIcmpError);
  EXPECT_EQ(view.flow_protocol, Protocol::kTcp);
  EXPECT_EQ(view.flow_source, kExampleServer);
  EXPECT_EQ(view.flow_destination, kExampleVm);
  EXPECT_FALSE(view.CanOpenSession());
}

TEST(PacketViewTest, RejectsInconsistentIcmpErrors) {
  PacketBuffer cause = BuildPacket({.source = kExampleVm, .destination = kExampleServer});
  EXPECT_FALSE(ParsePacket(BuildError(Bytes(cause).first(27), kExampleVm.address)).IsValid());
  EXPECT_FALSE(ParsePacket(BuildError(cause, kExampleServer.address)).IsValid());
  PacketBuffer corrupted = BuildError(cause, kExampleVm.address);
  corrupted.back() ^= 1;
  EXPECT_FALSE(ParsePacket(corrupted).IsValid());
  cause[ipv4::kChecksumOffset] ^= 1;
  EXPECT_FALSE(ParsePacket(BuildError(cause, kExampleVm.address)).IsValid());
}

TEST(PacketViewTest, RejectsEveryTruncation) {
  const PacketBuffer packet = BuildPacket({.payload = "data"});
  for (size_t size = 0; size < packet.size(); ++size) {
    EXPECT_EQ(ParsePacket(Bytes(packet).first(size)).kind, PacketKind::kMalformed) << size;
  }
}

TEST(PacketViewTest, RejectsInconsistentLengths) {
  constexpr size_t kTransport = ipv4::kMinHeaderSize;
  EXPECT_EQ(GetKindWithByte({}, 0, 0x44), PacketKind::kMalformed);
  EXPECT_EQ(GetKindWithByte({}, ipv4::kLengthOffset + 1, 19), PacketKind::kMalformed);
  EXPECT_EQ(GetKindWithByte({}, kTransport + tcp::kHeaderSizeOffset, 0x40), PacketKind::kMalformed);
  EXPECT_EQ(GetKindWithByte({}, kTransport + tcp::kHeaderSizeOffset, 0x60), PacketKind::kMalformed);
  EXPECT_EQ(GetKindWithByte({Protocol::kUdp}, kTransport + udp::kLengthOffset, 1),
            PacketKind::kMalformed);
  EXPECT_EQ(ParsePacket(BuildPacket({.ip_options = {7, 9}})).kind, PacketKind::kMalformed);
  // A fragment other than the last must have a multiple of 8 data bytes.
  EXPECT_EQ(GetKindWithByte({}, ipv4::kFragmentFieldOffset, 0x20), PacketKind::kMalformed);
  EXPECT_EQ(GetKindWithByte({.payload = "data"}, ipv4::kFragmentFieldOffset, 0x20),
            PacketKind::kFragment);
}

TEST(PacketViewTest, ClassifiesUnsupportedPackets) {
  constexpr uint8_t kGre = 47;
  constexpr uint8_t kRedirect = 5;
  EXPECT_EQ(GetKindWithByte({}, 0, 0x65), PacketKind::kUnsupported);
  EXPECT_EQ(GetKindWithByte({}, ipv4::kProtocolOffset, kGre), PacketKind::kUnsupported);
  EXPECT_EQ(GetKindWithByte({Protocol::kIcmp}, ipv4::kMinHeaderSize, kRedirect),
            PacketKind::kUnsupported);
  EXPECT_EQ(ParsePacket(BuildPacket({.ip_options = {131, 7, 4, 10, 0, 0, 1}})).kind,
            PacketKind::kUnsupported);
}

}  // namespace
}  // namespace shardnat::packet
