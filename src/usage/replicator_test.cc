#include "usage/replicator.h"

#include <gmock/gmock.h>

#include "admin/client.h"
#include "os/testing/temporary_directory.h"
#include "usage/holders.h"
#include "usage/inventory.h"
#include "usage/recorder.h"

namespace shardnat::usage {
namespace {

constexpr Ipv4Address kLoopback = Ipv4Address::FromOctets(127, 0, 0, 1);
constexpr Minute kFirstMinute = 600;
constexpr ShardId kOrigin{0};

class ReplicatorTest : public testing::Test {
 protected:
  struct Shard {
    Shard(ShardId id, const Replicator::StateGetter& get_state)
        : replicator(id, files, *channel, get_state) {}
    ~Shard() { channel.reset(); }

    const os::TemporaryDirectory directory;
    FileStore files{directory.GetPath()};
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
            .try_emplace(id, id, [this] { return std::make_shared<store::ClusterState>(state_); })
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
    const auto& [name, content] = *recorder.GetUncopiedFiles().begin();
    return shard.replicator.PushFile(now_, name, content);
  }

  void PullEverywhere() {
    for (size_t round = 0; round < shards_.size(); ++round) {
      now_ += 1min;
      for (auto& [id, shard] : shards_) shard.replicator.PullFiles(now_, 0, {});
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
    const ReadPlan plan = PlanRead(state_, ListInventories());
    uint64_t sum = 0;
    for (const auto& [holder, names] : plan.files) {
      for (const FileName& name : names) {
        const Records records =
            shards_.at(holder).files.RunQuery({{0, UINT32_MAX}}, {&name.id, 1}).value();
        for (const auto& [key, counts] : records) sum += counts.outbound_bytes;
      }
    }
    return plan.gaps.empty() ? std::optional(sum) : std::nullopt;
  }

  ShardId GetPartner() const { return SelectHolders(state_, kOrigin).at(1); }

  store::ClusterState state_;
  std::map<ShardId, Shard> shards_;
  Time now_;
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
  ASSERT_TRUE(shards_.at(kOrigin).files.MergeHour({kOrigin, 1, kFirstMinute, false}).ok());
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
  ASSERT_TRUE(shards_.at(kOrigin).files.MergeHour({kOrigin, 1, kFirstMinute, false}).ok());
  EXPECT_EQ(SumBytes(), 2);
  PullEverywhere();
  EXPECT_EQ(shards_.at(GetPartner()).files.ListFiles().size(), 1);
  EXPECT_EQ(SumBytes(), 2);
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
