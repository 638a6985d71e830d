// A lease that outlasts the port quarantine and the idle timeouts.

#include "sim/scenarios/lease_scenario.h"
#include "store/actions.h"
#include "store/queries.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr SliceId kSlice = OwnershipScenario::kSlice;
constexpr TenantId kTenant{1};

// Loses the store and `lost_shard`, and later repairs only the store.
void ExpectFlowsToContinue(Options options, Node lost_shard, Duration duration) {
  UseSlowHeartbeats(options);
  LeaseScenario sim(options);
  sim.RunFor(10s);
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp}) {
    ASSERT_TRUE(sim.AuditFlow(sim.ConnectFlow(sim.MakeFlowSpec(protocol))));
  }
  sim.RunFor(3s);
  const Network::RuleId outage = sim.CutLinks({kAllShards}, {kStore});
  sim.cluster().CrashNode(lost_shard);
  for (const Time end = sim.now() + duration; sim.now() < end;) {
    sim.RunFor(30s);
    for (const Flow& flow : sim.traffic().flows()) ASSERT_TRUE(sim.AuditFlow(flow));
  }
  sim.network().RemoveRule(outage);
  ASSERT_TRUE(sim.WaitUntilHealthy(30s));
  sim.AuditAllFlows();
  EXPECT_TRUE(sim.TryNewFlow());
}

TEST(LongLeaseTest, FlowsContinueForFifteenMinutes) {
  for (const Node shard : {kShardA, kShardB}) ExpectFlowsToContinue({}, shard, 15min);
}

TEST(LongLeaseTest, FlowsContinueForAnHourWithoutTheStoreAndEitherReplica) {
  Options options;
  options.shard.replication.lease = 70min;
  for (const Node shard : {kShardA, kShardB}) ExpectFlowsToContinue(options, shard, 1h);
}

TEST(LongLeaseTest, FlowThatOnlyADeposedOwnerServesKeepsItsPort) {
  Options options = MakeLongLeaseOptions(/*port_count=*/1);
  options.shard.slice.nat.timeouts.udp = 4s;
  LeaseScenario sim(options);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  const Network::RuleId cut = sim.DeposeUnawareOwner();
  sim.ExpectOutboundTraffic(flow, kShortExpiryTime);
  EXPECT_TRUE(sim.MakeSessionDormant());

  // The next owner sees the flow's first packet only after the lease's return.
  sim.network().RemoveRule(cut);
  ASSERT_TRUE(sim.RunUntil(
      [&] { return sim.cluster().GetReplicaStatus(kShardB, kSlice)->lease_holders.empty(); },
      800ms));
  sim.RunFor(flow.expiry_time - 100ms - sim.now());
  sim.ExpectOutboundTraffic(flow, 3s);
  EXPECT_TRUE(sim.AuditFlow(flow));
}

// The cap is 1. The flow's host is cut from the owner, or only sends to the deposed one.
TEST(LongLeaseTest, FlowThatOnlyAFormerOwnerServesCountsAgainstTheCapUntilItEnds) {
  LeaseScenario sim(MakeLongLeaseOptions());
  sim.administrator().SetTenantSettings(kTenant, {.session_cap = 1});
  sim.RunFor(500ms);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  const Network::RuleId cut = sim.DeposeUnawareOwner();
  sim.ExpectOutboundTraffic(flow, kShortExpiryTime + 3s);
  const Flow& second = sim.traffic().OpenFlow(sim.MakeFlowSpec(Protocol::kUdp, /*host=*/1));
  sim.ExpectOutboundTraffic(flow, 400ms);
  EXPECT_FALSE(second.public_endpoint);

  sim.traffic().AbandonFlow(flow);
  sim.RunFor(kShortExpiryTime + 3s);
  EXPECT_TRUE(sim.TryNewFlow());
  sim.network().RemoveRule(cut);
}

TEST(LongLeaseTest, IdleFlowOfADeadHostLeavesTheCapAfterAMachinesLoss) {
  LeaseScenario sim(MakeLongLeaseOptions());
  sim.administrator().SetTenantSettings(kTenant, {.session_cap = 1});
  sim.RunFor(500ms);
  sim.traffic().AbandonFlow(sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp)));
  sim.cluster().CrashNode(kShardA);
  sim.cluster().CrashNode(Node::Host(0));
  sim.RunFor(kShortExpiryTime + 3s);
  EXPECT_TRUE(sim.TryNewFlow());
}

TEST(LongLeaseTest, DormantSessionLeavesTheCapAndReturnsToItWithoutARefusal) {
  Options options = MakeLongLeaseOptions();
  options.shard.slice.nat.timeouts.tcp_established = 1h;
  // The next owner of a failback would count the sessions anew.
  options.shard.replication.hold_down = options.shard.replication.max_hold_down = 1h;
  LeaseScenario sim(options);
  sim.administrator().SetTenantSettings(kTenant, {.session_cap = 1});
  sim.RunFor(500ms);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  const Network::RuleId cut = sim.DeposeUnawareOwner();
  sim.ExpectOutboundTraffic(flow, 4s);
  ASSERT_TRUE(sim.MakeSessionDormant());
  const Flow& other = sim.traffic().OpenFlow(sim.MakeFlowSpec(Protocol::kTcp, /*host=*/1));
  sim.ExpectOutboundTraffic(flow, 400ms);
  ASSERT_TRUE(other.public_endpoint);

  sim.network().RemoveRule(cut);
  sim.RunFor(500ms);
  sim.ExpectOutboundTraffic(flow, 2s);
  sim.traffic().CloseFlow(other, Side::kVm);
  sim.ExpectOutboundTraffic(flow, 3s);
  ASSERT_EQ(sim.GetOwnerStatus().session_count, 1);
  EXPECT_FALSE(sim.TryNewFlow(SliceId{2}));
}

TEST(LongLeaseTest, NewConnectionOnADormantSessionIsAdmittedLikeAnyOther) {
  LeaseScenario sim(MakeLongLeaseOptions());
  sim.administrator().SetTenantSettings(kTenant, {.session_cap = 1});
  sim.RunFor(500ms);
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 5000;
  sim.traffic().AbandonFlow(sim.ConnectFlow(spec));
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(kShortExpiryTime);
  ASSERT_EQ(sim.cluster().ListSessions(kShardB, kSlice).at(0).state, "dormant");
  ASSERT_TRUE(sim.TryNewFlow());
  EXPECT_GT(sim.ConnectFlow(spec).refusal_count, 0);
}

TEST(LongLeaseTest, OneWayFlowOfADeposedOwnerKeepsItsDrainedAddress) {
  Options options = MakeLongLeaseOptions();
  options.addresses_per_slice = 2;
  options.shard.slice.nat.timeouts.udp = 4s;
  LeaseScenario sim(options);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  const Network::RuleId cut = sim.DeposeUnawareOwner();
  AbortOnError(
      sim.administrator().DrainAddress(flow.public_endpoint->address, /*is_drained=*/true));
  sim.ExpectOutboundTraffic(flow, kShortExpiryTime);
  sim.network().RemoveRule(cut);
  sim.RunFor(1s);
  sim.ExpectOutboundTraffic(flow, 1s);
}

// Three connections close and three flows idle after the loss of A.
class LostOwnerTest : public testing::Test {
 protected:
  static constexpr int kFlowCount = 6;

  LostOwnerTest() {
    sim_.administrator().SetTenantSettings(kTenant, {.session_cap = kFlowCount});
    sim_.safety_checker().ExpectSessionCap(kTenant, kFlowCount);
    sim_.RunFor(500ms);
    for (int index = 0; index < kFlowCount; ++index) {
      sim_.ConnectFlow(sim_.MakeFlowSpec(index % 2 == 0 ? Protocol::kTcp : Protocol::kUdp));
    }
    sim_.cluster().CrashNode(kShardA);
    loss_time_ = sim_.now();
    EXPECT_TRUE(sim_.WaitUntilReplaced(kShardA));
    for (const Flow& flow : sim_.traffic().flows()) {
      if (flow.key.protocol == Protocol::kTcp) sim_.traffic().CloseFlow(flow, Side::kVm);
    }
    sim_.RunFor(2600ms);  // The confirmation timeout, the UDP timeout and the timers' steps.
  }

  void ExpectFreeCapAndRetainedPorts() {
    EXPECT_EQ(sim_.GetOwnerStatus().ports.retained_count, kFlowCount);
    for (int index = 0; index < kFlowCount; ++index) EXPECT_TRUE(sim_.TryNewFlow(SliceId{2}));
    EXPECT_FALSE(sim_.TryNewFlow(SliceId{2}));
  }
  bool WaitUntilEmpty(Duration timeout) {
    return sim_.RunUntil([&] { return sim_.GetOwnerStatus().session_count == 0; }, timeout, 50ms);
  }

  LeaseScenario sim_{MakeLongLeaseOptions()};
  Time loss_time_;
};

TEST_F(LostOwnerTest, CapIsFreeAtOnceAndThePortsAfterTheLease) {
  ExpectFreeCapAndRetainedPorts();
  const auto holders = sim_.cluster().GetReplicaStatus(kShardB, kSlice)->lease_holders;
  ASSERT_EQ(holders.size(), 1);
  EXPECT_EQ(holders.front().shard, kShardA.ToShardId());
  sim_.RunFor(loss_time_ + kLongLease - sim_.now());
  EXPECT_EQ(sim_.GetOwnerStatus().ports.retained_count, kFlowCount);
  EXPECT_TRUE(WaitUntilEmpty(2500ms));
}

TEST_F(LostOwnerTest, RebootFreesThePorts) {
  sim_.cluster().StartNode(kShardA);
  EXPECT_TRUE(WaitUntilEmpty(4s));
}

TEST_F(LostOwnerTest, HandoffKeepsTheCapFreeAndThePortsBound) {
  AbortOnError(sim_.administrator().EvacuateShard(kShardB));
  ASSERT_TRUE(sim_.WaitUntilReplaced(kShardB));
  sim_.RunFor(3s);
  ExpectFreeCapAndRetainedPorts();
  EXPECT_TRUE(WaitUntilEmpty(loss_time_ + kLongLease + 2500ms - sim_.now()));
}

TEST_F(LostOwnerTest, RestartKeepsTheCapFreeAndThePortsBound) {
  sim_.cluster().RestartProcess(kShardB);
  sim_.RunFor(500ms);
  ExpectFreeCapAndRetainedPorts();
  sim_.RunFor(kShortExpiryTime);
  EXPECT_EQ(sim_.GetOwnerStatus().ports.retained_count, kFlowCount);
}

// Router 0 hears only the deposed owner, but reaches the next one through router 1.
TEST(LongLeaseTest, NewFlowsAvoidADeposedOwnerAfterTheConfirmationTimeout) {
  LeaseScenario sim(MakeLongLeaseOptions());
  sim.CutLinks({kShardA}, {kAllShards, Node::Router(1), kStore});
  sim.CutLinks({Node::Router(0)}, {kShardB, kShardC, kShardD});
  ASSERT_TRUE(sim.WaitUntilReplaced(kShardA));
  sim.RunFor(2s);
  EXPECT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp)).is_established);
}

TEST(LongLeaseTest, ReusedTupleKeepsItsPortFromOtherFlowsForTheLease) {
  LeaseScenario sim(MakeLongLeaseOptions(/*port_count=*/1));
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 5000;
  const Flow& first = sim.ConnectFlow(spec);
  sim.cluster().CrashNode(kShardA);
  ASSERT_TRUE(sim.WaitUntilReplaced(kShardA));
  sim.RunFor(1s);
  sim.traffic().CloseFlow(first, Side::kServer);
  sim.RunFor(10ms);
  const Flow& second = sim.ConnectFlow(spec);
  ASSERT_EQ(second.public_endpoint, first.public_endpoint);
  sim.traffic().CloseFlow(second, Side::kServer);
  sim.RunFor(kShortExpiryTime);
  EXPECT_FALSE(sim.TryNewFlow());
}

TEST(LongLeaseTest, ClosedConnectionKeepsItsPortForAReplacedBuddysLease) {
  LeaseScenario sim(MakeLongLeaseOptions(/*port_count=*/1));
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.cluster().CrashNode(kShardB);
  ASSERT_TRUE(sim.WaitUntilReplaced(kShardB));
  sim.traffic().CloseFlow(flow, Side::kServer);
  sim.RunFor(kShortExpiryTime);
  EXPECT_FALSE(sim.TryNewFlow());
  sim.RunFor(kLongLease);
  EXPECT_TRUE(sim.TryNewFlow());
}

void ExpectDisplacedPortToBeWithheld(const std::function<void(LeaseScenario&)>& end_lease) {
  LeaseScenario sim(MakeLongLeaseOptions(/*port_count=*/1));
  FlowSpec spec = sim.MakeFlowSpec(Protocol::kUdp, /*host=*/1);
  spec.inside_port = 5000;
  sim.traffic().AbandonFlow(sim.ConnectFlow(spec));
  sim.cluster().PauseNode(kShardA);
  ASSERT_TRUE(sim.WaitUntilReplaced(kShardA));
  spec.vm = sim.cluster().AttachVm(kTenant, spec.vm.address, Node::Host(0));
  sim.RunFor(100ms);
  sim.ConnectFlow(spec);
  ASSERT_EQ(sim.GetOwnerStatus().session_count, 0);
  sim.RunFor(kShortExpiryTime);
  EXPECT_FALSE(sim.ConnectFlow(spec).is_established);
  end_lease(sim);
  EXPECT_TRUE(sim.ConnectFlow(spec).is_established);
}

TEST(LongLeaseTest, PortOfADisplacedSessionIsWithheld) {
  ExpectDisplacedPortToBeWithheld([](LeaseScenario& sim) { sim.RunFor(kLongLease); });
}

TEST(LongLeaseTest, ReturnFreesThePortOfADisplacedSession) {
  ExpectDisplacedPortToBeWithheld([](LeaseScenario& sim) {
    sim.cluster().ResumeNode(kShardA);
    sim.RunFor(kShortExpiryTime);
  });
}

// The process of A ends, and its XDP program keeps the table and the lease.
class LostSliceTest : public testing::Test {
 protected:
  LostSliceTest() {
    sim_.ConnectFlow(sim_.MakeFlowSpec(Protocol::kUdp));
    sim_.cluster().KillProcess(kShardA);
    sim_.cluster().CrashNode(kShardB);
    sim_.cluster().StartNode(kShardB);
  }

  bool WaitUntilOpen(SliceId slice, Duration timeout) {
    return sim_.RunUntil([&] { return sim_.GetOwnerStatus(slice).closed_duration == 0s; }, timeout,
                         50ms);
  }
  void ExpectClosedUntilTheReturn(SliceId slice) {
    ASSERT_TRUE(sim_.RunUntil([&] { return sim_.cluster().IsProtected(slice); }, 3s));
    EXPECT_GT(sim_.GetOwnerStatus(slice).closed_duration, kLongLease);
    AbortOnError(sim_.administrator().ReopenSlice(slice));
    EXPECT_FALSE(WaitUntilOpen(slice, kShortExpiryTime));
    sim_.cluster().StartNode(kShardA);
    EXPECT_TRUE(WaitUntilOpen(slice, 1s));
  }

  LeaseScenario sim_{MakeLongLeaseOptions()};
};

TEST_F(LostSliceTest, ReopeningWaitsForTheLeases) {
  AbortOnError(sim_.administrator().ResetSlice(kSlice, kShardC));
  ExpectClosedUntilTheReturn(kSlice);
}

TEST_F(LostSliceTest, SliceOnTheAddressesOfARemovedOneWaitsForItsLeases) {
  const Ipv4Prefix prefix = sim_.GetSlice(kSlice).prefix;
  sim_.store().ExecuteTransaction(
      store::PlanRemoval(*sim_.store().state(), kShardA.ToShardId(), /*discard_sessions=*/true)
          .value());
  AbortOnError(sim_.administrator().AddAddresses(prefix, store::SliceKind::kSharedGroup, 4));
  ExpectClosedUntilTheReturn(std::prev(sim_.store().state()->slices.end())->first);
}

TEST(LongLeaseTest, DrainAndPortsAreNormalAMinuteAfterTwentyReboots) {
  Options options;
  options.shard.replication.max_hold_down = 5s;
  options.shard.slice.nat.timeouts.udp = 20s;
  LeaseScenario sim(options);
  for (int loss = 0; loss < 20; ++loss) {
    std::vector<const Flow*> connections;
    for (int index = 0; index < 4; ++index) {
      const auto slice = static_cast<SliceId>(index);
      connections.push_back(&sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm()}, slice)));
      ASSERT_TRUE(sim.TryNewFlow(slice));
    }
    const Node shard = Node::Shard(loss % 4);
    sim.cluster().CrashNode(shard);
    ASSERT_TRUE(sim.WaitUntilHealthy());
    for (const Flow* flow : connections) sim.traffic().CloseFlow(*flow, Side::kVm);
    sim.RunFor(loss % 5 == 4 ? 12s : 1s);
    sim.cluster().StartNode(shard);
    ASSERT_TRUE(sim.WaitUntilHealthy());
  }
  AbortOnError(sim.administrator().DrainShard(kShardD));
  const auto is_normal = [&] {
    const store::ClusterState& state = *sim.store().state();
    return store::IsDrained(state, kShardD.ToShardId()) &&
           std::all_of(state.slices.begin(), state.slices.end(), [&](const auto& entry) {
             const nat::PortUsage ports = sim.GetOwnerStatus(entry.first).ports;
             return entry.second.former_replicas.empty() && ports.free_count == ports.total_count;
           });
  };
  EXPECT_TRUE(sim.RunUntil(is_normal, 60s, 500ms));
}

}  // namespace
}  // namespace shardnat::sim
