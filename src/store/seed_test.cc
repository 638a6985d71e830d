#include "store/seed.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "store/address_actions.h"
#include "store/testing/test_store.h"

namespace shardnat::store {
namespace {

// The seed has three shards and the changes of a test. The store then returns to the backup.
class SeedTest : public testing::Test {
 protected:
  SeedTest() {
    for (uint8_t number = 0; number < 3; ++number) original_.AddShard(number);
    restored_.RestoreBackup(original_.store());
  }

  static ClusterState ReadState(const TestStore& store, uint64_t read_time_ms) {
    ClusterState state = store.state();
    state.read_time_ms = read_time_ms;
    return state;
  }

  // Returns the state of a process that starts with `seed`, and applies its repairs.
  ClusterStatePointer StartProcess(const ClusterState& seed) {
    ClusterStateBuilder builder;
    builder.SetSeed(std::make_shared<ClusterState>(seed));
    ClusterStatePointer state =
        builder.ApplyListing(restored_.store().revision(), restored_.store().ListChanges());
    for (const auto& repair : state->repairs) restored_.Apply(*repair);
    return state;
  }

  void ResetRestoredSlice() {
    restored_.Apply(PlanSliceReset(restored_.state(), SliceId{0}, ShardId{1}));
  }

  void ReopenRestoredSlice() {
    const Epoch epoch = restored_.state().slices.Find(SliceId{0})->initial_epoch;
    restored_.Apply(PlanSliceReopening(restored_.state(), SliceId{0}, epoch));
  }

  TestStore original_;
  TestStore restored_;
};

TEST_F(SeedTest, CurrentStoreNeedsNoRepair) {
  restored_.Apply(PlanDrain(ReadState(restored_, 1000), ShardId{2}));
  const ClusterStatePointer state = StartProcess(original_.state());
  EXPECT_EQ(state->seed_status, absl::OkStatus());
  EXPECT_TRUE(state->repairs.empty());
}

TEST_F(SeedTest, RestoresLostRecordsAndKeepsLaterWrites) {
  original_.AddShard(3);
  for (const uint64_t cap : {1, 2, 3}) {
    for (const TenantId tenant : {TenantId{1}, TenantId{2}}) {
      original_.Apply(PlanTenantSettings(ReadState(original_, 1000), tenant, {.session_cap = cap}));
    }
  }
  restored_.Apply(PlanTenantSettings(ReadState(restored_, 2000), TenantId{1}, {.session_cap = 9}));

  EXPECT_EQ(StartProcess(original_.state())->seed_status, absl::OkStatus());
  EXPECT_EQ(restored_.state().map->version(), 4);
  EXPECT_EQ(restored_.state().slices.size(), 16);
  EXPECT_EQ(restored_.state().tenants.Find(TenantId{1})->settings.session_cap, 9);
  EXPECT_EQ(restored_.state().tenants.Find(TenantId{2})->settings.session_cap, 3);
}

TEST_F(SeedTest, IsIgnoredAfterAnotherChangeOfTheMap) {
  original_.Apply(PlanDrain(ReadState(original_, 1000), ShardId{2}));
  original_.Apply(PlanUndrain(ReadState(original_, 1001), ShardId{2}));
  restored_.Apply(PlanDrain(ReadState(restored_, 2000), ShardId{2}));

  const ClusterStatePointer state = StartProcess(original_.state());
  EXPECT_EQ(state->seed_status.message(), "etcd has had another map with version 4");
  EXPECT_TRUE(state->repairs.empty());
}

TEST_F(SeedTest, IsIgnoredIfTheClusterHasBeenReopenedWithoutItsRecords) {
  original_.Apply(PlanDrain(ReadState(original_, 1000), ShardId{2}));
  ResetRestoredSlice();
  ReopenRestoredSlice();

  const ClusterStatePointer state = StartProcess(original_.state());
  EXPECT_EQ(state->seed_status.message(), "slices have been reopened since etcd lost records");
  EXPECT_TRUE(state->repairs.empty());
}

TEST_F(SeedTest, IsValidAfterAReopeningIfTheStoreHasLostNothing) {
  ResetRestoredSlice();
  ReopenRestoredSlice();
  EXPECT_EQ(StartProcess(original_.state())->seed_status, absl::OkStatus());
}

TEST_F(SeedTest, IsValidAfterAReopeningIfTheStoreHasLostNoMapAndNoGrant) {
  Transaction transaction;
  AddCompareAndSwap(transaction, TenantRecord{.id = TenantId{7}, .generation = 1}, 0);
  original_.Apply(transaction);
  ResetRestoredSlice();
  ReopenRestoredSlice();

  EXPECT_EQ(StartProcess(original_.state())->seed_status, absl::OkStatus());
  EXPECT_NE(restored_.state().tenants.Find(TenantId{7}), nullptr);
}

// Two rebooted shards reset their slices if they start before the others.
TEST_F(SeedTest, RepairsTheStoreAfterAReset) {
  original_.Apply(PlanDrain(ReadState(original_, 1000), ShardId{2}));
  ResetRestoredSlice();
  EXPECT_EQ(StartProcess(original_.state())->seed_status, absl::OkStatus());
  EXPECT_EQ(restored_.state().map->version(), 4);
}

// The token was revoked after the seed was saved, and the backup has neither write. A known issue.
TEST_F(SeedTest, RevivesNoRevokedTokenBeforeTheReopening) {
  ClusterState seed = original_.state();
  seed.tokens.Put({TokenRecord{.id = TokenId{1}, .generation = 1, .name = "revoked"}});
  ResetRestoredSlice();
  const size_t token_count = StartProcess(seed)->tokens.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(token_count, 0), "token_count");
}

TEST_F(SeedTest, IsIgnoredIfItsSliceIdsHaveOtherPrefixes) {
  original_.AddShard(3);
  restored_.AddShard(4);
  EXPECT_THAT(std::string(StartProcess(original_.state())->seed_status.message()),
              testing::HasSubstr("as slice 12"));
}

TEST_F(SeedTest, IsIgnoredIfItsAddressHasAnotherTenant) {
  const Ipv4Prefix prefix{Ipv4Address::FromOctets(198, 18, 128, 0), 32};
  const std::vector<ShardId> shards = {ShardId{0}, ShardId{1}};
  for (const auto& [store, tenant] : {std::pair(&original_, 1U), std::pair(&restored_, 2U)}) {
    store->Apply(PlanAddressAddition(store->state(), prefix, SliceKind::kDedicatedGroup, shards));
    store->Apply(PlanAddressActivation(store->state(), prefix));
    store->Apply(PlanAllocation(store->state(), TenantId{tenant}, 1, uint64_t{tenant} * 1000));
  }
  EXPECT_EQ(StartProcess(original_.state())->seed_status.message(),
            "etcd has allocated 198.18.128.0 to another tenant");
}

TEST_F(SeedTest, KeepsTheRecordOfAReplicaThatHasStartedAfterTheRestore) {
  for (const ShardId owner : {ShardId{1}, ShardId{2}}) {
    original_.Apply(PlanSliceReset(original_.state(), SliceId{0}, owner));
  }
  ShardRegistration registration = TestStore::MakeRegistration(0);
  restored_.Apply(PlanRegistration(restored_.state(), registration));
  restored_.Apply(PlanSliceReset(restored_.state(), SliceId{0}, registration.id));
  EXPECT_TRUE(StartProcess(original_.state())->repairs.empty());
}

TEST_F(SeedTest, DerivesTheReservationsThatAnEarlierReleaseHasNotSaved) {
  VmRecord record{.id = VmId{7}, .write_time_us = 1, .tenant = TenantId{1}, .inside_address = {9}};
  original_.Apply(PlanVmRecord(original_.state().vms, record));
  StartProcess(original_.state());
  record.id = VmId{8};
  EXPECT_THAT(ListOtherReservers(restored_.state().reservations, record),
              testing::ElementsAre(VmId{7}));
}

}  // namespace
}  // namespace shardnat::store
