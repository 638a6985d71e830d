#include "fastpath/slice_writer.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "fastpath/index_pool.h"
#include "fastpath/index_writer.h"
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

TEST_F(SliceWriterTest, SessionsThatFillTheIndexDisplaceNoAddress) {
  for (uint32_t index = 0; index < 1 << 19; ++index) {
    TryAddToIndex(tables_, IndexKey::ForPublicEndpoint(tables_.settings(), {{index}, 1}), index);
  }
  const SliceWriter slice(tables_, SliceId{1}, kPrefix);
  EXPECT_EQ(CountAddresses(SliceId{1}), kPrefix.GetAddressCount());
}

// A known issue: a CPU that has matched the removed session may still write to its entry.
TEST(IndexPoolTest, FreedEntryIsNotReusedAtOnce) {
  IndexPool pool(/*table_size=*/16, /*worker_index=*/0, /*worker_count=*/1);
  const uint32_t freed_index = pool.TakeIndex().value();
  pool.FreeIndex(freed_index);
  const uint32_t next_index = pool.TakeIndex().value();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(next_index, freed_index), "0 vs 0");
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
