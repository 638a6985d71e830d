#include "cli/format.h"

#include <gtest/gtest.h>

namespace shardnat::cli {
namespace {

TEST(FormatTest, OmitsCountersThatAreZero) {
  EXPECT_EQ(FormatNonzeroCounters({{"overload", 0}, {"rate_limit", 3}, {"session_cap", 7}}),
            "rate_limit=3 session_cap=7");
}

TEST(FormatTest, FormatsStringsNumbersAndNull) {
  const nlohmann::json slice = {{"owner", "shard-0"}, {"epoch", 2}, {"buddy", nullptr}};
  EXPECT_EQ(FormatField(slice, "owner"), "shard-0");
  EXPECT_EQ(FormatField(slice, "epoch"), "2");
  EXPECT_EQ(FormatField(slice, "buddy"), "none");
  EXPECT_EQ(FormatField(slice, "buddy", ""), "");
}

}  // namespace
}  // namespace shardnat::cli
