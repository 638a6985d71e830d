#include "operations/cluster_status.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "operations/shard_actions.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;
using ::testing::HasSubstr;

// One slice, with shard-0 as its owner and shard-1 as its buddy.
class ClusterStatusTest : public testing::Test {
 protected:
  ClusterStatusTest() {
    state_->slices.Put({record_});
    state_->intents.Put({{.id = ShardId{0}}, {.id = ShardId{1}}});
    AddReply("shard-0", "owner");
    AddReply("shard-1", "buddy");
  }

  void AddReply(const std::string& name, const char* role) {
    json report = json::parse(R"({
      "pid": 7, "counters": {}, "drops": {}, "refused": {},
      "member": true, "draining": false, "drained": false, "evacuating": false,
      "slices": [{"id": 0, "prefix": "198.18.0.0/30", "native_shard": "shard-0",
                  "owner": "shard-0", "buddy": "shard-1", "generation": 5, "epoch": 2,
                  "reset_count": 0, "protection": "protected", "has_lease": true, "routed": true,
                  "session_count": 3}]})");
    report["id"] = name;
    report["slices"][0]["role"] = role;
    replies_[name] = report;
  }

  ClusterStatus BuildStatus() const {
    return BuildClusterStatus(store::ClusterStatePointer(state_), replies_);
  }

  store::SliceRecord record_{.prefix = ParseIpv4Prefix("198.18.0.0/30").value(),
                             .generation = 5,
                             .epoch = 2,
                             .buddy = store::ReplicaId{ShardId{1}}};
  std::shared_ptr<store::ClusterState> state_ = std::make_shared<store::ClusterState>();
  NodeReplies replies_;
};

TEST_F(ClusterStatusTest, CountsSessionsOnlyOnTheOwner) {
  const ClusterStatus status = BuildStatus();
  EXPECT_TRUE(status.is_healthy);
  EXPECT_EQ(status.shards[0].session_count, 3);
  EXPECT_EQ(status.shards[1].session_count, 0);
}

TEST_F(ClusterStatusTest, SliceIsUnprotectedBeforeItsOwnerNoticesTheBuddysCrash) {
  replies_["shard-1"] = absl::UnavailableError("cannot connect");
  const json status = ToJson(BuildStatus());
  EXPECT_EQ(status["healthy"], false);
  EXPECT_EQ(status["slices"][0]["problem"], "buddy_down");
  EXPECT_EQ(status["shards"][1]["state"], "down");
  EXPECT_EQ(status["shards"][1]["refused"]["session_cap"], 0);
  EXPECT_TRUE(status["shards"][1]["refused"].contains("overload"));
}

TEST_F(ClusterStatusTest, DoesNotBelieveDeposedOwner) {
  ++record_.generation;
  ++record_.epoch;
  std::swap(record_.owner, *record_.buddy);
  state_->slices.Put({record_});
  const ClusterStatus status = BuildStatus();
  EXPECT_FALSE(status.is_healthy);
  EXPECT_EQ(status.slices[0].owner, ShardId{1});
}

TEST_F(ClusterStatusTest, PrefersShardsRecordToThatOfRestoredStore) {
  --record_.generation;
  --record_.epoch;
  state_->slices.Put({record_});
  EXPECT_EQ(BuildStatus().slices[0].epoch, 2);
}

TEST_F(ClusterStatusTest, PrefersTheLaterEpochToTheLaterGeneration) {
  ++record_.generation;
  --record_.epoch;
  state_->slices.Put({record_});
  EXPECT_EQ(BuildStatus().slices[0].epoch, 2);
}

TEST_F(ClusterStatusTest, ClusterWithoutAnswersIsUnhealthy) {
  EXPECT_FALSE(BuildClusterStatus(absl::UnavailableError("no quorum"), {}).is_healthy);
}

TEST_F(ClusterStatusTest, ReportsMalformedAndMisdirectedReplies) {
  (*replies_["shard-0"])["slices"][0]["prefix"] = "invalid";
  (*replies_["shard-1"])["id"] = "shard-9";
  const ClusterStatus status = BuildStatus();
  EXPECT_THAT(status.shards[0].node.error, HasSubstr("incompatible"));
  EXPECT_THAT(status.shards[1].node.error, HasSubstr("belongs to shard-9"));
}

TEST_F(ClusterStatusTest, DrainProgressNamesTheSessionsAndEndsWithUndrain) {
  const auto check_drain = [this] {
    return CheckShardAction(BuildStatus(), ShardAction::kDrain, ShardId{0});
  };
  state_->intents.Put({{.id = ShardId{0}, .membership = store::Membership::kDraining}});
  EXPECT_EQ(check_drain(), absl::UnavailableError("3 sessions (3 on shard-0) remain"));
  state_->intents.Put({{.id = ShardId{0}}});
  EXPECT_TRUE(absl::IsFailedPrecondition(check_drain()));
}

TEST_F(ClusterStatusTest, EvacuatedShardThatIsABuddyIsNotSafeToStop) {
  state_->registrations.Put({{.id = ShardId{1}, .incarnation = 1}});
  state_->intents.Put({{.id = ShardId{1}, .evacuated_incarnation = 1}});
  const ClusterStatus status = BuildStatus();
  EXPECT_EQ(ToJson(status)["shards"][1]["safe_to_stop"], false);
  EXPECT_EQ(CheckShardAction(status, ShardAction::kEvacuate, ShardId{1}),
            absl::UnavailableError("not safe to stop: still holds slices, 0 as owner and 1 as "
                                   "buddy; waiting until two other shards are active"));
}

}  // namespace
}  // namespace shardnat::operations
