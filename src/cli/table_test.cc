#include "cli/table.h"

#include <gtest/gtest.h>

namespace shardnat::cli {
namespace {

TEST(TableTest, AlignsColumnsAndReplacesControlCharacters) {
  Table table({"ID", "DOMAIN", "NOTE"});
  table.AddRow({"shard-10", "a\x1b\n", ""});
  EXPECT_EQ(table.Format(),
            "ID        DOMAIN  NOTE\n"
            "shard-10  a??     -");
}

}  // namespace
}  // namespace shardnat::cli
