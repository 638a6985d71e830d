#include "fastpath/slice_writer.h"

#include <gtest/gtest.h>

#include "fastpath/index_pool.h"
#include "fastpath/table_reader.h"

namespace shardnat::fastpath {
namespace {

constexpr Ipv4Prefix kPrefix{Ipv4Address::FromOctets(198, 18, 0, 0), 18};

class SliceWriterTest : public testing::Test {
 protected:
  uint32_t CountAddresses(SliceId slice) const {
    const TableReader reader(tables_, tables_.shard());
    uint32_t address_count = 0;
    for (uint32_t offset = 0; offset < kPrefix.GetAddressCount(); ++offset) {
      address_count += reader.FindSlice({kPrefix.base.value + offset}) == slice;
    }
    return address_count;
  }

  Random random_{1};
  nat::Arena arena_;
  TableSet tables_ = TableSet::Allocate({.session_capacity = 1 << 16}, random_, arena_);
};

TEST_F(SliceWriterTest, SliceHasAnySetOfAddresses) {
  constexpr Ipv4Address kAddress = Ipv4Address::FromOctets(192, 0, 2, 77);
  const TableReader reader(tables_, tables_.shard());
  std::optional<SliceWriter> slice(std::in_place, tables_, SliceId{1}, kPrefix);
  for (int count = 0; count < 20; ++count) slice->AddAddress(kAddress);
  EXPECT_EQ(reader.FindSlice(kAddress), SliceId{1});
  slice->RemoveAddress(kPrefix.base);
  EXPECT_EQ(CountAddresses(SliceId{1}), kPrefix.GetAddressCount() - 1);
  slice.reset();
  EXPECT_EQ(reader.FindSlice(kAddress), tunnel::kAnySlice);
}

TEST(IndexPoolTest, FreedEntryIsNotReusedAtOnce) {
  IndexPool pool(/*table_size=*/1600, /*worker_index=*/0, /*worker_count=*/1);
  for (uint32_t count = 0; count < 1000; ++count) {
    const uint32_t index = pool.TakeIndex().value();
    ASSERT_EQ(index, count % 101);
    pool.FreeIndex(index);
  }
}

TEST_F(SliceWriterTest, AddressesBelongToTheSliceWithTheGreatestId) {
  std::optional<SliceWriter> removed_slice(std::in_place, tables_, SliceId{1}, kPrefix);
  const SliceWriter slice(tables_, SliceId{2}, kPrefix);
  EXPECT_EQ(CountAddresses(SliceId{2}), kPrefix.GetAddressCount());
  removed_slice.emplace(tables_, SliceId{1}, kPrefix);
  EXPECT_EQ(CountAddresses(SliceId{2}), kPrefix.GetAddressCount());
  removed_slice.reset();
  EXPECT_EQ(CountAddresses(SliceId{2}), kPrefix.GetAddressCount());
}

}  // namespace
}  // namespace shardnat::fastpath
