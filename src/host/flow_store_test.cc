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
  return flows.TrackOutbound({.id = id, .segment = {.sequence_end = 1, .flags = flags}}, {1, 1});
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
  HostTables tables;
  FlowStore flows(tables, kShare, 1);
  EXPECT_EQ(OpenConnections(flows, 1, kShare + 1000), kShare);
  for (uint32_t tuple = 0; tuple < kShare; ++tuple) {
    ASSERT_TRUE(flows.FindEntry(MakeId(1, tuple)));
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
  HostTables tables(4096);
  FlowStore flows(tables, 4096, 1);
  for (uint32_t vm = 1; vm <= 5; ++vm) EXPECT_EQ(OpenConnections(flows, vm, 4096), 4096 >> vm);
}

TEST(FlowStoreTest, ReusesErasedEntries) {
  HostTables tables(1024);
  FlowStore flows(tables, 500, 1);
  for (uint32_t vm = 1; vm <= 10; ++vm) {
    EXPECT_EQ(OpenConnections(flows, vm, 500), 500);
    flows.VisitEntries([&](const FlowSnapshot& entry) { EXPECT_TRUE(flows.EraseEntry(entry)); });
  }
  EXPECT_EQ(flows.header().used_count, 500);
}

TEST(FlowStoreTest, PacketAfterASnapshotMakesItsWritesFail) {
  HostTables tables(1024);
  FlowStore flows(tables, 500, 1);
  SendPacket(flows, MakeId(1, 1));
  FlowSnapshot entry = flows.FindEntry(MakeId(1, 1)).value();
  ++entry.notice_count;
  SendPacket(flows, MakeId(1, 1));
  EXPECT_FALSE(flows.ReplaceEntry(entry));
  EXPECT_FALSE(flows.EraseEntry(entry));
  entry = flows.FindEntry(MakeId(1, 1)).value();
  EXPECT_EQ(entry.notice_count, 0);
  EXPECT_TRUE(flows.ReplaceEntry(entry));
  EXPECT_TRUE(flows.EraseEntry(entry));
}

TEST(FlowStoreTest, AgreesWithAMapThroughRandomChangesAndRestarts) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    constexpr uint32_t kShare = 200;
    Random random(seed);
    HostTables tables(1024);
    std::optional<FlowStore> flows(std::in_place, tables, kShare, random());
    std::map<std::pair<uint32_t, uint64_t>, SliceId> expected;
    std::array<uint32_t, 3> counts{};
    for (int step = 0; step < 20'000; ++step) {
      const std::pair<uint32_t, uint64_t> key(random.DrawBelow(3), random.DrawBelow(400));
      const FlowId id = MakeId(key.first, key.second);
      const std::optional<FlowSnapshot> entry = flows->FindEntry(id);
      ASSERT_EQ(entry.has_value(), expected.contains(key)) << seed;
      if (!entry) {
        const bool has_room = counts.at(key.first) < kShare;
        ASSERT_EQ(SendPacket(*flows, id).has_entry, has_room) << seed;
        if (has_room) expected[key] = tunnel::kAnySlice;
        counts.at(key.first) += has_room;
      } else if (random.DrawBelow(2) == 0) {
        ASSERT_EQ(entry->redirect, expected[key]) << seed;
        flows->SetRedirect(id, expected[key] = static_cast<SliceId>(step));
      } else {
        ASSERT_TRUE(flows->EraseEntry(*entry)) << seed;
        expected.erase(key);
        --counts.at(key.first);
      }
      if (random.DrawBelow(1000) == 0) flows.emplace(tables, kShare, random());
    }
    EXPECT_EQ(flows->header().entry_count, expected.size());
    EXPECT_EQ(flows->header().redirect_count,
              std::ranges::count_if(
                  expected, [](const auto& entry) { return entry.second != tunnel::kAnySlice; }));
  }
}

}  // namespace
}  // namespace shardnat::host
