#include "tunnel/datagram.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include "packet/testing/packet_builder.h"
#include "tunnel/keys.h"

namespace shardnat::tunnel {
namespace {

using packet::Protocol;

constexpr Endpoint kInside{Ipv4Address::FromOctets(10, 0, 0, 2), 40'000};
constexpr Endpoint kRemote{Ipv4Address::FromOctets(203, 0, 113, 1), 443};

class DatagramTest : public testing::Test {
 protected:
  Buffer BuildDatagram(Type type, Bytes body) const {
    Buffer datagram;
    AppendAttachedDatagram(type, header_, DeriveKey(header_), body, datagram);
    return datagram;
  }

  MacKey DeriveKey(const AttachedHeader& header) const {
    return DeriveAttachmentKey(key_.attachment_key, header.attachment, kInside.address);
  }

  bool IsAccepted(Bytes datagram) const {
    const auto header = ReadHeader<AttachedHeader>(datagram);
    return header && IsAuthentic(*header, DeriveKey(*header), datagram.subspan(sizeof(*header)));
  }

  // Expects that `is_accepted` rejects a change of exactly the bytes from `first` to `limit`.
  static void ExpectCoverage(Buffer datagram, size_t first, size_t limit, auto is_accepted) {
    ASSERT_TRUE(is_accepted(datagram));
    for (size_t bit = first * 8; bit < datagram.size() * 8; ++bit) {
      datagram[bit / 8] ^= 1 << bit % 8;
      EXPECT_EQ(is_accepted(datagram), bit / 8 >= limit) << "byte " << bit / 8;
      datagram[bit / 8] ^= 1 << bit % 8;
    }
  }

  void ExpectBodyCoverage(Type type, Bytes body, size_t covered_size) const {
    ExpectCoverage(BuildDatagram(type, body), sizeof(HopHeader),
                   sizeof(AttachedHeader) + covered_size,
                   [&](Bytes datagram) { return IsAccepted(datagram); });
  }

  Random random_{1};
  const ClusterKey key_ = DeriveClusterKey(wire::GenerateKey(random_));
  const AttachedHeader header_{
      .attachment = {VmId{7}, TenantId{1}, 3, Ipv4Address::FromOctets(10, 64, 0, 1), 7000, key_.id},
      .stamp = {.send_time = 1000, .map_version = 2}};
};

TEST_F(DatagramTest, PacketMacCoversTheHeadersButNoOutboundChecksumOrPayload) {
  packet::PacketSpec spec{.source = kInside, .destination = kRemote, .payload = "0123456789"};
  ExpectBodyCoverage(Type::kOutbound, BuildPacket(spec), 36);
  ExpectBodyCoverage(Type::kDelivery, BuildPacket(spec), 40);
  spec.protocol = Protocol::kUdp;
  ExpectBodyCoverage(Type::kDelivery, BuildPacket(spec), 28);
  spec.ip_options.assign(8, 1);
  ExpectBodyCoverage(Type::kOutbound, BuildPacket(spec), 32);
}

TEST_F(DatagramTest, PacketMacCoversTheQuoteOfAnIcmpError) {
  const auto quote = packet::BuildPacket({.source = kRemote, .destination = kInside});
  const auto error = packet::BuildPacket({.protocol = Protocol::kIcmp,
                                          .source = kInside,
                                          .destination = kRemote,
                                          .icmp_type = packet::icmp::kDestinationUnreachable,
                                          .payload = std::string(AsStringView(quote))});
  ExpectBodyCoverage(Type::kOutbound, error, error.size());
}

TEST_F(DatagramTest, PacketMacIsTheSipHashOfTheStampAndTheHeaders) {
  for (const auto& [protocol, size] :
       {std::pair(Protocol::kTcp, 36), std::pair(Protocol::kUdp, 24)}) {
    const auto bytes = packet::BuildPacket(
        {.protocol = protocol, .source = kInside, .destination = kRemote, .payload = "payload"});
    Buffer message(sizeof(Stamp));
    StoreUnaligned(message.data(), header_.stamp);
    message.insert(message.end(), bytes.begin(), bytes.begin() + size);
    const MacKey key = DeriveKey(header_);
    Mac expected = 0;
    crypto_shorthash_siphash24(reinterpret_cast<uint8_t*>(&expected), message.data(),
                               message.size(), reinterpret_cast<const uint8_t*>(&key));
    EXPECT_EQ(ReadHeader<AttachedHeader>(BuildDatagram(Type::kOutbound, bytes))->mac, expected);
  }
}

TEST_F(DatagramTest, MessageMacCoversEveryByte) {
  const Buffer message(101, 0x45);
  ExpectBodyCoverage(Type::kHostMessage, message, message.size());
}

TEST_F(DatagramTest, DatagramIsValidInOneDirectionOnly) {
  Buffer datagram = BuildDatagram(Type::kOutbound,
                                  packet::BuildPacket({.source = kInside, .destination = kRemote}));
  datagram[offsetof(HopHeader, type)] = ToNumber(Type::kDelivery);
  EXPECT_FALSE(IsAccepted(datagram));
  datagram[offsetof(AttachedHeader, stamp) + offsetof(Stamp, type)] = ToNumber(Type::kDelivery);
  EXPECT_FALSE(IsAccepted(datagram));
}

TEST_F(DatagramTest, TruncatedHeadersAreRejected) {
  const Buffer datagram = BuildDatagram(
      Type::kOutbound, packet::BuildPacket({.source = kInside, .destination = kRemote}));
  for (size_t size = 0; size < datagram.size(); ++size) {
    EXPECT_FALSE(IsAccepted(Buffer(datagram.begin(), datagram.begin() + size))) << size;
  }
}

TEST_F(DatagramTest, KeyDependsOnTheInsideAddress) {
  EXPECT_NE(DeriveKey(header_),
            DeriveAttachmentKey(key_.attachment_key, header_.attachment, kRemote.address));
}

TEST_F(DatagramTest, SliceMessageMacCoversItsDestination) {
  Buffer datagram;
  AppendSliceMessage({.hop = {.slice = SliceId{5}}}, key_, AsBytes("quota request"), datagram);
  const auto is_accepted = [&](Bytes bytes) {
    return IsAuthentic(*ReadHeader<SliceMessageHeader>(bytes), key_,
                       bytes.subspan(sizeof(SliceMessageHeader)));
  };
  ExpectCoverage(datagram, sizeof(HopHeader), datagram.size(), is_accepted);
  ++datagram[offsetof(HopHeader, slice)];
  EXPECT_FALSE(is_accepted(datagram));
}

TEST_F(DatagramTest, ProbeCannotPassForItsEcho) {
  Buffer datagram;
  AppendProbe(PathIndex{1}, 99, key_.id, key_.probe_key, datagram);
  const auto is_accepted = [&](Bytes bytes) {
    return IsAuthentic(*ReadHeader<Probe>(bytes), key_.probe_key);
  };
  ExpectCoverage(datagram, sizeof(HopHeader), datagram.size(), is_accepted);
  datagram[offsetof(HopHeader, type)] = ToNumber(Type::kEcho);
  EXPECT_FALSE(is_accepted(datagram));
  SignAsEcho(key_.probe_key, datagram.data());
  EXPECT_TRUE(is_accepted(datagram));
}

TEST_F(DatagramTest, EveryTypeIsAGeneveDatagramWhoseOptionEndsAtItsBody) {
  const auto bytes = packet::BuildPacket({.source = kInside, .destination = kRemote});
  const auto expect_geneve = [&](const Buffer& datagram, uint16_t protocol, size_t body_offset) {
    EXPECT_EQ(8 + 4 * datagram[0], body_offset);
    EXPECT_EQ(datagram[1], 0x40);
    EXPECT_EQ(Load16(&datagram[2]), protocol);
    EXPECT_EQ(datagram[7], 0);
    EXPECT_GE(Load16(&datagram[8]), 0xff00);
    EXPECT_GE(datagram[10], 0x80);
    EXPECT_EQ(12 + 4 * datagram[11], body_offset);
  };
  for (const Type type : {Type::kOutbound, Type::kDelivery})
    expect_geneve(BuildDatagram(type, bytes), 0x0800, sizeof(AttachedHeader));
  for (const Type type : {Type::kHostMessage, Type::kShardMessage})
    expect_geneve(BuildDatagram(type, bytes), 0x88b5, sizeof(AttachedHeader));
  std::array<Buffer, 3> datagrams;
  AppendInboundDatagram({}, bytes, datagrams[0]);
  AppendSliceMessage({}, key_, bytes, datagrams[1]);
  AppendProbe(PathIndex{1}, 99, key_.id, key_.probe_key, datagrams[2]);
  expect_geneve(datagrams[0], 0x0800, sizeof(HopHeader));
  expect_geneve(datagrams[1], 0x88b5, sizeof(HopHeader));
  expect_geneve(datagrams[2], 0x88b5, sizeof(HopHeader));
}

TEST_F(DatagramTest, GeneveDatagramWithAnotherOptionIsRejected) {
  const Buffer original = BuildDatagram(Type::kHostMessage, {});
  ASSERT_TRUE(IsAccepted(original));
  for (const size_t offset : {offsetof(HopHeader, option_class), offsetof(HopHeader, version)}) {
    Buffer datagram = original;
    ++datagram[offset];
    EXPECT_FALSE(IsAccepted(datagram));
  }
}

TEST(KeysTest, DifferentKeysWithOneIdAreRefused) {
  Random random(1);
  std::vector<wire::Key> keys_by_id(1 << 16);
  for (;;) {
    const wire::Key key = wire::GenerateKey(random);
    const wire::Key other = std::exchange(keys_by_id[ToNumber(DeriveClusterKey(key).id)], key);
    if (other == wire::Key()) continue;
    EXPECT_TRUE(DeriveClusterKeys({key, key}).ok());
    EXPECT_FALSE(DeriveClusterKeys({key, other}).ok());
    return;
  }
}

}  // namespace
}  // namespace shardnat::tunnel
