// Established flows need no process while a replica's XDP program has a lease.

#include "fabric/router.h"
#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr Duration kSendInterval = 10ms;

// The parameter is whether the processes are killed, and not paused.
class StoppedWorkersTest : public testing::TestWithParam<bool> {
 protected:
  void StopProcesses(const std::vector<Node>& shards) {
    for (const Node shard : shards) {
      GetParam() ? sim_.cluster().KillProcess(shard) : sim_.cluster().PauseNode(shard);
    }
  }
  // Returns the longest delay of a packet, or Duration::max() if one is lost.
  Duration SendPackets(Duration duration) {
    const size_t first_packet = sim_.traffic().packets().size();
    for (const Time end = sim_.now() + duration; sim_.now() < end; sim_.RunFor(kSendInterval)) {
      for (const Side side : {Side::kVm, Side::kServer}) sim_.traffic().SendPacket(flow_, side);
    }
    return sim_.GetMaxPacketDelay(first_packet);
  }
  std::optional<ShardId> FindNextHop() {
    const auto routes = sim_.cluster().GetCore<fabric::Router>(Node::Router(0)).GetStatus().routes;
    const auto route = std::ranges::find(routes, sim_.kSlice, &fabric::RouteStatus::slice);
    return route != routes.end() ? route->next_hop : std::nullopt;
  }

  OwnershipScenario sim_{MakeShortLeaseOptions()};
  const Flow& flow_ = sim_.ConnectFlow(sim_.MakeFlowSpec());
  const Duration lease_ = sim_.cluster().options().shard.replication.lease;
};

INSTANTIATE_TEST_SUITE_P(PausedAndKilled, StoppedWorkersTest, testing::Bool());

TEST_P(StoppedWorkersTest, RouteLastsForTheLeaseAndNoLonger) {
  SendPackets(1s);
  StopProcesses({kShardA, kShardB});
  EXPECT_LT(SendPackets(lease_ * 8 / 10), 1ms);
  EXPECT_EQ(sim_.cluster().transit_checker().GetMaxDepartureCount(), 1);
  sim_.RunFor(lease_ * 2 / 10 + 1s);
  EXPECT_EQ(FindNextHop(), std::nullopt);
}

TEST_P(StoppedWorkersTest, FlowContinuesWithoutAnyShardsProcess) {
  SendPackets(1s);
  StopProcesses({kShardA, kShardB, kShardC, kShardD});
  EXPECT_LT(SendPackets(3s), 1ms);
}

TEST_P(StoppedWorkersTest, ReplicaThatOnlyTranslatesOutranksASilentOne) {
  SendPackets(1s);
  StopProcesses({kShardA, kShardB});
  SendPackets(2s);
  sim_.cluster().CrashNode(kShardA);
  SendPackets(2 * kSendInterval);
  EXPECT_LT(SendPackets(2s), 1ms);
}

TEST_P(StoppedWorkersTest, NewerRecordWinsAmongStoppedReplicas) {
  StopProcesses({kShardA});
  sim_.RunFor(1s);
  const Flow& new_flow = sim_.ConnectFlow(sim_.MakeFlowSpec());  // Shard A lacks it.
  sim_.RunFor(100ms);
  StopProcesses({sim_.GetOwner(sim_.kSlice), sim_.GetBuddy(sim_.kSlice)});
  sim_.RunFor(2s);
  EXPECT_TRUE(sim_.AuditFlow(new_flow));
}

// The routers use A, whose table lacks the session, while no current replica has a route.
TEST_P(StoppedWorkersTest, ReplyThatAFormerReplicaCannotTranslateWaitsForTheOwner) {
  StopProcesses({kShardA});
  sim_.RunFor(1s);
  const Flow& new_flow = sim_.ConnectFlow(sim_.MakeFlowSpec());
  const Network::RuleId cut = sim_.CutLinks({kShardB, kShardC, kShardD}, {kAllRouters});
  sim_.RunFor(200ms);
  ASSERT_EQ(FindNextHop(), kShardA.ToShardId());
  sim_.ScheduleAfter(100ms, [&] { sim_.network().RemoveRule(cut); });
  EXPECT_TRUE(sim_.ProbeFlow(new_flow, Side::kServer));
}

// The originals wait at the owner, which relays them if it has been replaced meanwhile. It may
// refuse those that have waited for over 400 ms. See shard::CreditIssuer.
TEST(ShortPauseTest, LosesNoFirstPacket) {
  for (const Duration pause : {30ms, 100ms, 300ms}) {
    OwnershipScenario sim;
    sim.cluster().PauseNode(kShardA);
    for (Duration elapsed{}; elapsed < pause; elapsed += kSendInterval) {
      for (const auto protocol : {packet::Protocol::kTcp, packet::Protocol::kUdp}) {
        sim.traffic().OpenFlow(sim.PlaceOnSlice({sim.GetVm(), protocol}, sim.kSlice));
      }
      sim.RunFor(kSendInterval);
    }
    sim.cluster().ResumeNode(kShardA);
    sim.RunFor(500ms);
    EXPECT_EQ(std::ranges::count(sim.traffic().packets(), kNever, &SentPacket::delivery_time), 0)
        << FormatDuration(pause);
  }
}

}  // namespace
}  // namespace shardnat::sim
