// Records that release 0.6.0 has rewritten after a downgrade.

#include <gtest/gtest.h>

#include "store/address_actions.h"
#include "store/address_queries.h"
#include "store/testing/test_store.h"

namespace shardnat::store {
namespace {

constexpr Ipv4Address kAddress = Ipv4Address::FromOctets(198, 19, 0, 0);
constexpr ShardId kShard{1};

class DowngradeTest : public testing::Test {
 protected:
  DowngradeTest() {
    for (const uint8_t number : {1, 2, 3}) store_.AddShard(number);
  }

  void AddGroup(SliceKind kind) {
    const std::vector shards{kShard, ShardId{2}};
    store_.Apply(PlanAddressAddition(store_.state(), {kAddress}, kind, shards));
    store_.Apply(PlanAddressActivation(store_.state(), {kAddress}));
  }

  // Resets the group as that release does, which does not know its kind.
  SliceRecord MakeOldRecord() const {
    SliceRecord group = *FindSliceOfAddress(store_.state(), kAddress);
    ++group.generation;
    group.kind = SliceRecord().kind;
    return group;
  }

  // Returns the kind that the store holds after the repair.
  SliceKind ApplyAndRepair(const Transaction& transaction) {
    store_.Apply(transaction);
    for (const auto& repair : std::vector(store_.state().repairs)) store_.Apply(*repair);
    const ClusterStatePointer listed =
        ClusterStateBuilder().ApplyListing(store_.store().revision(), store_.store().ListChanges());
    EXPECT_TRUE(listed->repairs.empty());
    return FindSliceOfAddress(*listed, kAddress)->kind;
  }

  TestStore store_;
};

TEST_F(DowngradeTest, DedicatedAddressStaysDedicated) {
  AddGroup(SliceKind::kDedicatedGroup);
  const SliceRecord group = MakeOldRecord();
  EXPECT_EQ(ApplyAndRepair({.writes = {EncodeRecord(group)}}), SliceKind::kDedicatedGroup);
  store_.Apply(PlanDrain(store_.state(), kShard));
  store_.Apply(PlanUndrain(store_.state(), kShard));
  EXPECT_FALSE(store_.state().map->IsHome(group.id));
}

TEST_F(DowngradeTest, AllocatedAddressStaysDedicatedIfItsGroupHasGotBuckets) {
  AddGroup(SliceKind::kDedicatedGroup);
  store_.Apply(PlanAllocation(store_.state(), TenantId{1}, 1, /*now_us=*/1000));
  store_.Apply(PlanDrain(store_.state(), kShard));
  ClusterState old_state = store_.state();
  old_state.slices.Put({MakeOldRecord()});
  Transaction undrain = PlanUndrain(old_state, kShard).value();
  undrain.writes.push_back(EncodeRecord(MakeOldRecord()));
  EXPECT_EQ(ApplyAndRepair(undrain), SliceKind::kDedicatedGroup);
  EXPECT_TRUE(store_.state().map->IsHome(MakeOldRecord().id));
}

TEST_F(DowngradeTest, SharedAddressStaysShared) {
  AddGroup(SliceKind::kSharedGroup);
  EXPECT_EQ(ApplyAndRepair({.writes = {EncodeRecord(MakeOldRecord())}}), SliceKind::kSharedGroup);
}

}  // namespace
}  // namespace shardnat::store
