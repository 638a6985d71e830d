#include <gtest/gtest.h>

#include <algorithm>

#include "slice/testing/scripted_replica.h"
#include "store/address_actions.h"

namespace shardnat::slice {
namespace {

store::TenantRecord MakeDedicatedTenant(uint32_t id, uint64_t generation, size_t address_count) {
  store::TenantRecord record{.id = TenantId{id}, .generation = generation};
  record.addresses = {generation, /*map_version=*/1};
  // The largest values have the longest encodings.
  record.addresses.usable.resize(address_count, {{UINT32_MAX}, SliceId{UINT16_MAX}});
  return record;
}

uint64_t GetTenantGeneration(const ScriptedReplica& replica, uint32_t tenant) {
  return replica.slice.GetAddressStatus(TenantId{tenant}, {}).tenant_generation;
}

TEST(AddressTableTest, RecordsInAnyOrderAndASnapshotGiveTheNewestEntries) {
  constexpr uint32_t kTenantCount = 40;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    ScriptedReplica owner(kSliceA);
    owner.StartOwning();
    std::vector<uint64_t> newest(kTenantCount);
    for (int step = 0; step < 200; ++step) {
      const auto index = static_cast<uint32_t>(random.DrawBelow(kTenantCount));
      const uint64_t generation = UINT64_MAX - random.DrawBelow(1000);
      newest[index] = std::max(newest[index], generation);
      store::ClusterState state;
      state.tenants.Put({MakeDedicatedTenant(UINT32_MAX - index, generation,
                                             random.DrawBelow(store::kMaxAddressesPerTenant + 1))});
      owner.slice.SetAddressRecords(state);
    }
    std::shuffle(owner.log.unsent_records.begin(), owner.log.unsent_records.end(), random);
    ScriptedReplica buddy(kSliceA);
    owner.CommitLog(&buddy);
    ScriptedReplica learner(kSliceA);
    learner.InstallSnapshot(owner);
    for (uint32_t index = 0; index < kTenantCount; ++index) {
      for (const ScriptedReplica* replica : {&owner, &buddy, &learner}) {
        EXPECT_EQ(GetTenantGeneration(*replica, UINT32_MAX - index), newest[index]) << seed;
      }
    }
  }
}

TEST(AddressTableTest, EntryOfAnEarlierEpochCountsAsCommittedOnlyOnceTheBuddyHasIt) {
  ScriptedReplica owner(kSliceA);
  ScriptedReplica buddy(kSliceA);
  owner.StartOwning();
  store::ClusterState state;
  state.tenants.Put({MakeDedicatedTenant(7, 5, 1)});
  owner.slice.SetAddressRecords(state);
  owner.slice.StopOwning(owner.now);
  owner.log = {};

  owner.StartOwning(replication::OwnershipCause::kTakeover);
  EXPECT_FALSE(owner.slice.GetAddressStatus(TenantId{7}, {}).is_committed);
  owner.RunFor();
  owner.CommitLog(&buddy);
  EXPECT_TRUE(owner.slice.GetAddressStatus(TenantId{7}, {}).is_committed);
  EXPECT_EQ(GetTenantGeneration(buddy, 7), 5);
}

}  // namespace
}  // namespace shardnat::slice
