#include "packet/reassembler.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "packet/checksum.h"
#include "packet/fragmenter.h"
#include "packet/testing/example_endpoints.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::packet {
namespace {

PacketBuffer BuildDatagram(char filler, uint16_t ip_id = 1, uint8_t tos = 0) {
  return BuildPacket({.protocol = Protocol::kUdp,
                      .source = kExampleVm,
                      .destination = kExampleServer,
                      .payload = std::string(4000, filler),
                      .tos = tos,
                      .ip_id = ip_id,
                      .dont_fragment = false});
}

std::vector<PacketBuffer> SplitPacket(const PacketView& packet, size_t mtu = 1396) {
  std::vector<PacketBuffer> fragments;
  ForEachFragment(packet, mtu,
                  [&](Bytes bytes) { fragments.emplace_back(bytes.begin(), bytes.end()); });
  return fragments;
}

std::vector<PacketBuffer> BuildFragments(char filler, uint16_t ip_id = 1, uint8_t tos = 0) {
  return SplitPacket(ParsePacket(BuildDatagram(filler, ip_id, tos)));
}

class ReassemblerTest : public ::testing::Test {
 protected:
  static constexpr ReassemblerSettings kSettings{.max_bytes_per_account = 20'000,
                                                 .max_total_bytes = 50'000};

  // Returns the completed packet, or an empty buffer.
  PacketBuffer AddFragment(Bytes fragment, FragmentAccount account = {}, uint64_t sender = 1) {
    auto packet = reassembler_.AddFragment(now_, account, sender, ParsePacket(fragment));
    return packet ? PacketBuffer(packet->GetBytes().begin(), packet->GetBytes().end())
                  : PacketBuffer();
  }
  uint64_t GetDropCount(FragmentDrop reason) const {
    return reassembler_.GetDropCounters().Get(reason);
  }

  Time now_;
  Reassembler reassembler_{kSettings};
};

TEST_F(ReassemblerTest, HandoffOmitsAPacketThatMayBeOfSeveralFlows) {
  const PacketBuffer unique = BuildFragments('v', /*ip_id=*/1).back();
  const PacketBuffer ambiguous = BuildFragments('w', /*ip_id=*/2).back();
  AddFragment(unique);
  reassembler_.AddFragment(now_, {}, 1, ParsePacket(ambiguous), /*flow_id=*/std::nullopt);
  std::vector<uint16_t> ip_ids;
  reassembler_.TakeRecentPackets(now_ - 1s, 10, [&](const Reassembler::WaitingFragment& fragment) {
    ip_ids.push_back(fragment.view.GetIpId());
  });
  EXPECT_THAT(ip_ids, testing::ElementsAre(1));
}

TEST_F(ReassemblerTest, JoinsAllOrdersWithoutMixingSenders) {
  const auto first = BuildFragments('v');
  const auto second = BuildFragments('w');
  ASSERT_EQ(first.size(), 3);
  std::vector order = {0, 1, 2};
  do {
    for (const int index : order) {
      const bool is_last = index == order.back();
      EXPECT_EQ(AddFragment(first[index], {}, 1), is_last ? BuildDatagram('v') : PacketBuffer());
      EXPECT_EQ(AddFragment(second[index], {}, 2), is_last ? BuildDatagram('w') : PacketBuffer());
    }
    EXPECT_EQ(reassembler_.GetByteCount(), 0);
  } while (std::next_permutation(order.begin(), order.end()));
}

TEST_F(ReassemblerTest, ResultSplitsAtSendersFragmentSize) {
  const auto fragments = SplitPacket(ParsePacket(BuildDatagram('v')), 1280);
  std::optional<StoredPacket> packet;
  for (const PacketBuffer& fragment : fragments)
    packet = reassembler_.AddFragment(now_, {}, 1, ParsePacket(fragment));
  ASSERT_TRUE(packet);
  EXPECT_EQ(SplitPacket(packet->GetView(), 1400), fragments);
}

TEST_F(ReassemblerTest, JoinsFragmentsOfFragmentsAndKeepsOptions) {
  constexpr uint8_t kRecordRoute = 7;
  const PacketBuffer original = BuildPacket(
      {.payload = std::string(3000, 'x'), .ip_options = {kRecordRoute, 7, 4, 0, 0, 0, 0}});
  PacketBuffer result;
  int option_count = 0;
  for (const PacketBuffer& fragment : SplitPacket(ParsePacket(original), 1500)) {
    for (const PacketBuffer& part : SplitPacket(ParsePacket(fragment), 1400)) {
      EXPECT_LE(part.size(), 1400);
      option_count += part[ipv4::kMinHeaderSize] == kRecordRoute;
      result = AddFragment(part);
    }
  }
  EXPECT_EQ(option_count, 1);
  EXPECT_EQ(result, original);
}

TEST_F(ReassemblerTest, IgnoresDuplicateButDiscardsPacketOnOverlap) {
  const auto fragments = BuildFragments('v');
  for (const int index : {0, 0, 1}) AddFragment(fragments[index]);
  EXPECT_EQ(AddFragment(fragments[2]), BuildDatagram('v'));
  EXPECT_EQ(GetDropCount(FragmentDrop::kDuplicate), 1);

  for (const int index : {0, 1}) AddFragment(fragments[index]);
  AddFragment(BuildFragments('w')[1]);
  EXPECT_TRUE(AddFragment(fragments[2]).empty());
  EXPECT_EQ(GetDropCount(FragmentDrop::kInvalid), 3);
}

TEST_F(ReassemblerTest, RemainderOfAnOlderPacketDoesNotJoinOrSpoilTheNextOne) {
  for (const int index : {1, 2}) AddFragment(BuildFragments('w')[index]);
  const auto fragments = BuildFragments('v');
  for (const int index : {0, 1}) EXPECT_TRUE(AddFragment(fragments[index]).empty());
  EXPECT_EQ(AddFragment(fragments[2]), BuildDatagram('v'));
  EXPECT_EQ(GetDropCount(FragmentDrop::kWrongChecksum), 2);
  EXPECT_EQ(reassembler_.GetByteCount(), 0);
}

// A known issue. Only the first fragment has ports, and exchanged words keep a checksum.
TEST_F(ReassemblerTest, FragmentOfAnotherFlowWithTheSameIdSizeAndSumIsNotJoined) {
  const auto build_fragments = [](uint16_t port, const std::string& ending) {
    return SplitPacket(ParsePacket(BuildPacket({.protocol = Protocol::kUdp,
                                                .source = kExampleServer,
                                                .destination = {kExampleVm.address, port},
                                                .payload = std::string(2000, 'v') + ending,
                                                .dont_fragment = false})));
  };
  const auto joins_foreign_ending = [&](const std::string& foreign_ending, uint64_t sender) {
    AddFragment(build_fragments(1, "aabb").at(0), {}, sender);
    return !AddFragment(build_fragments(2, foreign_ending).at(1), {}, sender).empty();
  };
  ASSERT_FALSE(joins_foreign_ending("aacc", /*sender=*/1));
  const bool is_joined = joins_foreign_ending("bbaa", /*sender=*/2);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_joined), "is_joined");
}

TEST_F(ReassemblerTest, RejectsBytesThatTheUdpChecksumDoesNotCover) {
  PacketBuffer datagram = BuildDatagram('v');
  Store16(&datagram[ipv4::kMinHeaderSize + udp::kLengthOffset], 100);
  StoreTransportChecksum(datagram);
  for (const PacketBuffer& fragment : SplitPacket(ParsePacket(datagram))) {
    EXPECT_TRUE(AddFragment(fragment).empty());
  }
}

TEST_F(ReassemblerTest, IncompletePacketExpiresWhenItsSendersFragmentsOvertakeIt) {
  const auto is_completed_after = [&](uint16_t packet_count, uint64_t sender) {
    const auto fragments = BuildFragments('v', /*ip_id=*/1000);
    for (const int index : {0, 1}) AddFragment(fragments[index]);
    for (uint16_t ip_id = 0; ip_id < packet_count; ++ip_id) {
      for (const PacketBuffer& other : BuildFragments('w', ip_id)) AddFragment(other, {}, sender);
    }
    return !AddFragment(fragments[2]).empty();
  };
  EXPECT_TRUE(is_completed_after(21, /*sender=*/1));
  EXPECT_TRUE(is_completed_after(22, /*sender=*/2));
  EXPECT_FALSE(is_completed_after(22, /*sender=*/1));
}

TEST_F(ReassemblerTest, KeepsCongestionMarkOfAnyFragment) {
  auto fragments = BuildFragments('v', 1, /*tos=*/0xba);
  fragments[1][ipv4::kTosOffset] = 0xbb;
  StoreIpChecksum(fragments[1].data());
  for (const int index : {0, 1}) AddFragment(fragments[index]);
  EXPECT_EQ(AddFragment(fragments[2]), BuildDatagram('v', 1, /*tos=*/0xbb));
}

TEST_F(ReassemblerTest, IncompletePacketExpires) {
  AddFragment(BuildFragments('v')[2]);
  EXPECT_EQ(reassembler_.Poll(now_), now_ + kSettings.timeout);
  EXPECT_EQ(reassembler_.Poll(now_ + kSettings.timeout), kNever);
  EXPECT_EQ(GetDropCount(FragmentDrop::kTimeout), 1);
  EXPECT_EQ(reassembler_.GetByteCount(), 0);
}

TEST_F(ReassemblerTest, FloodsDisplaceOnlyThemselves) {
  const auto fragments = BuildFragments('v');
  for (const int index : {0, 1}) AddFragment(fragments[index]);
  const size_t initial_byte_count = reassembler_.GetByteCount();
  for (uint32_t account = 2; account < 6; ++account) {
    for (uint16_t ip_id = 0; ip_id < 100; ++ip_id)
      AddFragment(BuildFragments('w', ip_id)[1], {.id = account}, /*sender=*/account);
    EXPECT_LE(reassembler_.GetByteCount(),
              std::min(initial_byte_count + (account - 1) * kSettings.max_bytes_per_account,
                       kSettings.max_total_bytes));
  }
  EXPECT_GT(GetDropCount(FragmentDrop::kMemoryLimit), 350);
  EXPECT_EQ(AddFragment(fragments[2]), BuildDatagram('v'));
}

TEST_F(ReassemblerTest, FloodFromManyAddressesDoesNotDisplaceATenant) {
  using Kind = FragmentAccount::Kind;
  const auto fragments = BuildFragments('v');
  AddFragment(fragments[1], {Kind::kRemoteAddress, 1});
  AddFragment(fragments[0], {Kind::kTenant, 1});
  for (uint16_t number = 2; number < 100; ++number) {
    PacketBuffer forged = BuildFragments('w', number)[1];
    Store32(&forged[ipv4::kSourceOffset], number);
    StoreIpChecksum(forged.data());
    AddFragment(forged, {Kind::kRemoteAddress, number});
  }
  EXPECT_LE(reassembler_.GetByteCount(), kSettings.max_total_bytes);
  EXPECT_EQ(AddFragment(fragments[2], {Kind::kRemoteAddress, 1}), BuildDatagram('v'));
}

}  // namespace
}  // namespace shardnat::packet
