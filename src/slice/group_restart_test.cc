// A process continues from the saved table of an address group.

#include <gtest/gtest.h>

#include <algorithm>

#include "nat/saved_tables.h"
#include "slice/log_records.h"
#include "slice/testing/scripted_replica.h"

namespace shardnat::slice {
namespace {

// It has two prefixes of four addresses, and one port on each address.
std::unique_ptr<ScriptedReplica> MakeGroupReplica() {
  Settings settings;
  settings.nat.last_port = settings.nat.first_port;
  auto replica = std::make_unique<ScriptedReplica>(
      kSliceA, settings, /*fast_path_capacity=*/1 << 16, store::SliceKind::kSharedGroup);
  placement::PlacementMap::Contents contents = MakeUniformMap(2, kSliceA)->contents();
  contents.slices.front().added_prefixes = {{Ipv4Address::FromOctets(198, 19, 0, 0), 30}};
  replica->slice.SetMap(placement::PlacementMap::Create(std::move(contents)).value());
  return replica;
}

// Opens a connection on every port, and ends the one from `closed_port`.
void ExpectReleasedPortToStayQuarantined(uint16_t closed_port) {
  const auto owner = MakeGroupReplica();
  const auto buddy = MakeGroupReplica();
  buddy->InstallSnapshot(*MakeGroupReplica());
  owner->StartOwning();
  for (uint16_t port = 1; port <= 8; ++port)
    owner->ReceiveFromVm(MakeSegment(packet::tcp::kSyn, port));
  // As when the log overtakes a snapshot, the sessions precede their prefix.
  auto& records = owner->log.unsent_records;
  std::stable_partition(records.begin(), records.end(),
                        [](const auto& record) { return record.front() != kAddressRecordType; });
  owner->CommitLog(buddy.get());
  ASSERT_EQ(owner->egress.size(), 8);
  owner->now = buddy->now += 20s;
  owner->ReceiveCloseNotice(kVm, kTenant, {kInside.address, closed_port});
  owner->CommitLog(buddy.get());
  ASSERT_EQ(buddy->slice.GetSessionCount(), 7);

  buddy->fast_slice.SaveReplica(AsBytes("replica"));
  const std::vector<nat::SavedSlice> saved =
      nat::SavedBlocks::Read(buddy->tables.GetBlockMemory(0).blocks)
          ->ReadSlices(buddy->tables.GetSessionMemory().entries)
          .value();
  const auto next = MakeGroupReplica();
  next->now = buddy->now;
  ASSERT_EQ(next->slice.Restore(next->now, saved.at(0).table.value()), absl::OkStatus());
  next->StartOwning(replication::OwnershipCause::kTakeover);
  next->ReceiveFromVm(MakeSegment(packet::tcp::kSyn, 9));
  next->CommitLog();
  EXPECT_TRUE(next->egress.empty());
  EXPECT_EQ(next->slice.GetStatus().ports.quarantined_count, 1);
}

TEST(GroupRestartTest, ReleasedPortStaysQuarantinedIfSessionsHavePrecededTheirPrefix) {
  for (uint16_t port = 1; port <= 8; ++port) ExpectReleasedPortToStayQuarantined(port);
}

}  // namespace
}  // namespace shardnat::slice
