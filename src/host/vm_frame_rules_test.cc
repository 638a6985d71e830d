#include "host/datapath/vm_frame_rules.h"

#include <gtest/gtest.h>

#include "absl/strings/escaping.h"
#include "base/address.h"
#include "base/random.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::host {
namespace {

using enum FrameHead::Class;

constexpr Ipv4Address kVmAddress = Ipv4Address::FromOctets(10, 0, 0, 2);
constexpr std::string_view kMacAddresses = "ffffffffffff525400123456";

FrameRules MakeRules(std::initializer_list<const char*> prefixes) {
  FrameRules rules{.vm_address = kVmAddress, .is_tap = true};
  std::ranges::transform(prefixes, rules.local_prefixes.begin(), [](const char* text) {
    return FrameRules::EncodePrefix(ParseIpv4Prefix(text).value());
  });
  return rules;
}

FrameHead MakeFrame(std::string_view hex_digits, Bytes rest = {}) {
  std::string bytes = absl::HexStringToBytes(std::string(kMacAddresses) + std::string(hex_digits));
  bytes.append(AsStringView(rest)).resize(FrameHead::kSize);
  FrameHead head;
  std::ranges::copy(bytes, head.data());
  return head;
}

FrameHead MakeDatagram(const char* destination, uint16_t port = 53, packet::PacketSpec spec = {}) {
  spec.protocol = packet::Protocol::kUdp;
  spec.source = {kVmAddress, 68};
  spec.destination = {ParseIpv4Address(destination).value(), port};
  return MakeFrame("0800", packet::BuildPacket(spec));
}

FrameHead MakeArp(std::string_view operation, std::string_view target,
                  std::string_view sender = "0a000002") {
  return MakeFrame("0806000108000604" + std::string(operation) + "525400123456" +
                   std::string(sender) + "000000000000" + std::string(target));
}

TEST(VmFrameRulesTest, SwitchGetsOnlyDhcpAndTheListedPrefixes) {
  const FrameRules rules = MakeRules({"10.0.0.0/24", "169.254.169.253/32"});
  const std::vector<std::tuple<const char*, FrameHead, FrameHead::Class>> cases = {
      {"internet", MakeDatagram("203.0.113.1"), kForGateway},
      {"last local address", MakeDatagram("10.0.0.255"), kForSwitch},
      {"next address", MakeDatagram("10.0.1.0"), kForGateway},
      {"previous address", MakeDatagram("9.255.255.255"), kForGateway},
      {"resolver", MakeDatagram("169.254.169.253"), kForSwitch},
      {"zero address", MakeDatagram("0.0.0.0"), kForGateway},
      {"DHCP broadcast", MakeDatagram("255.255.255.255", 67), kSwitchBroadcast},
      {"DHCP renewal", MakeDatagram("169.254.0.1", 67), kSwitchBroadcast},
      {"DHCP to the underlay", MakeDatagram("100.64.0.5", 67), kForGateway},
      {"DHCP with options", MakeDatagram("169.254.0.1", 67, {.ip_options = {0, 68, 0, 67}}),
       kForGateway},
      {"other broadcast", MakeDatagram("255.255.255.255"), kForGateway},
      {"ARP for the gateway", MakeArp("0001", "a9fe0001"), kGatewayArpRequest},
      {"ARP reply", MakeArp("0002", "a9fe0001"), kForSwitch},
      {"local ARP", MakeArp("0001", "0a000003"), kForSwitch},
      {"ARP for the underlay", MakeArp("0001", "64400005"), kUnsupported},
      {"reply to an unlisted DHCP server", MakeArp("0002", "0a010001"), kForSwitch},
      {"reply for another address", MakeArp("0002", "0a010001", "0a000003"), kUnsupported},
      {"reply to a probe", MakeArp("0002", "00000000"), kForSwitch},
      {"container's reply to a probe", MakeArp("0002", "00000000", "0a000003"), kForSwitch},
      {"unlisted reply to a probe", MakeArp("0002", "00000000", "64400005"), kUnsupported},
      {"RARP", MakeFrame("8035"), kForSwitch},
      {"IPv6", MakeFrame("86dd"), kUnsupported},
      {"VLAN", MakeFrame("810000010800"), kUnsupported}};
  for (const auto& [name, frame, expected] : cases) {
    EXPECT_EQ(frame.Classify(rules), expected) << name;
    const FrameHead::Class tun_class = frame.Classify({});
    EXPECT_TRUE(tun_class == kForGateway || tun_class == kUnsupported) << name;
  }
}

TEST(VmFrameRulesTest, SwitchGetsRepliesToTheGatewayUntilTheVmIsAnnounced) {
  FrameRules rules = MakeRules({});
  FrameHead reply = MakeArp("0002", "a9fe0001");
  std::ranges::copy(absl::HexStringToBytes("0200a9fe0001"), reply.data());
  EXPECT_EQ(reply.Classify(rules), kForSwitch);
  rules.is_announced = true;
  EXPECT_EQ(reply.Classify(rules), kGatewayArpReply);
  EXPECT_EQ(MakeArp("0002", "a9fe0001").Classify(rules), kForSwitch);
}

TEST(VmFrameRulesTest, AnswersArpWithTheGatewaysMacAddress) {
  FrameHead frame = MakeArp("0001", "a9fe0001");
  EXPECT_TRUE(frame.IsFrom(kVmAddress));
  EXPECT_FALSE(frame.IsFrom({kVmAddress.value + 1}));
  frame.ConvertToArpReply();
  EXPECT_EQ(absl::BytesToHexString(std::string(frame.data(), frame.data() + FrameHead::kSize)),
            "5254001234560200a9fe0001080600010800060400020200a9fe0001a9fe00015254001234560a000002");
}

TEST(VmFrameRulesTest, NoChangeOfAFrameReachesAnUnlistedAddress) {
  const FrameRules rules = MakeRules({"10.0.0.0/24"});
  Random random(1);
  int switched_count = 0;
  for (int round = 0; round < 100'000; ++round) {
    FrameHead frame = MakeDatagram(round % 2 == 0 ? "255.255.255.255" : "10.0.0.3", 67);
    for (int count = 0; count < 3; ++count)
      frame.data()[random.DrawBelow(FrameHead::kSize)] = random();
    const FrameHead::Class frame_class = frame.Classify(rules);
    if ((frame_class != kForSwitch && frame_class != kSwitchBroadcast) ||
        Load16(frame.data() + 12) == 0x8035)
      continue;
    ++switched_count;
    const packet::PacketBuffer bytes(frame.data() + 14, frame.data() + FrameHead::kSize);
    const uint32_t destination = Load32(&bytes[packet::ipv4::kDestinationOffset]);
    const bool is_dhcp = destination == UINT32_MAX && bytes[0] == 0x45 && bytes[9] == 17 &&
                         Load16(&bytes[22]) == 67 && (Load16(&bytes[6]) & 0x3fff) == 0;
    ASSERT_TRUE(is_dhcp || destination >> 8 == 0x0a0000) << round;
  }
  EXPECT_GT(switched_count, 10'000);
}

}  // namespace
}  // namespace shardnat::host
