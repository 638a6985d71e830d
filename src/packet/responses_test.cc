#include "packet/responses.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "packet/checksum.h"
#include "packet/fragmenter.h"
#include "packet/testing/example_endpoints.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::packet {
namespace {

using ::testing::ElementsAreArray;

TEST(ResponsesTest, ResetHasSequenceNumbersThatSenderAccepts) {
  ResponseBuffer buffer;
  PacketSpec cause{.source = kExampleVm,
                   .destination = kExampleServer,
                   .sequence = 5,
                   .ack = 77,
                   .payload = "ab"};
  EXPECT_THAT(BuildPacket({.source = kExampleServer,
                           .destination = kExampleVm,
                           .tcp_flags = tcp::kRst,
                           .sequence = 77,
                           .window = 0}),
              ElementsAreArray(BuildTcpReset(ParsePacket(BuildPacket(cause)), buffer)));
  cause.tcp_flags = tcp::kFin;
  EXPECT_THAT(BuildPacket({.source = kExampleServer,
                           .destination = kExampleVm,
                           .tcp_flags = tcp::kRst | tcp::kAck,
                           .ack = 8,
                           .window = 0}),
              ElementsAreArray(BuildTcpReset(ParsePacket(BuildPacket(cause)), buffer)));
  cause.tcp_flags = tcp::kRst;
  EXPECT_TRUE(BuildTcpReset(ParsePacket(BuildPacket(cause)), buffer).empty());
}

TEST(ResponsesTest, IcmpErrorQuotesCauseUpTo576Bytes) {
  ResponseBuffer buffer;
  const PacketBuffer cause = BuildPacket(
      {.source = kExampleVm, .destination = kExampleServer, .payload = std::string(1400, 'x')});
  const PacketView error = ParsePacket(BuildIcmpError(
      ParsePacket(cause), IcmpError::kFragmentationNeeded, kExampleServer.address, buffer, 1280));
  ASSERT_EQ(error.kind, PacketKind::kIcmpError);
  EXPECT_TRUE(HasValidChecksums(error.bytes));
  EXPECT_EQ(Load16(&error.GetTransportBytes()[icmp::kMtuOffset]), 1280);
  EXPECT_EQ(AsStringView(error.GetPayload()), AsStringView(cause).substr(0, 548));
}

TEST(ResponsesTest, IcmpErrorCopiesDscpButNotEcn) {
  PacketBuffer cause = BuildPacket({.source = kExampleVm, .destination = kExampleServer});
  cause[ipv4::kTosOffset] = 0xb8 | ipv4::kEcnMask;
  StoreIpChecksum(cause.data());
  ResponseBuffer buffer;
  const Bytes error =
      BuildIcmpError(ParsePacket(cause), IcmpError::kTtlExceeded, kExampleServer.address, buffer);
  EXPECT_EQ(error[ipv4::kTosOffset], 0xb8);
  EXPECT_TRUE(HasValidChecksums(error));
}

TEST(ResponsesTest, ErrorsLaterFragmentsAndSpecialAddressesGetNoError) {
  const auto build_error = [](Bytes cause) {
    ResponseBuffer buffer;
    const Bytes error =
        BuildIcmpError(ParsePacket(cause), IcmpError::kTtlExceeded, kExampleServer.address, buffer);
    return PacketBuffer(error.begin(), error.end());
  };
  const PacketBuffer cause = BuildPacket(
      {.source = kExampleVm, .destination = kExampleServer, .payload = std::string(100, 'x')});
  EXPECT_TRUE(build_error(build_error(cause)).empty());
  std::vector<bool> is_answered;
  SplitIntoFragments(
      cause, 100, [&](Bytes fragment) { is_answered.push_back(!build_error(fragment).empty()); });
  EXPECT_EQ(is_answered, (std::vector{true, false}));
  for (const char* text : {"0.0.0.0", "127.0.0.1", "169.254.0.1", "224.0.0.1", "255.255.255.255"}) {
    const Endpoint special{*ParseIpv4Address(text)};
    EXPECT_TRUE(
        build_error(BuildPacket({.source = special, .destination = kExampleServer})).empty())
        << text;
    EXPECT_TRUE(build_error(BuildPacket({.source = kExampleVm, .destination = special})).empty())
        << text;
  }
}

}  // namespace
}  // namespace shardnat::packet
