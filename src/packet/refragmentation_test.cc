// A reassembled packet leaves in no more fragments than it came in, whatever its IP options.

#include <gtest/gtest.h>

#include <algorithm>

#include "packet/checksum.h"
#include "packet/fragmenter.h"
#include "packet/options.h"
#include "packet/reassembler.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::packet {
namespace {

constexpr size_t kFragmentCount = 200;
constexpr size_t kFirstDataSize = 8;
constexpr uint8_t kCopiedOption = 0x82;  // Security.

class RefragmentationTest : public testing::Test {
 protected:
  // Adds a UDP datagram as kFragmentCount fragments of at most 68 bytes.
  std::optional<StoredPacket> AddFragments(const std::vector<uint8_t>& first_options,
                                           const std::vector<uint8_t>& later_options) {
    const size_t data_size = (48 - later_options.size()) / 8 * 8;
    PacketSpec spec{.protocol = Protocol::kUdp,
                    .payload = std::string(data_size * (kFragmentCount - 1), 'x'),
                    .dont_fragment = false};
    std::optional<StoredPacket> result;
    for (size_t index = 0, offset = 0; index < kFragmentCount; ++index) {
      spec.ip_options = index == 0 ? first_options : later_options;
      const PacketBuffer whole = BuildPacket(spec);
      const PacketView view = ParsePacket(whole);
      const Bytes data =
          view.GetTransportBytes().subspan(offset, index == 0 ? kFirstDataSize : data_size);
      PacketBuffer fragment(whole.begin(), whole.begin() + view.ip_header_size);
      fragment.insert(fragment.end(), data.begin(), data.end());
      Store16(&fragment[ipv4::kLengthOffset], fragment.size());
      Store16(&fragment[ipv4::kFragmentFieldOffset],
              offset / 8 | (index + 1 < kFragmentCount ? ipv4::kMoreFragments : 0));
      StoreIpChecksum(fragment.data());
      result = reassembler_.AddFragment(Time(), {}, /*sender=*/0, ParsePacket(fragment));
      offset += data.size();
    }
    return result;
  }

  void ExpectSameFragmentCount(const StoredPacket& packet) {
    size_t count = 0;
    std::optional<StoredPacket> joined;
    ForEachFragment(packet.GetView(), /*mtu=*/1400, [&](Bytes fragment) {
      ++count;
      EXPECT_LE(fragment.size(), 68);
      joined = reassembler_.AddFragment(Time(), {}, /*sender=*/0, ParsePacket(fragment));
    });
    EXPECT_EQ(count, kFragmentCount);
    ASSERT_TRUE(joined);
    EXPECT_EQ(AsStringView(joined->GetView().bytes), AsStringView(packet.GetView().bytes));
  }

  Reassembler reassembler_{{}};
};

TEST_F(RefragmentationTest, OptionsOfTheFirstFragmentTakeNoRoomInTheOthers) {
  const auto packet = AddFragments(std::vector<uint8_t>(40, kNoOperationOption), {});
  ASSERT_TRUE(packet);
  ExpectSameFragmentCount(*packet);
}

TEST_F(RefragmentationTest, CopiedOptionStaysInEveryFragment) {
  const std::vector<uint8_t> option = {kCopiedOption, 6, 1, 2, 3, 4, 0, 0};
  std::vector<uint8_t> first_options(40, kNoOperationOption);
  std::ranges::copy(option, first_options.begin() + 32);
  const auto packet = AddFragments(first_options, option);
  ASSERT_TRUE(packet);
  ExpectSameFragmentCount(*packet);
  ForEachFragment(packet->GetView(), /*mtu=*/1400, [&](Bytes fragment) {
    EXPECT_TRUE(AsStringView(fragment.first(ipv4::GetHeaderSize(fragment.data())))
                    .ends_with(AsStringView(option)));
  });
}

TEST_F(RefragmentationTest, PacketWhoseLaterFragmentsLackACopiedOptionIsDropped) {
  std::vector<uint8_t> option = {kCopiedOption, 40};
  option.resize(40);
  EXPECT_FALSE(AddFragments(option, {}));
  EXPECT_GE(reassembler_.GetDropCounters().Get(FragmentDrop::kInvalid), kFragmentCount - 1);
}

}  // namespace
}  // namespace shardnat::packet
