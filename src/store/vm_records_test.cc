#include "store/vm_records.h"

#include <gtest/gtest.h>

#include "store/cluster_state_builder.h"

namespace shardnat::store {
namespace {

constexpr VmId kVm{7};

// Returns `count` other VMs on the page of kVm.
std::vector<VmId> FindNeighbors(size_t count) {
  std::vector<VmId> vms;
  for (uint64_t number = ToNumber(kVm) + 1; vms.size() < count; ++number) {
    if (GetVmPageId(VmId{number}) == GetVmPageId(kVm)) vms.push_back(VmId{number});
  }
  return vms;
}

// One page in etcd, a writer that reads it afresh, and a shard that sees it only when told to.
class VmRecordsTest : public ::testing::Test {
 protected:
  void WriteRecord(VmRecord record) {
    record.write_time_us = ++now_us_;
    ApplyTransaction(PlanVmRecord(ReadTable(), record));
  }
  void ApplyTransaction(const Transaction& transaction) {
    for (const auto& [key, value] : transaction.writes) stored_ = {key, value, ++revision_};
  }
  VmTable ReadTable() const { return ClusterStateBuilder().ApplyChanges(1, {&stored_, 1})->vms; }
  // Returns whether the shard had to repair the page.
  bool UpdateShard() {
    const ClusterStatePointer state = shard_.ApplyChanges(revision_, {&stored_, 1});
    for (const auto& repair : state->repairs) ApplyTransaction(*repair);
    EXPECT_TRUE(shard_.ApplyChanges(revision_, {&stored_, 1})->repairs.empty());
    return !state->repairs.empty();
  }
  void DetachNeighbors(size_t count) {
    for (const VmId vm : FindNeighbors(count)) WriteRecord({.id = vm, .is_detached = true});
  }
  std::string GetState(VmId vm) const {
    const VmTable table = ReadTable();
    const VmRecord* record = FindVmRecord(table, vm);
    if (record == nullptr) return "unknown";
    return record->is_detached ? "detached" : ToString(record->host);
  }

  const KeyValue missing_{GetVmPageKey(GetVmPageId(kVm))};
  KeyValue stored_ = missing_;
  uint64_t now_us_ = 1'000;

 private:
  Revision revision_ = 0;
  ClusterStateBuilder shard_;
};

TEST_F(VmRecordsTest, KeepsEveryFieldAndTheKeyOfAVm) {
  const VmRecord record{kVm, now_us_ + 1, false, TenantId{3}, {4}, HostId{5}, {{6}, 7}, 8};
  WriteRecord(record);
  const VmTable table = ReadTable();
  EXPECT_EQ(*FindVmRecord(table, kVm), record);
  EXPECT_EQ(stored_.key, "/shardnat/vms/574");
  EXPECT_FALSE(DecodeVmPage({GetVmPageKey(VmPageId{0}), stored_.value, 1}).ok());
}

TEST_F(VmRecordsTest, OlderMoveCounterNeitherMovesNorDetachesAVm) {
  WriteRecord({.id = kVm, .host = HostId{2}, .move_counter = 2});
  WriteRecord({.id = kVm, .host = HostId{1}, .move_counter = 1});
  WriteRecord({.id = kVm, .is_detached = true, .move_counter = 1});
  EXPECT_EQ(GetState(kVm), "host-2");
  WriteRecord({.id = kVm, .is_detached = true, .move_counter = 2});
  EXPECT_EQ(GetState(kVm), "detached");
  now_us_ = 0;  // Another writer's clock.
  UpdateShard();
  WriteRecord({.id = kVm, .host = HostId{1}, .move_counter = 2});
  EXPECT_FALSE(UpdateShard());
  EXPECT_EQ(GetState(kVm), "host-1");
}

TEST_F(VmRecordsTest, ForgetsOldDetachesButNoAttachment) {
  WriteRecord({.id = kVm});
  for (const VmId vm : FindNeighbors(100)) {
    WriteRecord({.id = vm});
    WriteRecord({.id = vm, .is_detached = true});
    EXPECT_FALSE(UpdateShard());
  }
  EXPECT_EQ(DecodeVmPage(stored_)->records->size(), 1 + kMaxDetachCountPerPage);
  EXPECT_EQ(GetState(kVm), "host-0");
}

TEST_F(VmRecordsTest, StaleShardDoesNotRestoreAVmWhoseDetachIsForgotten) {
  WriteRecord({.id = kVm});
  UpdateShard();
  WriteRecord({.id = kVm, .is_detached = true});
  DetachNeighbors(kMaxDetachCountPerPage);
  EXPECT_FALSE(UpdateShard());
  EXPECT_EQ(GetState(kVm), "unknown");
}

TEST_F(VmRecordsTest, RepairKeepsTheWritesFromBeforeAndAfterALossOfData) {
  const VmId new_vm = FindNeighbors(50).back();
  const VmId forgotten_vm = FindNeighbors(51).back();
  for (const bool has_backup : {true, false}) {
    WriteRecord({.id = forgotten_vm});
    WriteRecord({.id = kVm, .is_detached = true, .move_counter = 1});
    const KeyValue backup = stored_;
    WriteRecord({.id = forgotten_vm, .is_detached = true});
    WriteRecord({.id = kVm, .host = HostId{1}, .move_counter = 1});
    DetachNeighbors(kMaxDetachCountPerPage);
    UpdateShard();

    stored_ = has_backup ? backup : missing_;
    WriteRecord({.id = new_vm, .host = HostId{has_backup ? 2U : 3U}});
    EXPECT_TRUE(UpdateShard());
    EXPECT_EQ(GetState(kVm), "host-1");
    EXPECT_EQ(GetState(new_vm), has_backup ? "host-2" : "host-3");
    EXPECT_EQ(GetState(forgotten_vm), "unknown");
  }
}

TEST(ReservationTest, PagesSurviveALossOfDataAndForgetOnlyReleasedEntries) {
  ClusterStateBuilder builder;
  Revision revision = 0;
  ClusterStatePointer state = builder.ApplyChanges(revision, {});
  const auto apply = [&](const VmRecord& record) {
    for (const auto& [key, value] : PlanReservations(state->reservations, {&record, 1}).writes) {
      ++revision;
      state = builder.ApplyChanges(revision, std::vector<KeyValue>{{key, value, revision}});
    }
  };
  const VmRecord holder{
      .id = VmId{1}, .write_time_us = 1, .tenant = TenantId{7}, .inside_address = {2}};
  apply(holder);
  VmRecord other = holder;
  for (uint64_t id = 2; id < 100; ++id) {
    other.id = VmId{id};
    for (const bool is_detached : {false, true}) {
      other.is_detached = is_detached;
      apply(other);
    }
  }
  other.id = VmId{100};
  EXPECT_EQ(ListOtherReservers(state->reservations, other), std::vector{holder.id});
  EXPECT_EQ(ListOtherReservers(state->reservations, holder), std::vector<VmId>());
  EXPECT_EQ(state->reservations.begin()->second.records->size(), 1 + kMaxDetachCountPerPage);

  state = builder.ApplyListing(1, {});
  ASSERT_EQ(state->repairs.size(), 1);
  const auto& [key, value] = state->repairs[0]->writes[0];
  state = ClusterStateBuilder().ApplyChanges(2, std::vector<KeyValue>{{key, value, 2}});
  EXPECT_EQ(ListOtherReservers(state->reservations, other), std::vector{holder.id});
  other.tenant = TenantId{8};
  EXPECT_EQ(ListOtherReservers(state->reservations, other), std::vector<VmId>());
}

}  // namespace
}  // namespace shardnat::store
