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

TEST(ConnectionMemoryTest, KeepsOnlyTheConnectionsOfDevicesThatNoOtherProcessHasRead) {
  const ConnectionMemory memory = MapConnectionMemory({}).value();
  for (uint32_t index = 1; index <= 5; ++index) {
    memory.tables->connections[index] = {{host::MakeAttachmentKey(VmId{index}, 7)}, 1};
    memory.tables->reads_by_descriptor[index] = {VmId{index}, 100};
  }
  // VM 2: killed in a read. VM 3: read by another. VM 4: created again. VM 5: no device.
  memory.EraseOutdatedConnections({{VmId{1}, 100}, {VmId{2}, 99}, {VmId{3}, 101}, {VmId{4}, 3}});
  for (size_t index = 1; index <= 5; ++index) {
    EXPECT_EQ(memory.tables->connections[index].write_time_ns, index <= 2) << index;
  }
}

}  // namespace
}  // namespace shardnat::server
