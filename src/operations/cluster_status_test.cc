#include "operations/cluster_status.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "operations/shard_actions.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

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

  json& AddReadyNode(const std::string& name) {
    replies_[name] = json{{"id", name},
                          {"pid", 8},
                          {"counters", json::object()},
                          {"drops", json::object()},
                          {"ready", true},
                          {"link_problems", json::array()}};
    return *replies_[name];
  }

  // Returns "SEVERITY KIND" for each problem.
  std::vector<std::string> ListProblems() const {
    std::vector<std::string> entries;
    for (const Problem& problem : BuildStatus().problems) {
      entries.push_back(std::string(GetName(problem.severity)) + " " + problem.kind);
    }
    return entries;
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

TEST_F(ClusterStatusTest, NodeThatRejectsTheTokenIsNoOutage) {
  AddReadyNode("host-0");
  AddReadyNode("router-0");
  const NodeReplies all_replies = replies_;
  for (const char* name : {"shard-0", "shard-1", "host-0", "router-0"}) {
    replies_ = all_replies;
    replies_[name] = absl::UnauthenticatedError("the admin token is missing or wrong");
    EXPECT_THAT(ListProblems(), ElementsAre("warning node_unauthenticated")) << name;
    EXPECT_FALSE(BuildStatus().is_healthy);
  }
}

TEST_F(ClusterStatusTest, NamesAnAttachmentOfAnOldKey) {
  for (const char* name : {"shard-0", "shard-1"}) (*replies_[name])["key_ids"] = {5, 3};
  AddReadyNode("host-0")["attachment_key_ids"] = json::array({3});
  EXPECT_THAT(ListProblems(), IsEmpty());
  (*replies_["host-0"])["attachment_key_ids"] = {3, 5};
  EXPECT_THAT(ListProblems(), ElementsAre("info old_key_in_use"));
}

TEST_F(ClusterStatusTest, ReplicasInOneDomainAreUnhealthyWhileAnotherDomainRuns) {
  state_->registrations.Put({{.id = ShardId{0}, .incarnation = 1, .failure_domain = "rack-a"},
                             {.id = ShardId{1}, .incarnation = 1, .failure_domain = "rack-a"}});
  EXPECT_THAT(ListProblems(), IsEmpty());

  state_->registrations.Put({{.id = ShardId{2}, .incarnation = 1, .failure_domain = "rack-b"}});
  state_->intents.Put({{.id = ShardId{2}}});
  replies_["shard-2"] = absl::UnavailableError("cannot connect");
  EXPECT_THAT(ListProblems(), ElementsAre("warning shard_down", "warning replicas_share_domain"));
  EXPECT_TRUE(BuildStatus().is_healthy);

  AddReply("shard-2", "buddy");
  (*replies_["shard-2"])["slices"].clear();
  EXPECT_THAT(ListProblems(), ElementsAre("warning replicas_share_domain"));
  EXPECT_FALSE(BuildStatus().is_healthy);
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

TEST_F(ClusterStatusTest, LossOfOneRouterIsAWarningAndOfAllIsCritical) {
  AddReadyNode("router-0");
  AddReadyNode("router-1");
  EXPECT_THAT(ListProblems(), IsEmpty());
  EXPECT_EQ(ToJson(BuildStatus())["state"], "healthy");
  replies_["router-0"] = absl::UnavailableError("cannot connect");
  EXPECT_THAT(ListProblems(), ElementsAre("warning router_down"));
  (*replies_["router-1"])["has_uplink"] = false;
  const json status = ToJson(BuildStatus());
  EXPECT_EQ(status["problems"][0]["kind"], "no_egress");
  EXPECT_EQ(status["state"], "critical");
  EXPECT_EQ(status["healthy"], false);
}

TEST_F(ClusterStatusTest, LastingOverloadIsCritical) {
  (*replies_["shard-1"])["overloaded"] = true;
  EXPECT_THAT(ListProblems(), ElementsAre("critical shard_overloaded"));
}

TEST_F(ClusterStatusTest, SilentUplinkIsCriticalOnlyOnAnOwner) {
  replies_["shard-1"]->update({{"has_uplink", false}, {"uplink_problem", "no route"}});
  EXPECT_THAT(ListProblems(), ElementsAre("warning shard_no_uplink"));
  EXPECT_TRUE(BuildStatus().is_healthy);
  (*replies_["shard-0"])["has_uplink"] = false;
  EXPECT_THAT(ListProblems(), ElementsAre("critical slice_unavailable", "warning shard_no_uplink"));
  EXPECT_FALSE(BuildStatus().is_healthy);
}

TEST_F(ClusterStatusTest, SilentHostIsCriticalOnlyIfItRunsAndAnOwnerHasNoRelay) {
  AddReadyNode("host-0").update({{"listen", "10.0.0.1:7000"}, {"vms", {6, 7}}});
  (*replies_["shard-0"])["relayed_hosts"] = {"10.0.0.1:7000"};
  (*replies_["shard-1"])["unreachable_hosts"]["10.0.0.1:7000"] = 7;
  EXPECT_THAT(ListProblems(), ElementsAre("warning shard_hosts_relayed"));
  EXPECT_TRUE(BuildStatus().is_healthy);

  replies_["shard-0"]->erase("relayed_hosts");
  (*replies_["shard-0"])["unreachable_hosts"]["10.0.0.1:7000"] = 8;  // This VM has left the host.
  EXPECT_THAT(ListProblems(), IsEmpty());
  (*replies_["shard-0"])["unreachable_hosts"]["10.0.0.1:7000"] = 7;
  EXPECT_THAT(ListProblems(), ElementsAre("critical host_unreachable"));
  EXPECT_THAT(std::string(BuildStatus().CheckHealth().message()), HasSubstr("(shard-0)"));

  replies_["host-0"] = absl::UnavailableError("cannot connect");
  EXPECT_THAT(ListProblems(), ElementsAre("critical host_down"));
}

TEST_F(ClusterStatusTest, HostThatReachesOnlyARouterWithoutRoutesIsUnreachable) {
  AddReadyNode("router-0");
  AddReadyNode("router-1");
  AddReadyNode("host-0")["link_problems"].push_back({{"peer", "router-0"}, {"state", "down"}});
  EXPECT_TRUE(BuildStatus().is_healthy);
  (*replies_["router-1"])["ready"] = false;
  EXPECT_EQ(ListProblems().front(), "critical host_unreachable");
}

TEST_F(ClusterStatusTest, ReplacedEtcdIsUnhealthyUntilTheShardsHaveRepairedIt) {
  state_->revision = 1;
  (*replies_["shard-0"])["etcd_revision"] = 40;
  EXPECT_TRUE(BuildStatus().IsInconsistent());
  EXPECT_FALSE(BuildStatus().is_healthy);
  replies_["shard-0"]->update({{"etcd_revision", 1}, {"etcd_repair_count", 9}});
  EXPECT_THAT(ListProblems(), ElementsAre("warning etcd_lost_data"));
  (*replies_["shard-0"])["etcd_repair_count"] = 0;
  EXPECT_TRUE(BuildStatus().is_healthy);
}

TEST_F(ClusterStatusTest, HandoffIsInconsistentAndACrashIsNot) {
  EXPECT_FALSE(BuildStatus().IsInconsistent());
  (*replies_["shard-0"])["slices"][0]["role"] = "buddy";
  EXPECT_TRUE(BuildStatus().IsInconsistent());
  replies_["shard-0"] = absl::UnavailableError("cannot connect");
  EXPECT_FALSE(BuildStatus().IsInconsistent());
}

TEST_F(ClusterStatusTest, NodeWithoutXdpIsListedAndAMistypedFieldIsIgnored) {
  AddReadyNode("router-0").update({{"xdp", false}, {"impaired", "yes"}});
  EXPECT_THAT(ListProblems(), ElementsAre("info xdp_off"));
}

TEST_F(ClusterStatusTest, ManyDeadHostsAreOneProblemWithoutTheirLinks) {
  json& router = AddReadyNode("router-0");
  for (int index = 0; index < 2000; ++index) {
    const std::string host = "host-" + std::to_string(index);
    replies_[host] = absl::UnavailableError("cannot\nconnect");
    router["link_problems"].push_back({{"peer", host}, {"state", "down"}});
  }
  const std::vector<Problem> problems = BuildStatus().problems;
  ASSERT_EQ(problems.size(), 1);
  EXPECT_EQ(problems[0].nodes.size(), 2000);
  EXPECT_EQ(problems[0].message,
            "host-0, host-1, host-2 and 1997 more: down (cannot connect); VMs there have no "
            "egress, unless only the agent is silent");
}

TEST_F(ClusterStatusTest, LinksAreGroupedByTheirCommonNodeAndMostSpecificState) {
  json& router = AddReadyNode("router-0");
  for (int index = 0; index < 2000; ++index) {
    const std::string host = "host-" + std::to_string(index);
    AddReadyNode(host)["link_problems"].push_back({{"peer", "router-0"}, {"state", "one_way"}});
    router["link_problems"].push_back({{"peer", host}, {"state", "down"}});
  }
  const std::vector<Problem> problems = BuildStatus().problems;
  ASSERT_EQ(problems.size(), 1);
  EXPECT_EQ(problems[0].kind, "link_one_way");
  EXPECT_THAT(problems[0].message, testing::StartsWith("router-0: "));
  EXPECT_EQ(problems[0].nodes.size(), 2001);
}

TEST_F(ClusterStatusTest, UnrelatedLinksGiveABoundedListThatOmitsNoNode) {
  for (int index = 0; index < 50; ++index) {
    AddReadyNode("router-" + std::to_string(index))["link_problems"].push_back(
        {{"peer", "host-" + std::to_string(index)}, {"state", "degraded"}});
  }
  const std::vector<Problem> problems = BuildStatus().problems;
  ASSERT_EQ(problems.size(), 4);
  EXPECT_THAT(problems[3].message, HasSubstr("47 more links"));
  EXPECT_EQ(problems[3].nodes.size(), 94);
}

TEST_F(ClusterStatusTest, SliceProblemNamesTheSliceAndComesBeforeWarnings) {
  replies_["shard-0"] = absl::UnavailableError("cannot connect");
  EXPECT_THAT(ListProblems(), ElementsAre("critical slice_unavailable", "warning shard_down"));
  EXPECT_THAT(BuildStatus().problems[0].slices, ElementsAre("198.18.0.0/30"));
}

TEST_F(ClusterStatusTest, ClosedSliceAndMissingUplinkAreWarningsWithTheirDetails) {
  (*replies_["shard-0"])["slices"][0]["closed_seconds"] = 90.2;
  EXPECT_THAT(ListProblems(), ElementsAre("critical slice_closed"));  // No slice is open.
  record_.id = SliceId{1};
  state_->slices.Put({record_});
  for (const char* shard : {"shard-0", "shard-1"}) {
    json& slices = (*replies_[shard])["slices"];
    slices.push_back(json(slices[0]));
    slices[1].update({{"id", 1}, {"closed_seconds", 0}});
  }
  AddReadyNode("router-0").update({{"has_uplink", false}, {"uplink_problem", "eth1 is down"}});
  AddReadyNode("router-1").update({{"has_uplink", true}, {"uplink_problem", nullptr}});
  ASSERT_THAT(ListProblems(), ElementsAre("warning router_no_uplink", "warning slice_closed"));
  EXPECT_THAT(BuildStatus().problems[0].message, HasSubstr("router-0: no uplink (eth1 is down)"));
  EXPECT_THAT(BuildStatus().problems[1].message, HasSubstr("90 s"));
}

TEST_F(ClusterStatusTest, ClosedSecondsOfASilentOwnerAreNull) {
  (*replies_["shard-0"])["slices"][0]["closed_seconds"] = 90.5;
  EXPECT_EQ(ToJson(BuildStatus())["slices"][0].at("closed_seconds"), 90.5);
  replies_["shard-0"] = absl::UnavailableError("cannot connect");
  EXPECT_TRUE(ToJson(BuildStatus())["slices"][0].at("closed_seconds").is_null());
}

TEST_F(ClusterStatusTest, PortsAreLowFromEightyPercent) {
  json& utilization = (*replies_["shard-0"])["slices"][0]["port_utilization"];
  utilization = 0.79;
  EXPECT_THAT(ListProblems(), IsEmpty());
  utilization = 0.8;
  EXPECT_THAT(ListProblems(), ElementsAre("warning ports_low"));
}

TEST_F(ClusterStatusTest, ShardCutFromEtcdIsListedUnlessEtcdIsDown) {
  replies_["shard-0"]->update({{"etcd_reachable", false}, {"etcd_relay", "shard-1"}});
  replies_["shard-1"]->update({{"etcd_reachable", false}, {"etcd_relay", nullptr}});
  EXPECT_THAT(ListProblems(),
              ElementsAre("warning shard_etcd_relayed", "warning shard_etcd_unreachable"));
  const auto problems = BuildClusterStatus(absl::UnavailableError("no quorum"), replies_).problems;
  ASSERT_EQ(problems.size(), 1);
  EXPECT_EQ(problems[0].kind, "etcd_down");
}

TEST_F(ClusterStatusTest, EtcdThatOnlyTheOperatorCannotReachStopsNoTakeover) {
  replies_["shard-0"]->update({{"etcd_reachable", true}});
  replies_["shard-1"]->update({{"etcd_reachable", false}, {"etcd_relay", "shard-0"}});
  const auto problems = BuildClusterStatus(absl::UnavailableError("timeout"), replies_).problems;
  ASSERT_EQ(problems.size(), 2);
  EXPECT_THAT(problems[0].message, HasSubstr("no answer to this machine"));
  EXPECT_EQ(problems[1].kind, "shard_etcd_relayed");
}

TEST_F(ClusterStatusTest, SilentShardIsSafeToStopOnlyIfEveryRecordIsKnown) {
  const absl::Status error = absl::UnavailableError("cannot connect");
  replies_["shard-2"] = error;
  EXPECT_EQ(ToJson(BuildClusterStatus(error, replies_))["shards"][2]["safe_to_stop"], true);
  // The owner's record may be outdated, and then no shard has a record at all.
  for (const char* silent_shard : {"shard-1", "shard-0"}) {
    replies_[silent_shard] = error;
    const json shard = ToJson(BuildClusterStatus(error, replies_))["shards"][2];
    EXPECT_EQ(shard["safe_to_stop"], false);
    EXPECT_EQ(shard["session_count"], nullptr);
    EXPECT_EQ(shard["owned_slice_count"], nullptr);
  }
}

TEST_F(ClusterStatusTest, DrainIsAWarningOnlyIfItCannotFinish) {
  state_->intents.Put({{.id = ShardId{0}, .membership = store::Membership::kDraining}});
  EXPECT_THAT(ListProblems(), ElementsAre("warning drain_blocked"));
  state_->intents.Put({{.id = ShardId{2}}});
  AddReply("shard-2", "none");
  EXPECT_THAT(ListProblems(), ElementsAre("info drain_in_progress"));
  EXPECT_EQ(GetClusterState(BuildStatus().problems), "healthy");
}

}  // namespace
}  // namespace shardnat::operations
