#include "host/flow_store.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace shardnat::host {
namespace {

namespace tcp = packet::tcp;

FlowId MakeId(uint32_t vm, uint64_t tuple, packet::Protocol protocol = packet::Protocol::kTcp) {
  return {MakeAttachmentKey(VmId{vm}, 0), Tuple{tuple}, protocol};
}

FlowVerdict SendPacket(FlowStore& flows, const FlowId& id, uint8_t flags = tcp::kSyn) {
  return flows.TrackOutbound({.id = id, .segment = {.sequence_end = 1, .flags = flags}}, {1, 1},
                             [](bool) { return true; });
}

// Returns how many of `count` connections the table has taken.
uint32_t OpenConnections(FlowStore& flows, uint32_t vm, uint32_t count) {
  uint32_t open_count = 0;
  for (uint32_t tuple = 0; tuple < count; ++tuple) {
    open_count += SendPacket(flows, MakeId(vm, tuple)).action == FlowAction::kForward;
  }
  return open_count;
}

TEST(AttachmentKeyTest, KeepsAll64BitsOfAVmId) {
  const VmId large_id{uint64_t{1} << 62 | 1};
  EXPECT_EQ(GetVmId(MakeAttachmentKey(large_id, 7)), large_id);
  EXPECT_NE(MakeAttachmentKey(large_id, 7), MakeAttachmentKey(VmId{1}, 7));
}

TEST(FlowStoreTest, FullShareRefusesOnlyItsOwnSynsAndEvictsNothing) {
  constexpr uint32_t kShare = 300'000;
  FlowStore flows(AllocateFlowMemory(), kShare, 1);
  EXPECT_EQ(OpenConnections(flows, 1, kShare + 1000), kShare);
  for (uint32_t tuple = 0; tuple < kShare; ++tuple) {
    ASSERT_NE(flows.FindEntry(MakeId(1, tuple)), nullptr);
  }
  EXPECT_EQ(SendPacket(flows, MakeId(1, kShare)).action, FlowAction::kDropForFullShare);
  EXPECT_EQ(SendPacket(flows, MakeId(1, 0)).action, FlowAction::kForward);
  for (const packet::Protocol protocol : {packet::Protocol::kTcp, packet::Protocol::kUdp}) {
    const FlowVerdict verdict = SendPacket(flows, MakeId(1, kShare, protocol), tcp::kAck);
    EXPECT_EQ(verdict.action, FlowAction::kForward);
    EXPECT_FALSE(verdict.has_entry);
  }
  EXPECT_EQ(OpenConnections(flows, 2, 1000), 1000);
}

TEST(FlowStoreTest, BusyVmsLeaveRoomForAnother) {
  FlowStore flows(AllocateFlowMemory(4096), 4096, 1);
  for (uint32_t vm = 1; vm <= 5; ++vm) EXPECT_EQ(OpenConnections(flows, vm, 4096), 4096 >> vm);
}

TEST(FlowStoreTest, UsesOnlyReservedMemoryAndReusesErasedEntries) {
  FlowMemory memory = AllocateFlowMemory(1 << 14);
  size_t max_byte_count = FlowTable::GetByteCount(memory.capacity, 2048);
  memory.reserve = [&](size_t byte_count) { return byte_count <= max_byte_count; };
  FlowStore flows(memory, 5000, 1);
  EXPECT_EQ(OpenConnections(flows, 1, 3000), 2048);
  for (FlowIndex index = 1; index <= 100; ++index) flows.EraseEntry(index);
  EXPECT_EQ(OpenConnections(flows, 2, 3000), 100);
  max_byte_count = SIZE_MAX;
  EXPECT_EQ(OpenConnections(flows, 2, 3000), 3000);
}

TEST(FlowStoreTest, AgreesWithAMapThroughRandomChangesAndRestarts) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    constexpr uint32_t kShare = 200;
    Random random(seed);
    const FlowMemory memory = AllocateFlowMemory(1024);
    std::optional<FlowStore> flows(std::in_place, memory, kShare, random());
    std::map<std::pair<uint32_t, uint64_t>, SliceId> expected;
    std::array<uint32_t, 3> counts{};
    for (int step = 0; step < 20'000; ++step) {
      const std::pair<uint32_t, uint64_t> key(random.DrawBelow(3), random.DrawBelow(400));
      const FlowId id = MakeId(key.first, key.second);
      const FlowEntry* entry = flows->FindEntry(id);
      ASSERT_EQ(entry != nullptr, expected.contains(key)) << seed;
      if (entry == nullptr) {
        const bool has_room = counts.at(key.first) < kShare;
        ASSERT_EQ(SendPacket(*flows, id).has_entry, has_room) << seed;
        if (has_room) expected[key] = tunnel::kAnySlice;
        counts.at(key.first) += has_room;
      } else if (random.DrawBelow(2) == 0) {
        ASSERT_EQ(entry->redirect, expected[key]) << seed;
        flows->SetRedirect(id, expected[key] = static_cast<SliceId>(step));
      } else {
        flows->EraseEntry(flows->table().FindEntry(id));
        expected.erase(key);
        --counts.at(key.first);
      }
      if (random.DrawBelow(1000) == 0) flows.emplace(memory, kShare, random());
    }
    EXPECT_EQ(flows->table().header().entry_count, expected.size());
    EXPECT_EQ(flows->table().header().redirect_count,
              std::ranges::count_if(
                  expected, [](const auto& entry) { return entry.second != tunnel::kAnySlice; }));
  }
}

}  // namespace
}  // namespace shardnat::host
