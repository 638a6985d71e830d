#include "nat/id_set.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace shardnat::nat {
namespace {

using ::testing::ElementsAre;

TEST(IdSetTest, ReinsertedIdsDoNotStarveOthers) {
  IdSet ids;
  const auto take_two_ids = [&] {
    std::vector<uint32_t> buffer(2);
    buffer.resize(ids.TakeIds(buffer).size());
    return buffer;
  };
  for (const uint32_t id : {999, 1, 2, 2, 63, 64, 500}) ids.InsertId(id);
  for (const uint32_t id : {500, 501}) ids.EraseId(id);
  EXPECT_THAT(take_two_ids(), ElementsAre(1, 2));
  for (const uint32_t id : {1, 2}) ids.InsertId(id);
  EXPECT_THAT(take_two_ids(), ElementsAre(63, 64));
  EXPECT_THAT(take_two_ids(), ElementsAre(999, 1));
  EXPECT_THAT(take_two_ids(), ElementsAre(2));
  EXPECT_TRUE(ids.IsEmpty());
}

}  // namespace
}  // namespace shardnat::nat
