// What the shards count, the policy's rules, and the deletion of sessions, across faults.

#include "policy/rule_changes.h"
#include "shard/shard_worker.h"
#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

class UsageScenario : public OwnershipScenario {
 public:
  using OwnershipScenario::OwnershipScenario;

  // Adds what the running shards have counted, and returns the totals so far.
  fastpath::TrafficCounters CollectCounts(const Vm& vm) {
    for (int number = 0; number < cluster().GetShardCount(); ++number) {
      const Node shard = Node::Shard(number);
      for (int index = 0;
           cluster().IsRunning(shard) && index < cluster().options().shard_worker_count; ++index) {
        for (std::optional<size_t> cursor = 0; cursor;) {
          AddUsage(
              cluster().GetCore<shard::ShardWorker>(shard, index).GetVmWriter().TakeUsage(cursor));
        }
      }
    }
    return totals_[{vm.tenant, vm.id}];
  }

  uint64_t CountSentPackets(Side side) {
    return std::ranges::count(traffic().packets(), side, &SentPacket::sender);
  }

  void ExchangePackets(const Flow& flow, int count) {
    for (int index = 0; index < count; ++index) {
      for (const Side side : {Side::kVm, Side::kServer}) traffic().SendPacket(flow, side);
      RunFor(1ms);
    }
  }

 private:
  void AddUsage(const std::vector<fastpath::VmUsage>& usages) {
    for (const auto& [attachment, traffic] : usages) {
      fastpath::TrafficCounters& total = totals_[{attachment.tenant, attachment.vm}];
      total.outbound_packets += traffic.outbound_packets;
      total.inbound_packets += traffic.inbound_packets;
      total.copied_bytes += traffic.copied_bytes;
    }
  }

  std::map<std::pair<TenantId, VmId>, fastpath::TrafficCounters> totals_;
};

TEST(UsageTest, FastPathAndWorkerCountEachPacketOnceThroughAMoveAndADetach) {
  UsageScenario sim;
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp}) {
    const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(protocol));
    sim.ExchangePackets(flow, 20);
    sim.RunFor(100ms);
  }
  sim.cluster().MoveVm(sim.GetVm(), Node::Host(1));
  sim.RunFor(1s);
  sim.ExchangePackets(sim.traffic().flows().front(), 20);
  sim.RunFor(100ms);
  sim.cluster().DetachVm(sim.GetVm());
  for (const Flow& flow : sim.traffic().flows()) sim.traffic().AbandonFlow(flow);
  sim.RunFor(3s);
  const fastpath::TrafficCounters counts = sim.CollectCounts(sim.GetVm());
  EXPECT_EQ(counts.outbound_packets, sim.CountSentPackets(Side::kVm));
  EXPECT_EQ(counts.inbound_packets, sim.CountSentPackets(Side::kServer));
  EXPECT_EQ(sim.CollectCounts(sim.GetVm(/*tenant=*/2)).outbound_packets, 0);
}

TEST(UsageTest, ReplayAddsNothing) {
  uint64_t copied_byte_count = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    UsageScenario sim({.seed = seed});
    const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
    sim.ExchangePackets(flow, 100 + static_cast<int>(seed));
    const Node victim = std::array{kShardA, Node::Router(0), Node::Router(1)}[seed % 3];
    sim.CollectCounts(sim.GetVm());
    sim.cluster().CrashNode(victim);
    sim.ExchangePackets(flow, 300);
    sim.RunFor(1s);
    const fastpath::TrafficCounters counts = sim.CollectCounts(sim.GetVm());
    for (const auto& [side, count] :
         {std::pair(Side::kVm, counts.outbound_packets), {Side::kServer, counts.inbound_packets}}) {
      EXPECT_LE(count, sim.CountSentPackets(side)) << seed;
      EXPECT_GT(count, sim.CountSentPackets(side) * 3 / 4) << seed;
    }
    copied_byte_count += counts.copied_bytes;
  }
  EXPECT_GT(copied_byte_count, 0);
}

TEST(PolicyTest, RuleRefusesOnlyNewFlowsAlsoAfterATakeover) {
  OwnershipScenario sim;
  const Flow& existing = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.store().ExecuteTransaction(policy::PlanRuleAddition(sim.store().state()->rules,
                                                          {.port = existing.key.remote.port},
                                                          /*is_denied=*/true)
                                     .value());
  for (const Node owner : {kShardA, kShardB}) {
    sim.RunFor(1s);
    ASSERT_EQ(sim.GetOwner(sim.kSlice), owner);
    const Flow& refused = sim.ConnectFlow(sim.MakeFlowSpec());
    EXPECT_EQ(refused.refusal_count, 1);
    EXPECT_EQ(refused.server_receive_count, 0);
    EXPECT_EQ(sim.cluster().GetCounter(owner, "shard.refused.policy_denied"), 1);
    EXPECT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp)).is_established);
    EXPECT_TRUE(sim.AuditFlow(existing));
    sim.cluster().CrashNode(kShardA);
  }
}

TEST(PolicyTest, ShardWithoutStoreLearnsEveryRuleAndItsRemoval) {
  OwnershipScenario sim;
  sim.CutLinks({kShardA}, {kStore});
  for (uint16_t port = 1; port <= 443; ++port) {
    sim.store().ExecuteTransaction(
        policy::PlanRuleAddition(sim.store().state()->rules, {.port = port}, /*is_denied=*/true)
            .value());
  }
  sim.RunFor(1s);
  EXPECT_EQ(sim.ConnectFlow(sim.MakeFlowSpec()).refusal_count, 1);
  sim.store().ExecuteTransaction(
      policy::PlanRuleRemoval(sim.store().state()->rules, store::RuleId{443}));
  sim.RunFor(1s);
  EXPECT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec()).is_established);
}

// A learns the rule and the cap from a peer. The flows arrive before a peer repeats them.
TEST(PolicyTest, RuleAndCapFromAPeerOutliveARestartWithoutTheStore) {
  OwnershipScenario sim;
  sim.CutLinks({kShardA}, {kStore});
  sim.store().ExecuteTransaction(policy::PlanRuleAddition(sim.store().state()->rules,
                                                          {.protocol = Protocol::kUdp},
                                                          /*is_denied=*/true)
                                     .value());
  sim.administrator().SetTenantSettings(TenantId{2}, {.session_cap = 0});
  sim.RunFor(1s);
  sim.cluster().RestartProcess(kShardA);
  const FlowSpec capped = sim.PlaceOnSlice({sim.GetVm(/*tenant=*/2)}, sim.kSlice);
  for (const FlowSpec& spec : {sim.MakeFlowSpec(Protocol::kUdp), capped, sim.MakeFlowSpec()}) {
    sim.traffic().OpenFlow(spec);
  }
  sim.RunFor(1s);
  ASSERT_EQ(sim.GetOwner(sim.kSlice), kShardA);
  const std::deque<Flow>& flows = sim.traffic().flows();
  EXPECT_EQ(flows[0].refusal_count, 1);
  EXPECT_EQ(flows[1].refusal_count, 1);
  EXPECT_TRUE(flows[2].is_established);
}

TEST(SessionDeletionTest, DeletedSessionStaysEndedAfterATakeover) {
  OwnershipScenario sim;
  const Flow& deleted = sim.ConnectFlow(sim.MakeFlowSpec());
  const Flow& kept = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kTcp, /*host=*/1));
  sim.traffic().AbandonFlow(deleted);
  slice::DeletionStep step;
  sim.cluster().GetWorker(kShardA).QueueInput([&](Time now) {
    slice::Slice& slice =
        sim.cluster().GetCore<shard::ShardWorker>(kShardA).GetSlices().at(sim.kSlice)->slice();
    step = slice.DeleteSessions(now, {deleted.key.tenant, deleted.key.inside.address}, 0);
  });
  sim.RunFor(10ms);
  EXPECT_EQ(step.deleted_count, 1);
  EXPECT_EQ(step.next_cursor, std::nullopt);
  EXPECT_GE(sim.cluster().FindSlice(kShardA, sim.kSlice)->GetCommitIndex(), step.log_index);
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(1s);
  EXPECT_EQ(sim.cluster().FindSlice(kShardB, sim.kSlice)->GetSessionCount(), 1);
  EXPECT_TRUE(sim.AuditFlow(kept));
}

}  // namespace
}  // namespace shardnat::sim
