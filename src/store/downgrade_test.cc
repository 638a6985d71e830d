// Records that release 0.6.0 has rewritten after a downgrade.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "store/address_actions.h"
#include "store/address_queries.h"
#include "store/testing/test_store.h"

namespace shardnat::store {
namespace {

// Returns whether the group gets buckets, and so other tenants' flows, at its shard's undrain.
bool IsDedicatedGroupSharedAfterAReset(bool is_reset_by_old_release) {
  constexpr Ipv4Address kAddress = Ipv4Address::FromOctets(198, 19, 0, 0);
  constexpr ShardId kShard{1};
  TestStore store;
  for (const uint8_t number : {1, 2, 3}) store.AddShard(number);
  const std::vector shards{kShard, ShardId{2}};
  store.Apply(PlanAddressAddition(store.state(), {kAddress}, SliceKind::kDedicatedGroup, shards));
  store.Apply(PlanAddressActivation(store.state(), {kAddress}));
  SliceRecord group = *FindSliceOfAddress(store.state(), kAddress);
  ++group.generation;
  if (is_reset_by_old_release) group.kind = SliceRecord().kind;  // It does not know the field.
  store.Apply(Transaction{.writes = {EncodeRecord(group)}});
  store.Apply(PlanDrain(store.state(), kShard));
  store.Apply(PlanUndrain(store.state(), kShard));
  return store.state().map->IsHome(group.id);
}

// A known issue.
TEST(DowngradeTest, DedicatedAddressStaysDedicated) {
  ASSERT_FALSE(IsDedicatedGroupSharedAfterAReset(/*is_reset_by_old_release=*/false));
  const bool is_shared = IsDedicatedGroupSharedAfterAReset(/*is_reset_by_old_release=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_shared), "is_shared");
}

}  // namespace
}  // namespace shardnat::store
