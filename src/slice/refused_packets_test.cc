#include "slice/refused_packets.h"

#include <gtest/gtest.h>

namespace shardnat::slice {
namespace {

packet::FlowKey MakeFlow(uint32_t number) { return {.inside = {Ipv4Address{number}}}; }

TEST(RefusedPacketsTest, KeepsExactlyTheNewestEntries) {
  constexpr uint32_t kInsertedCount = 200'000;
  constexpr uint32_t kKeptCount = 65'536;
  RefusedPackets packets;
  for (uint32_t number = 0; number < kInsertedCount; ++number) {
    ASSERT_TRUE(packets.Insert(Time(), DescribeEndedFlow(MakeFlow(number), nullptr)));
  }
  for (uint32_t number = 0; number < kInsertedCount; ++number) {
    const bool is_kept = number >= kInsertedCount - kKeptCount;
    ASSERT_EQ(packets.ContainsEndedFlow(MakeFlow(number)), is_kept);
    // A forgotten flow can have the 32-bit hash of a kept one.
    ASSERT_TRUE(!is_kept || !packets.ListEntries(MakeFlow(number)).empty());
  }
}

TEST(RefusedPacketsTest, ReinsertedEntryOutlivesTheErasedOne) {
  const packet::FlowKey flow = MakeFlow(1);
  const RefusedPacket entry = DescribeEndedFlow(flow, nullptr);
  RefusedPackets packets;
  EXPECT_TRUE(packets.Insert(Time(), entry));
  EXPECT_FALSE(packets.Insert(Time(), entry));
  packets.Erase(entry.fingerprint);
  EXPECT_FALSE(packets.ContainsEndedFlow(flow));
  RefusedPackets::Cursor cursor = packets.StartReading();
  EXPECT_EQ(packets.ReadNext(cursor), nullptr);

  EXPECT_TRUE(packets.Insert(Time(1s), entry));
  EXPECT_EQ(packets.ListEntries(flow).size(), 1);
  packets.EraseExpired(Time(RefusedPackets::kRetention));
  EXPECT_TRUE(packets.ContainsEndedFlow(flow));
  packets.EraseExpired(Time(1s + RefusedPackets::kRetention));
  EXPECT_FALSE(packets.ContainsEndedFlow(flow));
}

}  // namespace
}  // namespace shardnat::slice
