#include "nat/translator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/random.h"
#include "packet/checksum.h"
#include "packet/testing/example_endpoints.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::nat {
namespace {

using packet::BuildPacket;
using packet::kExampleServer;
using packet::kExampleVm;
using packet::PacketBuffer;
using packet::PacketSpec;
using packet::ParsePacket;
using packet::Protocol;

class TranslatorTest : public ::testing::Test {
 protected:
  PacketBuffer TranslatePacket(PacketBuffer bytes, bool is_outbound, Endpoint endpoint) {
    const packet::PacketView view = ParsePacket(bytes);
    EXPECT_TRUE(view.IsValid());
    if (is_outbound) {
      translator_.TranslateOutbound(view, bytes, endpoint);
    } else {
      translator_.TranslateInbound(view, bytes, endpoint);
    }
    return bytes;
  }

  // Favors 0 and all ones, where one's complement arithmetic has its edge cases.
  template <typename Number>
  Number DrawNumber() {
    const std::array<uint64_t, 4> values = {0, ~uint64_t{0}, random_(), random_()};
    return static_cast<Number>(values[random_.DrawBelow(values.size())]);
  }
  Endpoint DrawEndpoint() { return {{DrawNumber<uint32_t>()}, DrawNumber<uint16_t>()}; }

  PacketSpec DrawPacket(bool is_outbound) {
    constexpr std::array kProtocols = {Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp};
    return {.protocol = kProtocols[random_.DrawBelow(kProtocols.size())],
            .source = DrawEndpoint(),
            .destination = DrawEndpoint(),
            .tcp_flags = DrawNumber<uint8_t>(),
            .sequence = DrawNumber<uint32_t>(),
            .icmp_type = is_outbound ? packet::icmp::kEchoRequest : packet::icmp::kEchoReply,
            .payload = std::string(random_.DrawBelow(20), DrawNumber<char>()),
            .ttl = static_cast<uint8_t>(2 + random_.DrawBelow(254)),
            .tos = DrawNumber<uint8_t>(),
            .ip_id = DrawNumber<uint16_t>(),
            .ip_options = PacketBuffer(random_.DrawBelow(3) * 20, 1),
            .tcp_options = PacketBuffer(random_.DrawBelow(3) * 20, 1)};
  }

  Random random_{1};
  uint16_t next_ip_id_ = 0;
  Translator translator_{Settings{}, [this](Ipv4Address, Ipv4Address) { return next_ip_id_++; }};
};

// An echo's checksums 0 and 0xffff are equivalent, and the translator always writes the latter.
PacketBuffer BuildExpectedPacket(const PacketSpec& spec) {
  PacketBuffer bytes = BuildPacket(spec);
  uint8_t* checksum = &bytes[ParsePacket(bytes).ip_header_size + packet::icmp::kChecksumOffset];
  if (spec.protocol == Protocol::kIcmp && Load16(checksum) == 0) Store16(checksum, 0xffff);
  return bytes;
}

TEST_F(TranslatorTest, RandomPacketsEqualFullRecomputation) {
  for (int iteration = 0; iteration < 300'000; ++iteration) {
    const bool is_outbound = iteration % 2 == 0;
    PacketSpec spec = DrawPacket(is_outbound);
    const Endpoint endpoint = DrawEndpoint();
    const PacketBuffer actual = TranslatePacket(BuildPacket(spec), is_outbound, endpoint);
    (is_outbound ? spec.source : spec.destination) = endpoint;
    --spec.ttl;
    ASSERT_EQ(actual, BuildExpectedPacket(spec)) << iteration;
    ASSERT_TRUE(packet::HasValidChecksums(actual)) << iteration;
  }
}

TEST_F(TranslatorTest, RandomIcmpErrorsEqualFullRecomputation) {
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    const bool is_outbound = iteration % 2 == 0;
    PacketSpec quoted = DrawPacket(!is_outbound);
    const size_t transport_size = packet::icmp::kMinQuotedTransportSize + random_.DrawBelow(40);
    // One byte of a checksum cannot be updated.
    if (transport_size == packet::GetChecksumOffset(quoted.protocol) + 1) continue;
    const size_t quote_size =
        packet::ipv4::kMinHeaderSize + quoted.ip_options.size() + transport_size;
    const Endpoint router = DrawEndpoint();
    const auto build_error = [&](uint8_t ttl) {
      return BuildPacket(
          {.protocol = Protocol::kIcmp,
           .source = is_outbound ? quoted.destination : router,
           .destination = quoted.source,
           .icmp_type = packet::icmp::kDestinationUnreachable,
           .icmp_code = 4,
           .payload = std::string(AsStringView(BuildExpectedPacket(quoted)).substr(0, quote_size)),
           .ttl = ttl});
    };
    const Endpoint endpoint = DrawEndpoint();
    const PacketBuffer actual = TranslatePacket(build_error(64), is_outbound, endpoint);
    (is_outbound ? quoted.destination : quoted.source) = endpoint;
    ASSERT_EQ(actual, build_error(63)) << iteration;
  }
}

TEST_F(TranslatorTest, ClampsMssAtEveryAlignmentInBothDirections) {
  for (const bool is_outbound : {true, false}) {
    for (size_t padding = 0; padding < 4; ++padding) {
      const auto build_syn = [&](uint16_t mss, uint8_t ttl) {
        PacketBuffer options(padding + 4, 1);
        Store32(&options[padding], 0x0204'0000 | mss);
        return BuildPacket({.tcp_flags = packet::tcp::kSyn, .ttl = ttl, .tcp_options = options});
      };
      EXPECT_EQ(TranslatePacket(build_syn(8960, 64), is_outbound, {}), build_syn(1360, 63));
      EXPECT_EQ(TranslatePacket(build_syn(536, 64), is_outbound, {}), build_syn(536, 63));
    }
  }
}

TEST_F(TranslatorTest, KeepsAbsentUdpChecksumAbsentAndWrongChecksumWrong) {
  constexpr size_t kOffset = packet::ipv4::kMinHeaderSize + packet::udp::kChecksumOffset;
  PacketBuffer bytes = BuildPacket({.protocol = Protocol::kUdp, .payload = "data"});
  bytes.back() ^= 1;
  EXPECT_FALSE(packet::HasValidChecksums(TranslatePacket(bytes, true, kExampleVm)));
  Store16(&bytes[kOffset], 0);
  EXPECT_EQ(Load16(&TranslatePacket(bytes, true, kExampleVm)[kOffset]), 0);
}

TEST_F(TranslatorTest, FragmentablePacketsOfAllVmsUseEveryIpIdBeforeRepeating) {
  std::vector<bool> is_used(65'536);
  for (size_t count = 0; count < is_used.size(); ++count) {
    const PacketBuffer bytes = TranslatePacket(BuildPacket({.protocol = Protocol::kUdp,
                                                            .source = DrawEndpoint(),
                                                            .destination = kExampleServer,
                                                            .ip_id = 7,
                                                            .dont_fragment = false}),
                                               true, {.port = DrawNumber<uint16_t>()});
    ASSERT_TRUE(packet::HasValidChecksums(bytes));
    ASSERT_FALSE(is_used[ParsePacket(bytes).GetIpId()]);
    is_used[ParsePacket(bytes).GetIpId()] = true;
  }
}

}  // namespace
}  // namespace shardnat::nat
