#include "packet/checksum.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/random.h"
#include "packet/testing/example_endpoints.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::packet {
namespace {

TEST(ChecksumTest, MatchesExampleOfRfc1071) {
  const PacketBuffer bytes = {0x00, 0x01, 0xf2, 0x03, 0xf4, 0xf5, 0xf6, 0xf7};
  EXPECT_EQ(ComputeChecksum(bytes), 0xffff - 0xddf2);
}

TEST(ChecksumTest, MatchesReferenceForEverySizeAndProtocol) {
  Random random(1);
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp}) {
    std::string payload;
    while (payload.size() < 300) {
      const PacketBuffer expected = BuildPacket({.protocol = protocol,
                                                 .source = kExampleVm,
                                                 .destination = kExampleServer,
                                                 .payload = payload});
      PacketBuffer packet = expected;
      packet[ipv4::kChecksumOffset] ^= 1;
      packet[ipv4::kMinHeaderSize + GetChecksumOffset(protocol)] ^= 1;
      StoreIpChecksum(packet.data());
      StoreTransportChecksum(packet);
      ASSERT_EQ(packet, expected);
      payload.push_back(static_cast<char>(random()));
    }
  }
}

TEST(ChecksumTest, DeltaMatchesExampleOfRfc1624) {
  ChecksumDelta delta;
  delta.ReplaceField(0x5555, 0x3285);
  EXPECT_EQ(delta.ApplyTo(0xdd2f), 0x0000);
}

TEST(ChecksumTest, CopyAndSumWritesExactlyItsSource) {
  Random random(1);
  for (PacketBuffer source; source.size() < 100; source.push_back(random())) {
    PacketBuffer destination(source.size() + 1, 0xaa);
    EXPECT_EQ(CopyAndSum(source, destination.data()), 0xffff - ComputeChecksum(source));
    EXPECT_EQ(destination.back(), 0xaa);
    destination.pop_back();
    EXPECT_EQ(destination, source);
  }
}

}  // namespace
}  // namespace shardnat::packet
