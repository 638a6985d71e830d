#include "usage/replicator.h"

#include <gmock/gmock.h>

#include "admin/client.h"
#include "os/testing/temporary_directory.h"
#include "usage/holders.h"
#include "usage/read_plan.h"
#include "usage/recorder.h"

namespace shardnat::usage {
namespace {

constexpr Ipv4Address kLoopback = Ipv4Address::FromOctets(127, 0, 0, 1);
constexpr Minute kFirstMinute = 600;
constexpr ShardId kOrigin{0};

class ReplicatorTest : public testing::Test {
 protected:
  struct Shard {
    Shard(ShardId id, uint64_t process_id, const Replicator::StateGetter& get_state)
        : replicator(id, process_id, files, ledger, *channel, get_state) {}
    ~Shard() { channel.reset(); }

    const os::TemporaryDirectory directory;
    FileStore files{directory.GetPath()};
    LedgerCopy ledger{directory.GetPath()};
    std::optional<PeerChannel> channel{std::in_place, wire::KeyRing{{1}}};
    Replicator replicator;
  };

  ReplicatorTest() {
    for (uint16_t number = 0; number < 5; ++number) StartEmptyShard(ShardId{number});
    PullEverywhere();
  }

  void StartEmptyShard(ShardId id) {
    shards_.erase(id);
    Shard& shard =
        shards_
            .try_emplace(id, id, ++process_count_,
                         [this] { return std::make_shared<store::ClusterState>(state_); })
            .first->second;
    const auto port = shard.channel->Listen(
        {kLoopback, 0}, std::bind_front(&Replicator::HandleRequest, &shard.replicator));
    state_.registrations.Put({{.id = id,
                               .endpoint = {kLoopback, port.value()},
                               .failure_domain = std::to_string(ToNumber(id) / 3)}});
    state_.intents.Put({{.id = id}});
  }

  absl::Status PushMinute(Minute minute) {
    Shard& shard = shards_.at(kOrigin);
    Recorder recorder(kOrigin, 1, GetStartTime(minute), shard.files);
    const std::pair<VmKey, Counts> entry = {{}, {1}};
    recorder.AddCounts(GetStartTime(minute), {&entry, 1});
    const auto [name, content] =
        shard.files.ReadFile(recorder.GetUncopiedFiles().begin()->id).value();
    return shard.replicator.PushFile(now_, name, content);
  }

  void PullEverywhere() {
    for (size_t round = 0; round < shards_.size(); ++round) {
      now_ += 1min;
      for (auto& [id, shard] : shards_) shard.replicator.PullFiles(now_, {});
    }
  }

  Inventories ListInventories() {
    Inventories inventories;
    for (auto& [id, shard] : shards_) {
      inventories[id] = ParseInventory(ToJson({shard.files.ListFiles(),
                                               shard.replicator.GetSynchronizedSources()}))
                            .value();
    }
    return inventories;
  }

  bool CanRemove(ShardId id) { return FindOtherHolders(state_, ListInventories(), id).ok(); }

  // Returns nothing if there may be gaps.
  std::optional<uint64_t> SumBytes() {
    const Inventories inventories = ListInventories();
    const ReadPlan plan =
        PlanRead({}, inventories, {{0, UINT32_MAX}}, kFirstMinute + kMinutesPerHour);
    uint64_t sum = 0;
    for (const auto& [holder, names] : plan.files) {
      for (const FileName& name : names) {
        const Records records =
            shards_.at(holder).files.RunQuery({{0, UINT32_MAX}}, {&name, 1}).value();
        for (const auto& [key, counts] : records) sum += counts.outbound_bytes;
      }
    }
    const bool is_complete = plan.gaps.empty() && ListUncoveredSources(state_, inventories).empty();
    return is_complete ? std::optional(sum) : std::nullopt;
  }

  void MergeFirstHour() {
    FileStore& files = shards_.at(kOrigin).files;
    const auto [name, content] = files.MergeHour({kOrigin, 1, kFirstMinute, false}).value();
    files.Add(name, content);
  }

  bool IsCatchingUp(ShardId id) { return shards_.at(id).replicator.IsCatchingUp(now_); }
  void PullOnce(ShardId id) { shards_.at(id).replicator.PullFiles(now_, {}); }

  ShardId GetPartner() const { return SelectHolders(state_, kOrigin).at(1); }

  store::ClusterState state_;
  std::map<ShardId, Shard> shards_;
  Time now_;
  uint64_t process_count_ = 0;
};

TEST_F(ReplicatorTest, SecondCopyIsInAnotherFailureDomain) {
  for (const auto& [id, shard] : shards_) {
    const std::vector<ShardId> holders = SelectHolders(state_, id);
    EXPECT_EQ(holders.at(0), id);
    EXPECT_NE(ToNumber(holders.at(1)) / 3, ToNumber(id) / 3);
  }
}

TEST_F(ReplicatorTest, CountsSurviveTheLossOfEveryDiskInTurn) {
  ASSERT_TRUE(PushMinute(kFirstMinute).ok());
  for (uint16_t number = 0; number < 5; ++number) {
    shards_.erase(ShardId{number});
    EXPECT_EQ(SumBytes(), 1);
    StartEmptyShard(ShardId{number});
    EXPECT_EQ(SumBytes(), 1);
    PullEverywhere();
  }
}

TEST_F(ReplicatorTest, CountsSurviveTheRemovalOfBothHoldersInTurn) {
  ASSERT_TRUE(PushMinute(kFirstMinute).ok());
  for (const ShardId id : SelectHolders(state_, kOrigin)) {
    shards_.erase(id);
    state_.intents.Put({{.id = id, .membership = store::Membership::kRemoved}});
    PullEverywhere();
    EXPECT_EQ(SumBytes(), 1);
  }
}

TEST_F(ReplicatorTest, HolderOfTheOnlyCopyCannotBeRemovedUntilItIsCopied) {
  ASSERT_TRUE(PushMinute(kFirstMinute).ok());
  const ShardId partner = GetPartner();
  EXPECT_EQ(FindOtherHolders(state_, ListInventories(), kOrigin).value(), std::set{partner});
  state_.intents.Put({{.id = kOrigin, .membership = store::Membership::kRemoved}});
  EXPECT_FALSE(CanRemove(partner));  // The removed shard still answers, but is about to stop.
  PullEverywhere();
  EXPECT_TRUE(CanRemove(partner));
}

TEST_F(ReplicatorTest, SilentShardCanBeRemovedOnlyIfItsPartnerHasComparedTheirFiles) {
  ASSERT_TRUE(PushMinute(kFirstMinute).ok());
  shards_.erase(kOrigin);
  EXPECT_TRUE(CanRemove(kOrigin));
  StartEmptyShard(GetPartner());
  PullEverywhere();
  EXPECT_FALSE(CanRemove(kOrigin));
}

TEST_F(ReplicatorTest, FileOfAnHourReplacesItsMinutesButNotTheReverse) {
  ASSERT_TRUE(PushMinute(kFirstMinute).ok());
  MergeFirstHour();
  EXPECT_TRUE(CanRemove(GetPartner()));
  EXPECT_FALSE(CanRemove(kOrigin));
}

TEST_F(ReplicatorTest, EmptyDiskDoesNotAnswerForASilentShard) {
  ASSERT_TRUE(PushMinute(kFirstMinute).ok());
  shards_.erase(GetPartner());
  StartEmptyShard(kOrigin);
  PullEverywhere();
  EXPECT_EQ(SumBytes(), std::nullopt);
}

TEST_F(ReplicatorTest, AnotherShardTakesThePushWhileThePartnerIsDown) {
  shards_.erase(GetPartner());
  ASSERT_TRUE(PushMinute(kFirstMinute).ok());
  StartEmptyShard(kOrigin);
  StartEmptyShard(GetPartner());
  EXPECT_EQ(SumBytes(), 1);
  PullEverywhere();
  EXPECT_EQ(shards_.at(GetPartner()).files.ListFiles().size(), 1);
}

TEST_F(ReplicatorTest, HourAndItsMinutesOnAnotherShardCountOnce) {
  ASSERT_TRUE(PushMinute(kFirstMinute).ok() && PushMinute(kFirstMinute + 1).ok());
  MergeFirstHour();
  EXPECT_EQ(SumBytes(), 2);
  PullEverywhere();
  EXPECT_EQ(shards_.at(GetPartner()).files.ListFiles().size(), 1);
  EXPECT_EQ(SumBytes(), 2);
}

TEST_F(ReplicatorTest, NewDiskIsCaughtUpOnlyAfterEveryMemberHasAnswered) {
  const ShardId partner = GetPartner();
  shards_.erase(partner);
  ASSERT_TRUE(PushMinute(kFirstMinute).ok());
  StartEmptyShard(partner);
  StartEmptyShard(kOrigin);
  EXPECT_TRUE(IsCatchingUp(kOrigin));
  PeerChannel& substitute_channel = *shards_.at(RankHolders(state_, kOrigin).at(2)).channel;
  substitute_channel.SetKeys({{2}});
  PullEverywhere();
  EXPECT_TRUE(IsCatchingUp(kOrigin));
  substitute_channel.SetKeys({{1}});
  now_ += 2s;
  PullOnce(kOrigin);
  EXPECT_FALSE(IsCatchingUp(kOrigin));
  EXPECT_EQ(shards_.at(kOrigin).files.ListFiles().size(), 1);
}

TEST_F(ReplicatorTest, PartnerIsNotCaughtUpUntilItHasTheFilesOfAReturnedDisk) {
  StartEmptyShard(kOrigin);
  shards_.at(kOrigin).channel->SetKeys({{2}});
  ASSERT_FALSE(PushMinute(kFirstMinute).ok());
  shards_.at(kOrigin).channel->SetKeys({{1}});
  PullOnce(kOrigin);
  EXPECT_FALSE(IsCatchingUp(kOrigin));
  EXPECT_TRUE(IsCatchingUp(GetPartner()));
  PullOnce(GetPartner());
  EXPECT_FALSE(IsCatchingUp(GetPartner()));
  EXPECT_EQ(shards_.at(GetPartner()).files.ListFiles().size(), 1);
}

TEST_F(ReplicatorTest, NewHolderIsCatchingUpAsSoonAsAShardIsRemoved) {
  const ShardId new_holder = RankHolders(state_, kOrigin).at(2);
  EXPECT_FALSE(IsCatchingUp(new_holder));
  state_.intents.Put({{.id = GetPartner(), .membership = store::Membership::kRemoved}});
  ASSERT_EQ(GetPartner(), new_holder);
  EXPECT_TRUE(IsCatchingUp(new_holder));
}

TEST_F(ReplicatorTest, NewDiskGetsTheLedgerAndThePinnedFiles) {
  ASSERT_TRUE(PushMinute(kFirstMinute).ok());
  const FileName name = {{kOrigin, 1, kFirstMinute}, 1};
  Shard& partner = shards_.at(GetPartner());
  ASSERT_TRUE(partner.files.PinFile(name).ok() && partner.ledger.Store(EncodeLedger({7})).ok());
  StartEmptyShard(kOrigin);
  PullOnce(kOrigin);
  EXPECT_FALSE(shards_.at(kOrigin).files.Lacks(ToPinnedName(name)));
  EXPECT_EQ(shards_.at(kOrigin).ledger.GetSequence(), 7);
}

TEST_F(ReplicatorTest, ShardsNeedACommonKey) {
  shards_.at(kOrigin).channel->SetKeys({{2}});
  EXPECT_TRUE(absl::IsUnauthenticated(PushMinute(kFirstMinute)));
  shards_.at(kOrigin).channel->SetKeys({{2}, {1}});
  EXPECT_TRUE(PushMinute(kFirstMinute).ok());
  const Endpoint endpoint = state_.registrations.Find(kOrigin)->endpoint;
  EXPECT_TRUE(absl::IsUnauthenticated(admin::SendRequest(endpoint, {}, {"/v1/usage"}).status()));
}

}  // namespace
}  // namespace shardnat::usage
