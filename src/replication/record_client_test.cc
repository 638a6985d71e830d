#include "replication/record_client.h"

#include "replication/testing/replica_fixture.h"

namespace shardnat::replication {
namespace {

class StoreLossTest : public ReplicaFixture<4> {
 protected:
  // Returns a backup that names A and B, after the slice has moved to C and D.
  store::MemoryStore MoveSliceAfterBackup() {
    store::MemoryStore backup = store();
    SetIntent(kShardA, store::Membership::kActive, /*is_evacuating=*/true);
    SetIntent(kShardB, store::Membership::kActive, /*is_evacuating=*/true);
    EXPECT_TRUE(RunUntilProtected(kShardC, kShardD));
    RunFor(1s);
    return backup;
  }
};

TEST_F(StoreLossTest, EmptyStoreIsRepairedAndAllowsATakeover) {
  const store::SliceRecord record = GetStoredRecord();
  RestoreStore({});
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardB));
  EXPECT_EQ(GetStoredRecord().generation, record.generation);
  CrashShard(kShardA);
  EXPECT_TRUE(RunUntilProtected(kShardB, kShardC));
}

TEST_F(StoreLossTest, BuddyAloneRepairsTheRecord) {
  CrashShard(kShardA);
  RestoreStore({});
  EXPECT_TRUE(RunUntilProtected(kShardB, kShardC));
  EXPECT_EQ(GetStoredRecord().epoch, 2);
}

TEST_F(StoreLossTest, OldBackupDoesNotRestoreAFormerOwner) {
  const store::MemoryStore backup = MoveSliceAfterBackup();
  const Epoch epoch = GetStoredRecord().epoch;
  RestoreStore(backup);
  EXPECT_FALSE(RunUntil(2s, [&] { return GetState(kShardA).log() != nullptr; }));
  EXPECT_TRUE(RunUntilProtected(kShardC, kShardD));
  EXPECT_EQ(GetStoredRecord().epoch, epoch);
}

TEST_F(StoreLossTest, OldBackupDoesNotResetALiveSlice) {
  const store::MemoryStore backup = MoveSliceAfterBackup();
  GetFaults(kShardC).is_cut_from_store = true;
  GetFaults(kShardD).is_cut_from_store = true;
  RestoreStore(backup);
  StartShard(kShardA);
  StartShard(kShardB);
  RunFor(20s);
  EXPECT_EQ(GetStoredRecord().reset_count, 0);
  GetFaults(kShardC) = {};
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardC, 10s));
  EXPECT_EQ(GetState(kShardA).keys().size(), 10);
}

TEST_F(StoreLossTest, OldBackupDoesNotLetAFormerBuddyTakeOver) {
  GetFaults(kShardB).is_paused = true;
  DropMessagesTo(kShardB);
  const store::MemoryStore backup = MoveSliceAfterBackup();
  for (const int shard : {kShardA, kShardC, kShardD}) GetFaults(shard).is_cut_from_store = true;
  RestoreStore(backup);
  GetFaults(kShardB) = {};
  EXPECT_FALSE(RunUntil(2s, [&] { return GetState(kShardB).log() != nullptr; }));
}

}  // namespace
}  // namespace shardnat::replication
