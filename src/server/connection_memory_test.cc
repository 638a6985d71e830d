#include "server/connection_memory.h"

#include <gtest/gtest.h>

namespace shardnat::server {
namespace {

TEST(ConnectionMemoryTest, EntriesAreInheritedOnlyInTheCurrentFormat) {
  ConnectionMemory memory = MapConnectionMemory({}).value();
  memory.tables->connections.back().write_time_ns = 1;
  memory = MapConnectionMemory({&memory.file, 1}).value();
  EXPECT_EQ(memory.tables->connections.back().write_time_ns, 1);
  ++memory.tables->format_version;
  memory = MapConnectionMemory({&memory.file, 1}).value();
  EXPECT_EQ(memory.tables->connections.back().write_time_ns, 0);
}

}  // namespace
}  // namespace shardnat::server
