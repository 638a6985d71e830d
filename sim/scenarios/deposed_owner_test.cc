// A deposed owner that is still running gets its successor's table before its acks count.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;
using replication::ItemKind;
using replication::Role;

constexpr SliceId kSlice = OwnershipScenario::kSlice;
constexpr Duration kUdpTimeout = 3s;

Options MakeOptions() {
  Options options{.shard_count = 2};
  options.shard.slice.nat.timeouts.udp = kUdpTimeout;
  options.shard.replication.hold_down = 20ms;
  return options;
}

// A snapshot takes over 100 ms.
class DeposedOwnerTest : public testing::Test {
 protected:
  DeposedOwnerTest() {
    sim_.ConnectFlows(5000);
    sim_.network().ImpairMessages({{kShardA}, {kShardB}, /*both_ways=*/true}, {.delay = 5ms});
  }

  uint64_t GetCountOfA(const std::string& name) {
    return sim_.cluster().GetCounter(kShardA, "shard." + name);
  }
  bool IsSnapshotInstalled() { return GetCountOfA("snapshot_installed") > initial_snapshot_count_; }

  std::string GetStateOnA(const Flow& flow) {
    return std::string(sim_.cluster()
                           .ListSessions(kShardA, kSlice, {.public_endpoint = flow.public_endpoint})
                           .at(0)
                           .state);
  }

  // Keeps A's next records uncommitted, whether B applies them or not.
  Network::RuleId BlockCommits(bool are_records_applied) {
    return sim_.network().DropMessages(
        are_records_applied ? Selector{{kShardB}, {kShardA}}
                            : SelectStreamItems(kShardA, kShardB, ItemKind::kRecord));
  }

  void DeposeOwner(Network::RuleId blocking_rule) {
    sim_.RunFor(10ms);
    sim_.ApplySwap();
    ASSERT_TRUE(sim_.WaitForRole(kShardA, Role::kBuddy));
    sim_.network().RemoveRule(blocking_rule);
  }

  void DeposeAndSynchronize(Network::RuleId blocking_rule) {
    DeposeOwner(blocking_rule);
    const auto is_protected = [&] {
      return sim_.cluster().GetReplicaStatus(kShardB, kSlice)->protection ==
             replication::Protection::kProtected;
    };
    ASSERT_TRUE(sim_.RunUntil(is_protected, 500ms));
    sim_.RunFor(10ms);  // A first packet that has waited for the buddy is now admitted.
    EXPECT_TRUE(sim_.replica_checker().AreReplicasEqual(kSlice));
  }

  void DeposeDuringCreate(bool is_applied) {
    const Network::RuleId rule = BlockCommits(is_applied);
    sim_.traffic().OpenFlow(sim_.MakeFlowSpec(Protocol::kUdp));
    DeposeAndSynchronize(rule);
  }

  void DeposeDuringDelete(bool is_applied) {
    const Flow& flow = sim_.ConnectFlow(sim_.MakeFlowSpec(Protocol::kUdp));
    sim_.RunFor(kUdpTimeout - 100ms);
    std::optional<Network::RuleId> rule;
    if (!is_applied) rule = BlockCommits(is_applied);
    ASSERT_TRUE(sim_.RunUntil([&] { return GetStateOnA(flow) == "deleting"; }, 1s));
    DeposeAndSynchronize(rule ? *rule : BlockCommits(is_applied));
  }

  OwnershipScenario sim_{MakeOptions()};
  const uint64_t initial_snapshot_count_ = GetCountOfA("snapshot_installed");
};

TEST_F(DeposedOwnerTest, KeepsAnAppliedCreate) { DeposeDuringCreate(/*is_applied=*/true); }
TEST_F(DeposedOwnerTest, RevertsALostCreate) { DeposeDuringCreate(/*is_applied=*/false); }
TEST_F(DeposedOwnerTest, CompletesAnAppliedDelete) { DeposeDuringDelete(/*is_applied=*/true); }
TEST_F(DeposedOwnerTest, RevertsALostDelete) { DeposeDuringDelete(/*is_applied=*/false); }

TEST_F(DeposedOwnerTest, FirstFlowOfTheNewOwnerSurvivesItsCrash) {
  sim_.cluster().PauseNode(kShardA);
  ASSERT_TRUE(sim_.WaitForRole(kShardB, Role::kOwner));
  sim_.cluster().ResumeNode(kShardA);
  ASSERT_TRUE(sim_.ConnectFlow(sim_.MakeFlowSpec()).is_established);
  sim_.cluster().CrashNode(kShardB);
  ASSERT_TRUE(sim_.WaitForRole(kShardA, Role::kOwner));
  sim_.AuditAllFlows();
}

TEST_F(DeposedOwnerTest, ReusedTupleSurvivesAReturnToTheOwnerThatHasEndedItsSession) {
  FlowSpec spec = sim_.MakeFlowSpec();
  spec.inside_port = 40'000;
  const Flow& first_flow = sim_.ConnectFlow(spec);
  const Duration closed_timeout = nat::IdleTimeouts().tcp_closed;
  sim_.traffic().ResetFlow(first_flow, Side::kVm);
  sim_.RunFor(closed_timeout - 100ms);
  ASSERT_TRUE(sim_.RunUntil([&] { return GetStateOnA(first_flow) != "active"; }, 2s, 100us));
  DeposeOwner(BlockCommits(/*are_records_applied=*/false));

  const Flow& second_flow = sim_.traffic().OpenFlow(spec);
  ASSERT_TRUE(sim_.RunUntil([&] { return second_flow.is_established; }, 1s));
  sim_.cluster().CrashNode(kShardB);
  sim_.RunFor(1s);
  sim_.cluster().StartNode(kShardB);
  sim_.RunFor(3 * closed_timeout);
  EXPECT_TRUE(sim_.AuditFlow(second_flow));
}

TEST_F(DeposedOwnerTest, HandoffWaitsForTheSnapshot) {
  DeposeOwner(BlockCommits(/*are_records_applied=*/false));
  ASSERT_TRUE(sim_.RunUntil([&] { return sim_.GetOwner(kSlice) == kShardA; }, 3s));
  EXPECT_TRUE(IsSnapshotInstalled());
}

}  // namespace
}  // namespace shardnat::sim
