// Known issues of tenants' limits and shares. Each test has a control and an expected
// failure, and so fails once its issue is fixed.

#include <gtest/gtest-spi.h>

#include "quota/ledger_ring.h"
#include "sim/scenarios/lease_scenario.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr TenantId kTenant{1};
constexpr SliceId kSlice = OwnershipScenario::kSlice;
constexpr std::array kSlices{SliceId{0}, SliceId{1}, SliceId{2}, SliceId{3}};

SliceId GetLedgerSlice() { return quota::LedgerRing(kSlices).FindLedgerSlice(kTenant); }

// With the default buddies, the replicas of these two slices are disjoint.
SliceId GetOppositeSlice(SliceId slice) { return kSlices.at((ToNumber(slice) + 2) % 4); }

// Returns how many of `flow_count` new flows reach their server within 2 s.
int CountAdmittedFlows(Scenario& sim, SliceId home, int flow_count) {
  const FlowSpec spec = sim.PlaceOnSlice({sim.GetVm(), Protocol::kUdp}, home);
  for (int index = 0; index < flow_count; ++index) {
    sim.traffic().OpenFlow(spec);
    sim.RunFor(100us);
  }
  sim.RunFor(2s);
  const auto end = sim.traffic().flows().end();
  return static_cast<int>(std::count_if(end - flow_count, end, std::mem_fn(&Flow::is_established)));
}

// The cap is 1. Only the deposed A has served the first connection, which pauses for 2 s after A's
// crash. Returns the sessions after a second flow's start and the first one's next segment.
size_t CountSessionsAfterAPartition(bool loses_host_table) {
  Options options = MakeLongLeaseOptions();
  options.shard.slice.nat.timeouts.tcp_established = 4s;
  options.shard.slice.nat.timeouts.udp = 1h;
  LeaseScenario sim(options);
  sim.administrator().SetTenantSettings(kTenant, {.session_cap = 1});
  sim.RunFor(500ms);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kTcp));
  const Network::RuleId cut = sim.DeposeUnawareOwner();
  sim.ExpectOutboundTraffic(flow, kShortExpiryTime);
  if (loses_host_table) sim.cluster().CrashNode(Node::Host(0));
  sim.network().RemoveRule(cut);
  sim.cluster().CrashNode(kShardA);
  if (loses_host_table) sim.cluster().StartNode(Node::Host(0));
  sim.RunFor(2s);
  sim.traffic().OpenFlow(sim.MakeFlowSpec(Protocol::kUdp, /*host=*/1));
  sim.RunFor(200ms);
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kVm));
  return std::ranges::count(sim.cluster().ListSessions(kShardB, kSlice), "active",
                            &slice::SessionInfo::state);
}

TEST(OpenLimitIssuesTest, ConnectionWhoseHostHasLostItsTableCountsAgainstTheCap) {
  ASSERT_EQ(CountSessionsAfterAPartition(/*loses_host_table=*/false), 1);
  const size_t session_count = CountSessionsAfterAPartition(/*loses_host_table=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(session_count, 1), "session_count");
}

// Returns whether a reply still reaches the VM 5 s after its session's deletion.
bool DoesDeletedSessionForward(bool is_partitioned) {
  Options options = MakeLongLeaseOptions();
  options.shard.slice.nat.timeouts.udp = 1h;
  LeaseScenario sim(options);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  if (is_partitioned) sim.DeposeUnawareOwner();
  const Node owner = sim.GetOwner(kSlice);
  sim.cluster().GetWorker(owner).QueueInput([&](Time now) {
    auto& slice = sim.cluster().GetCore<shard::ShardWorker>(owner).GetSlices().at(kSlice)->slice();
    EXPECT_EQ(slice.DeleteSessions(now, {kTenant}, 0).deleted_count, 1);
  });
  sim.traffic().AbandonFlow(flow);
  sim.RunFor(5s);
  sim.network().DropMessages({.from = {kUpstream}, .to = {Node::Router(1)}});
  sim.RunFor(1s);
  return sim.ProbeFlow(flow, Side::kServer);
}

TEST(OpenLimitIssuesTest, DeletedSessionForwardsNothingInAPartition) {
  ASSERT_FALSE(DoesDeletedSessionForward(/*is_partitioned=*/false));
  const bool is_forwarded = DoesDeletedSessionForward(/*is_partitioned=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_forwarded), "is_forwarded");
}

// The tenant exceeds its rate on one slice, and then for 20 s on every slice but its ledger's.
// Returns the flows that were admitted in those 20 s.
int64_t CountAdmissionsAtARateOf100(bool loses_ledger) {
  Scenario sim;
  sim.administrator().SetTenantSettings(kTenant, {.new_flow_rate = 100});
  const auto open_flows = [&](const std::vector<SliceId>& homes, Duration duration) {
    for (const Time end = sim.now() + duration; sim.now() < end; sim.RunFor(5ms)) {
      for (const SliceId home : homes) {
        sim.traffic().OpenFlow(sim.PlaceOnSlice({sim.GetVm(), Protocol::kUdp}, home));
      }
    }
    return std::ranges::count_if(sim.traffic().flows(), &Flow::is_established);
  };
  std::vector<SliceId> homes(kSlices.begin(), kSlices.end());
  std::erase(homes, GetLedgerSlice());
  sim.RunFor(1s);
  const int64_t initial_count = open_flows({GetOppositeSlice(GetLedgerSlice())}, 3s);
  if (loses_ledger) {
    sim.CutLinks({kAllShards}, {kStore});
    sim.cluster().CrashNode(sim.GetOwner(GetLedgerSlice()));
  }
  return open_flows(homes, 20s) - initial_count;
}

TEST(OpenLimitIssuesTest, RateHoldsWhileItsLedgerIsSilent) {
  constexpr int kMaxCount = 2100;  // With the burst of one second.
  ASSERT_LE(CountAdmissionsAtARateOf100(/*loses_ledger=*/false), kMaxCount);
  const int64_t admitted_count = CountAdmissionsAtARateOf100(/*loses_ledger=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(admitted_count, kMaxCount), "admitted_count");
}

int CountAdmissionsWithoutTheLedgerAndTheStore(bool has_cap) {
  Scenario sim;
  if (has_cap) sim.administrator().SetTenantSettings(kTenant, {.session_cap = 2000});
  sim.RunFor(2s);
  sim.CutLinks({kAllShards}, {kStore});
  sim.cluster().CrashNode(sim.GetOwner(GetLedgerSlice()));
  sim.RunFor(1s);
  return CountAdmittedFlows(sim, GetOppositeSlice(GetLedgerSlice()), 500);
}

TEST(OpenLimitIssuesTest, HealthySliceAdmitsACappedTenantWhileAShardAndTheStoreAreDown) {
  ASSERT_EQ(CountAdmissionsWithoutTheLedgerAndTheStore(/*has_cap=*/false), 500);
  const int admitted_count = CountAdmissionsWithoutTheLedgerAndTheStore(/*has_cap=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(admitted_count, 500), "admitted_count");
}

}  // namespace
}  // namespace shardnat::sim
