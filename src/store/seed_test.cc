#include "store/seed.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "store/address_actions.h"
#include "store/keys.h"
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
    builder_ = {};
    builder_.SetSeed(std::make_shared<ClusterState>(seed));
    return UpdateProcess();
  }

  ClusterStatePointer UpdateProcess() {
    ClusterStatePointer state =
        builder_.ApplyListing(restored_.store().revision(), restored_.store().ListChanges());
    for (const auto& repair : state->repairs) restored_.Apply(*repair);
    return state;
  }

  // The shard registers after the restore, with the records that it had saved.
  void ResumeShard(uint8_t number) {
    ShardRegistration registration = TestStore::MakeRegistration(number);
    registration.restart_count = 1;
    registration.seed_incarnation = registration.incarnation;
    restored_.Apply(PlanResumption(restored_.state(), registration));
  }

  void RebootShard(uint8_t number) {
    ShardRegistration registration = TestStore::MakeRegistration(number);
    restored_.Apply(PlanRegistration(restored_.state(), registration));
  }

  void ResetRestoredSlice(SliceId id = SliceId{0}) {
    if (restored_.state().registrations.Find(ShardId{1})->incarnation == 100) RebootShard(1);
    restored_.Apply(PlanSliceReset(restored_.state(), id, ShardId{1}));
  }

  void ReopenRestoredSlices(uint16_t count) {
    for (uint16_t number = 0; number < count; ++number) {
      const SliceId id{number};
      ResetRestoredSlice(id);
      const Epoch epoch = restored_.state().slices.Find(id)->initial_epoch;
      restored_.Apply(PlanSliceReopening(restored_.state(), id, epoch));
    }
  }

  // A new incarnation of shard 1 becomes the buddy of an outdated owner.
  void ContinueRestoredSlice(SliceId id) {
    RebootShard(1);
    SliceRecord record = *restored_.state().slices.Find(id);
    record.generation += 5;
    record.buddy = {ShardId{1}, restored_.state().registrations.Find(ShardId{1})->incarnation};
    restored_.Apply(Transaction{.writes = {EncodeRecord(record)}});
  }

  ClusterState MakeSeedWithGrants() const {
    ClusterState seed = original_.state();
    seed.tokens.Put({{.id = TokenId{1}, .generation = 1, .name = "valid"},
                     {.id = TokenId{2}, .generation = 2, .name = "revoked", .is_revoked = true}});
    seed.rules.Put({{.id = RuleId{1}, .generation = 1},
                    {.id = RuleId{2}, .generation = 1, .is_denied = true},
                    {.id = RuleId{3}, .generation = 2, .is_removed = true},
                    {.id = RuleId{4}, .generation = 2, .is_denied = true, .is_removed = true}});
    return seed;
  }

  static constexpr uint16_t kSliceCount = 12;

  ClusterStateBuilder builder_;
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
  ReopenRestoredSlices(kSliceCount);

  const ClusterStatePointer state = StartProcess(original_.state());
  EXPECT_EQ(state->seed_status.message(), "slices have been reopened since etcd lost records");
  EXPECT_TRUE(state->repairs.empty());
}

TEST_F(SeedTest, IsValidAfterAReopeningIfTheStoreHasLostNothing) {
  ReopenRestoredSlices(kSliceCount);
  EXPECT_EQ(StartProcess(original_.state())->seed_status, absl::OkStatus());
}

TEST_F(SeedTest, IsValidAfterAReopeningIfTheStoreHasLostNoMapAndNoGrant) {
  Transaction transaction;
  AddCompareAndSwap(transaction, TenantRecord{.id = TenantId{7}, .generation = 1}, 0);
  original_.Apply(transaction);
  ReopenRestoredSlices(kSliceCount);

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

TEST_F(SeedTest, RepairsTheStoreAfterAReopeningWhileASliceWaitsForItsReplicas) {
  original_.Apply(PlanDrain(ReadState(original_, 1000), ShardId{2}));
  ReopenRestoredSlices(kSliceCount - 1);
  EXPECT_EQ(StartProcess(MakeSeedWithGrants())->seed_status, absl::OkStatus());
  EXPECT_EQ(restored_.state().map->version(), 4);
}

// The token was revoked after the seed was saved, and the backup has neither write.
TEST_F(SeedTest, RevivesNoRevokedTokenBeforeTheReopening) {
  StartProcess(MakeSeedWithGrants());
  ResumeShard(2);
  RebootShard(0);
  ResetRestoredSlice();
  UpdateProcess();

  EXPECT_EQ(restored_.state().tokens.Find(TokenId{1}), nullptr);
  EXPECT_NE(restored_.state().tokens.Find(TokenId{2}), nullptr);
  std::vector<RuleId> rules;
  for (const auto& [id, rule] : restored_.state().rules) rules.push_back(id);
  EXPECT_THAT(rules, testing::ElementsAre(RuleId{2}, RuleId{3}));
}

TEST_F(SeedTest, RestoresGrantsOnceHalfOfTheMembersHaveResumed) {
  for (uint8_t number = 3; number < 6; ++number) original_.AddShard(number);
  StartProcess(MakeSeedWithGrants());
  for (const uint8_t number : {0, 1, 2}) {
    EXPECT_EQ(restored_.state().tokens.size(), 1);
    ResumeShard(number);
    UpdateProcess();
  }
  EXPECT_EQ(restored_.state().tokens.size(), 2);
  EXPECT_EQ(restored_.state().rules.size(), 4);
}

// Both have crashed before the revocation, and the third shard has rebooted. A known issue.
TEST_F(SeedTest, TwoOutdatedShardsOfThreeReviveNoRevokedToken) {
  RebootShard(0);
  for (const uint8_t number : {1, 2}) ResumeShard(number);
  const bool is_revived = StartProcess(MakeSeedWithGrants())->tokens.Find(TokenId{1}) != nullptr;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_revived), "is_revived");
}

TEST_F(SeedTest, ResumptionsBeforeTheSeedDoNotConfirmIt) {
  for (const uint8_t number : {0, 1}) ResumeShard(number);
  ClusterState seed = MakeSeedWithGrants();
  seed.registrations = restored_.state().registrations;
  EXPECT_EQ(StartProcess(seed)->tokens.size(), 1);
}

TEST_F(SeedTest, NewerMapKeepsTheBucketsOfASliceThatHasAdmittedFlowsSince) {
  constexpr SliceId kContinuedSlice{8};
  original_.Apply(PlanDrain(ReadState(original_, 1000), ShardId{2}));
  const std::vector<placement::Bucket> buckets =
      original_.state().map->GetHeldBuckets(kContinuedSlice);
  ASSERT_FALSE(buckets.empty());
  for (const SliceId id : {kContinuedSlice, SliceId{9}}) {
    original_.Apply(PlanRelease(original_.state(), id, original_.state().map->GetHeldBuckets(id)));
  }
  ContinueRestoredSlice(kContinuedSlice);

  for (int shard_count = 0; shard_count < 2; ++shard_count) {
    EXPECT_EQ(StartProcess(original_.state())->seed_status, absl::OkStatus());
    EXPECT_EQ(restored_.state().map->version(), 4);
    EXPECT_EQ(restored_.state().map->GetHeldBuckets(kContinuedSlice), buckets);
    EXPECT_FALSE(restored_.state().map->IsPreviousHolder(SliceId{9}));
  }
}

TEST_F(SeedTest, RemovesASliceThatOutdatedShardsHaveContinued) {
  constexpr SliceId kRemovedSlice{8};
  original_.Apply(PlanRemoval(ReadState(original_, 1000), ShardId{2}, /*discard_sessions=*/true));
  ContinueRestoredSlice(kRemovedSlice);
  SliceRecord continued = *restored_.state().slices.Find(kRemovedSlice);
  StartProcess(original_.state());
  EXPECT_TRUE(restored_.state().slices.Find(kRemovedSlice)->removed);

  // Its owner's next write wins the race against the repair.
  continued.generation += 2;
  restored_.Apply(Transaction{.writes = {EncodeRecord(continued)}});
  UpdateProcess();
  const SliceRecord stored =
      DecodeSliceRecord(
          restored_.ExecuteTransaction({.reads = {GetSliceKey(kRemovedSlice)}}).reads[0])
          .value();
  EXPECT_TRUE(stored.removed && MayDescendFrom(stored, continued));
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
