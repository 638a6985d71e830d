#include "server/connection_memory.h"

#include <gtest/gtest.h>

#include "host/flow_store.h"

namespace shardnat::server {
namespace {

host::FlowId MakeFlowId(uint32_t vm) {
  return {host::MakeAttachmentKey(VmId{vm}, 7), {}, packet::Protocol::kTcp};
}

void AddEntry(const ConnectionMemory& memory, uint32_t vm) {
  host::FlowStore(memory.flows, 10, 1).StoreEntry(host::MakeFlowEntry(MakeFlowId(vm), {}));
}

bool HasEntry(const ConnectionMemory& memory, uint32_t vm) {
  return host::FlowStore(memory.flows, 10, 2).FindEntry(MakeFlowId(vm)) != nullptr;
}

TEST(ConnectionMemoryTest, EntriesAreInheritedOnlyInTheCurrentFormat) {
  ConnectionMemory memory = MapConnectionMemory({}).value();
  AddEntry(memory, 1);
  memory = MapConnectionMemory({&memory.file, 1}).value();
  EXPECT_TRUE(HasEntry(memory, 1));
  ++memory.header->format_version;
  memory = MapConnectionMemory({&memory.file, 1}).value();
  EXPECT_FALSE(HasEntry(memory, 1));
}

TEST(ConnectionMemoryTest, KeepsOnlyTheConnectionsOfDevicesThatNoOtherProcessHasRead) {
  const ConnectionMemory memory = MapConnectionMemory({}).value();
  for (uint32_t index = 1; index <= 5; ++index) {
    AddEntry(memory, index);
    memory.header->reads_by_descriptor[index] = {VmId{index}, 100};
  }
  // VM 2: killed in a read. VM 3: read by another. VM 4: created again. VM 5: no device.
  memory.EraseOutdatedConnections({{VmId{1}, 100}, {VmId{2}, 99}, {VmId{3}, 101}, {VmId{4}, 3}});
  for (uint32_t index = 1; index <= 5; ++index) {
    EXPECT_EQ(HasEntry(memory, index), index <= 2) << index;
  }
}

}  // namespace
}  // namespace shardnat::server
