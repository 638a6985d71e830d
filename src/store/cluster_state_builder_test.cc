#include "store/cluster_state_builder.h"

#include <gmock/gmock.h>

#include "store/keys.h"
#include "store/queries.h"
#include "store/testing/test_store.h"

namespace shardnat::store {
namespace {

TEST(ClusterStateBuilderTest, RepairsEmptyOrOutdatedStore) {
  for (const bool is_empty : {false, true}) {
    TestStore cluster;
    for (uint8_t number = 0; number < 3; ++number) cluster.AddShard(number);
    const MemoryStore backup = is_empty ? MemoryStore() : cluster.store();
    const TenantSettings settings{.session_cap = 0, .udp_timeout = 7s};
    cluster.Apply(PlanDrain(cluster.state(), ShardId{2}));
    cluster.Apply(PlanTenantSettings(cluster.state(), TenantId{1}, settings));

    cluster.RestoreBackup(backup);
    EXPECT_EQ(cluster.state().map->version(), 4);
    const auto repairs = cluster.state().repairs;
    for (const auto& repair : repairs) cluster.Apply(*repair);
    EXPECT_TRUE(cluster.state().repairs.empty());

    const auto fresh = ClusterStateBuilder().ApplyListing(1, cluster.store().ListChanges());
    EXPECT_EQ(fresh->map->contents().holdings, cluster.state().map->contents().holdings);
    EXPECT_EQ(GetMembership(*fresh, ShardId{2}), Membership::kDraining);
    EXPECT_EQ(fresh->tenants.Find(TenantId{1})->settings, settings);
    EXPECT_EQ(fresh->registrations.size(), 3);
    EXPECT_EQ(fresh->slices.size(), 12);
  }
}

TEST(ClusterStateBuilderTest, RepairsLostReleasesOfTheCurrentMapVersion) {
  TestStore cluster;
  const auto write_release = [&](std::vector<placement::Bucket> buckets) {
    cluster.Apply(
        Transaction{.writes = {EncodeRecord(ReleaseRecord{SliceId{1}, 5, std::move(buckets)})}});
  };
  write_release({1});
  const MemoryStore backup = cluster.store();
  write_release({1, 2});
  cluster.RestoreBackup(backup);
  write_release({1, 3});

  ASSERT_EQ(cluster.state().repairs.size(), 1);
  cluster.Apply(*cluster.state().repairs[0]);
  EXPECT_TRUE(cluster.state().repairs.empty());
  EXPECT_THAT(DecodeReleaseRecord(cluster.store().ReadKey(GetReleaseKey(SliceId{1})))->buckets,
              ::testing::ElementsAre(1, 2, 3));
}

TEST(ClusterStateBuilderTest, ReportsNewerFormatAndDoesNotOverwriteIt) {
  TestStore cluster;
  cluster.AddShard(0);
  cluster.Apply(Transaction{.writes = {{GetIntentKey(ShardId{0}), "\x08\x02"}}});
  EXPECT_THAT(cluster.state().decode_errors,
              ::testing::ElementsAre(::testing::HasSubstr("format version 2")));
  EXPECT_TRUE(cluster.state().repairs.empty());
  EXPECT_EQ(GetMembership(cluster.state(), ShardId{0}), Membership::kActive);
}

}  // namespace
}  // namespace shardnat::store
