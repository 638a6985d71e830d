// A replica tells a flow from the next one on its tuple. See journal/flow-tags.md.

#include "packet/fragmenter.h"
#include "policy/rule_changes.h"
#include "shard/shard_worker.h"
#include "sim/scenarios/lease_scenario.h"
#include "sim/scenarios/raw_flow.h"
#include "store/actions.h"
#include "store/queries.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr TenantId kTenant{1};
constexpr Ipv4Address kDedicatedAddress = Ipv4Address::FromOctets(198, 19, 0, 0);

FlowSpec MakeFixedPortSpec(const OwnershipScenario& sim, Protocol protocol, int host = 0) {
  FlowSpec spec = sim.MakeFlowSpec(protocol, host);
  spec.inside_port = 5000;
  return spec;
}

void AddDenyRule(Scenario& sim, const Flow& flow) {
  sim.store().ExecuteTransaction(
      policy::PlanRuleAddition(sim.store().state()->rules,
                               {.protocol = flow.key.protocol, .port = flow.key.remote.port},
                               /*is_denied=*/true)
          .value());
}

// The owner of an idle UDP flow is lost, so its session is dormant.
class DormantTupleTest : public testing::Test {
 protected:
  DormantTupleTest() {
    sim_.cluster().CrashNode(kShardA);
    sim_.RunFor(kShortExpiryTime);
    EXPECT_EQ(sim_.cluster().ListSessions(kShardB, sim_.kSlice).at(0).state, "dormant");
  }

  LeaseScenario sim_{MakeLongLeaseOptions()};
  const FlowSpec spec_ = MakeFixedPortSpec(sim_, Protocol::kUdp);
  const Flow& first_ = sim_.ConnectFlow(spec_);
};

TEST_F(DormantTupleTest, NextFlowGetsTheTenantsDedicatedAddress) {
  AbortOnError(sim_.administrator().AddAddresses(
      {kDedicatedAddress}, store::SliceKind::kDedicatedGroup, /*shard_limit=*/4));
  sim_.RunFor(2s);
  AbortOnError(sim_.administrator().AllocateAddress(kTenant).status());
  sim_.RunFor(1s);
  EXPECT_EQ(sim_.ConnectFlow(spec_).public_endpoint.value().address, kDedicatedAddress);
}

TEST_F(DormantTupleTest, NextFlowAvoidsADrainingShard) {
  AbortOnError(sim_.administrator().DrainShard(kShardA));
  sim_.RunFor(2s);
  EXPECT_FALSE(sim_.GetSlice(sim_.kSlice)
                   .prefix.Contains(sim_.ConnectFlow(spec_).public_endpoint.value().address));
}

TEST_F(DormantTupleTest, DrainWaitsForTheDisplacedPortUntilTheLeaseIsReturned) {
  AbortOnError(sim_.administrator().DrainShard(kShardA));
  sim_.RunFor(2s);
  sim_.ConnectFlow(spec_);
  ASSERT_EQ(sim_.GetOwnerStatus().session_count, 0);
  const auto is_drained = [&] {
    return store::IsDrained(*sim_.store().state(), kShardA.ToShardId());
  };
  EXPECT_FALSE(sim_.RunUntil(is_drained, 5s, 100ms));
  sim_.cluster().StartNode(kShardA);
  EXPECT_TRUE(sim_.RunUntil(is_drained, 5s, 100ms));
}

TEST_F(DormantTupleTest, NextFlowIsSubjectToThePolicy) {
  AddDenyRule(sim_, first_);
  sim_.RunFor(1s);
  EXPECT_EQ(sim_.ConnectFlow(spec_).refusal_count, 1);
}

TEST_F(DormantTupleTest, NextFlowIsSubjectToTheCap) {
  sim_.administrator().SetTenantSettings(kTenant, {.session_cap = 1});
  sim_.RunFor(500ms);
  ASSERT_TRUE(sim_.TryNewFlow());
  EXPECT_EQ(sim_.ConnectFlow(spec_).refusal_count, 1);
}

TEST(FlowTagTest, FlowThatHasIdledOutRevivesNoDormantSession) {
  for (const auto& [protocol, side] :
       {std::pair(Protocol::kUdp, Side::kServer), std::pair(Protocol::kTcp, Side::kServer),
        std::pair(Protocol::kTcp, Side::kVm)}) {
    LeaseScenario sim(MakeLongLeaseOptions());
    const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(protocol));
    sim.cluster().CrashNode(kShardA);
    sim.RunFor(kShortExpiryTime);
    EXPECT_FALSE(sim.ProbeFlow(flow, side));
    EXPECT_EQ(sim.cluster().ListSessions(kShardB, sim.kSlice).at(0).state,
              protocol == Protocol::kTcp ? "ended" : "dormant");
  }
}

TEST(FlowTagTest, ReplyRevivesTheSessionOfAFlowThatOnlyADeposedOwnerHasServed) {
  for (const Protocol protocol : {Protocol::kUdp, Protocol::kTcp, Protocol::kIcmp}) {
    Options options = MakeLongLeaseOptions();
    nat::IdleTimeouts& timeouts = options.shard.slice.nat.timeouts;
    timeouts.udp = timeouts.icmp = timeouts.tcp_established = 4s;
    LeaseScenario sim(options);
    const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(protocol));
    const Network::RuleId cut = sim.DeposeUnawareOwner();
    sim.ExpectOutboundTraffic(flow, kShortExpiryTime);
    ASSERT_TRUE(sim.MakeSessionDormant());
    sim.network().RemoveRule(cut);
    sim.RunFor(1s);
    EXPECT_TRUE(sim.AuditFlow(flow));
  }
}

TEST(FlowTagTest, NewRuleSparesAOneWayFlowThatOnlyADeposedOwnerHasServed) {
  Options options = MakeLongLeaseOptions();
  options.shard.slice.nat.timeouts.udp = 4s;
  LeaseScenario sim(options);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  const Network::RuleId cut = sim.DeposeUnawareOwner();
  AddDenyRule(sim, flow);
  sim.ExpectOutboundTraffic(flow, kShortExpiryTime);
  ASSERT_TRUE(sim.MakeSessionDormant());
  sim.network().RemoveRule(cut);
  sim.RunFor(1s);
  sim.ExpectOutboundTraffic(flow, 1s);
}

TEST(FlowTagTest, DeletionReportsTheSessionsThatADeposedOwnerMayTranslate) {
  Options options = MakeLongLeaseOptions();
  options.shard.slice.nat.timeouts.udp = 1h;
  options.shard.replication.hold_down = options.shard.replication.max_hold_down = 1h;
  LeaseScenario sim(options);
  const auto delete_sessions = [&] {
    slice::DeletionStep step;
    sim.cluster().GetWorker(kShardB).QueueInput([&](Time now) {
      auto& worker = sim.cluster().GetCore<shard::ShardWorker>(kShardB);
      step = worker.GetSlices().at(sim.kSlice)->slice().DeleteSessions(now, {kTenant}, 0);
    });
    sim.RunFor(10ms);
    return std::pair(step.deleted_count, step.unconfirmed_count);
  };
  const Flow& held = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  const Network::RuleId cut = sim.DeposeUnawareOwner();
  sim.RunFor(2s);
  sim.traffic().AbandonFlow(sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp, /*host=*/1)));
  EXPECT_EQ(delete_sessions(), std::pair(2U, 1U));
  EXPECT_TRUE(sim.ProbeFlow(held, Side::kVm));
  EXPECT_EQ(delete_sessions(), std::pair(0U, 1U));
  sim.traffic().AbandonFlow(held);
  sim.network().RemoveRule(cut);
  sim.RunFor(1s);
  EXPECT_EQ(delete_sessions(), std::pair(0U, 0U));
}

// A is deposed with the session of a first flow. The next flow on its tuple gets another endpoint
// through router 1, and its host then falls back to router 0, which reaches only A.
class ReboundTupleTest : public testing::TestWithParam<Protocol> {
 protected:
  static Options MakeOptions() {
    Options options = MakeLongLeaseOptions();
    options.has_single_homed_hosts = false;
    options.addresses_per_slice = 2;
    options.shard.slice.nat.timeouts.tcp_established = 1h;
    options.shard.slice.nat.timeouts.udp = 6s;
    return options;
  }

  void EndFirstFlow(LeaseScenario& sim) {
    spec_ = MakeFixedPortSpec(sim, GetParam());
    first_ = &sim.ConnectFlow(spec_);
    edge_cut_ = sim.CutLinks({Node::Router(0)}, {kAllHosts, kUpstream});
    sim.DeposeUnawareOwner();
    sim.RunFor(1s);
    if (GetParam() == Protocol::kTcp) sim.traffic().CloseFlow(*first_, Side::kServer);
    sim.RunFor(GetParam() == Protocol::kTcp ? 100ms : 9s);
  }
  void DrainFirstAddress(LeaseScenario& sim) const {
    AbortOnError(
        sim.administrator().DrainAddress(first_->public_endpoint->address, /*is_drained=*/true));
    sim.RunFor(3s);
  }
  // The safety checker reports a packet with the first flow's endpoint.
  void ExpectNextFlowToSurviveTheFallback(LeaseScenario& sim, bool loses_entries = false) const {
    const Flow& next = sim.ConnectFlow(spec_);
    ASSERT_TRUE(next.is_established);
    EXPECT_NE(next.public_endpoint, first_->public_endpoint);
    if (loses_entries) {
      sim.cluster().CrashNode(Node::Host(0));
      sim.cluster().StartNode(Node::Host(0));
    }
    sim.network().RemoveRule(edge_cut_);
    const Network::RuleId cut = sim.CutLinks({Node::Router(1)}, {kAllHosts});
    for (const Time end = sim.now() + 4500ms; sim.now() < end;) {
      EXPECT_FALSE(sim.ProbeFlow(next, Side::kVm, 500ms));
    }
    ASSERT_GT(sim.cluster().GetCounter(kShardA, "shard.dropped.wait_timeout") +
                  sim.cluster().GetCounter(kShardA, "shard.refused.buddy_unreachable"),
              0);
    sim.network().RemoveRule(cut);
    sim.CutLinks({Node::Router(0)}, {kAllHosts, kUpstream});
    sim.RunFor(1s);
    EXPECT_TRUE(sim.AuditFlow(next));
  }

  FlowSpec spec_;
  const Flow* first_ = nullptr;
  Network::RuleId edge_cut_{};
};

TEST_P(ReboundTupleTest, LeavesADrainedAddress) {
  LeaseScenario sim(MakeOptions());
  EndFirstFlow(sim);
  DrainFirstAddress(sim);
  ExpectNextFlowToSurviveTheFallback(sim);
}

// With a lease no longer than the confirmation timeout, an idle session outlasts the lease.
using ReboundConnectionTest = ReboundTupleTest;
INSTANTIATE_TEST_SUITE_P(Tcp, ReboundConnectionTest, testing::Values(Protocol::kTcp));

TEST_P(ReboundConnectionTest, LeavesADrainedAddressDuringAShortLease) {
  Options options = MakeOptions();
  options.shard.replication.confirmation_timeout = options.shard.replication.lease = 12s;
  LeaseScenario sim(options);
  EndFirstFlow(sim);
  DrainFirstAddress(sim);
  ExpectNextFlowToSurviveTheFallback(sim);
}

TEST_P(ReboundTupleTest, SurvivesTheLossOfItsHostsEntry) {
  LeaseScenario sim(MakeOptions());
  EndFirstFlow(sim);
  DrainFirstAddress(sim);
  ExpectNextFlowToSurviveTheFallback(sim, /*loses_entries=*/true);
}

TEST_P(ReboundTupleTest, LeavesTheSliceOfARemovedShardThatStillRuns) {
  LeaseScenario sim(MakeOptions());
  EndFirstFlow(sim);
  sim.store().ExecuteTransaction(
      store::PlanRemoval(*sim.store().state(), kShardA.ToShardId(), /*discard_sessions=*/true)
          .value());
  sim.RunFor(3s);
  ExpectNextFlowToSurviveTheFallback(sim);
}

INSTANTIATE_TEST_SUITE_P(Protocols, ReboundTupleTest,
                         testing::Values(Protocol::kTcp, Protocol::kUdp),
                         [](const auto& info) { return std::string(GetName(info.param)); });

// The flows' tags are those of their sessions again before the store and a replica are lost.
void ExpectLongLeaseAfter(const std::function<void(LeaseScenario&)>& change_host) {
  Options options = MakeLongLeaseOptions();
  options.shard.slice.nat.timeouts.tcp_established = options.shard.slice.nat.timeouts.udp = 1h;
  LeaseScenario sim(options);
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    ASSERT_TRUE(sim.AuditFlow(sim.ConnectFlow(sim.MakeFlowSpec(protocol))));
  }
  change_host(sim);
  sim.CutLinks({kAllShards}, {kStore});
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(5s);
  for (const Flow& flow : sim.traffic().flows()) EXPECT_TRUE(sim.AuditFlow(flow));
}

TEST(FlowTagTest, HostThatHasLostItsEntriesAgreesOnTheTagsAgain) {
  ExpectLongLeaseAfter([](LeaseScenario& sim) {
    sim.cluster().CrashNode(Node::Host(0));
    sim.cluster().StartNode(Node::Host(0));
    sim.RunFor(1s);
    for (const Flow& flow : sim.traffic().flows()) EXPECT_TRUE(sim.ProbeFlow(flow, Side::kVm));
    sim.RunFor(100ms);
  });
}

TEST(FlowTagTest, MoveCopiesTheTags) {
  ExpectLongLeaseAfter([](LeaseScenario& sim) {
    sim.cluster().MoveVm(sim.GetVm(1, 0), Node::Host(1));
    sim.RunFor(1s);
  });
}

Options MakeOneEntryOptions() {
  Options options = MakeLongLeaseOptions();
  options.vm_limits.flow_count = 1;
  options.shard.replication.confirmation_timeout = 10s;
  options.shard.slice.nat.timeouts.udp = 1h;
  return options;
}

TEST(FlowTagTest, FlowBeyondItsVmsShareIsNotAdmitted) {
  LeaseScenario sim(MakeOneEntryOptions());
  ASSERT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp)).is_established);
  for (const Protocol protocol : {Protocol::kUdp, Protocol::kIcmp}) {
    EXPECT_FALSE(sim.ConnectFlow(sim.MakeFlowSpec(protocol)).is_established);
  }
  EXPECT_EQ(sim.cluster().GetCounter(kShardA, "shard.dropped.vm_flow_limit"), 2);
}

TEST(FlowTagTest, EstablishedFlowContinuesWithoutRoomForItsEntry) {
  LeaseScenario sim(MakeOneEntryOptions());
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  sim.cluster().CrashNode(Node::Host(0));
  sim.cluster().StartNode(Node::Host(0));
  sim.RunFor(1s);
  ASSERT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp)).is_established);
  EXPECT_TRUE(sim.AuditFlow(flow));
}

// Its first packet has fragments, so it is admitted. The next flow on its tuple would look the
// same.
TEST(FlowTagTest, DeposedOwnerTranslatesNoPacketWithoutATag) {
  LeaseScenario sim(MakeOneEntryOptions());
  const FlowSpec spec = MakeFixedPortSpec(sim, Protocol::kUdp);
  ASSERT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp)).is_established);
  const packet::PacketBuffer datagram =
      packet::BuildPacket({.protocol = Protocol::kUdp,
                           .source = {spec.vm.address, spec.inside_port},
                           .destination = spec.remote,
                           .payload = std::string(100, 'x')});
  packet::ForEachFragment(packet::ParsePacket(datagram), /*mtu=*/68, [&](Bytes fragment) {
    sim.cluster().SendFromVm(spec.vm.id, {fragment.begin(), fragment.end()});
  });
  ASSERT_FALSE(CollectRawPackets(sim).empty());
  sim.cluster().SendFromVm(spec.vm.id, datagram);
  ASSERT_EQ(CollectRawPackets(sim).size(), 1);
  sim.DeposeUnawareOwner();
  sim.cluster().SendFromVm(spec.vm.id, datagram);
  sim.RunFor(1s);
  EXPECT_TRUE(CollectRawPackets(sim).empty());
}

TEST(FlowTagTest, SecondSynStallsNoConnectionWhileItsOwnerHasNoBuddy) {
  OwnershipScenario sim;
  const FlowSpec spec = sim.MakeFlowSpec();
  const Flow& flow = sim.ConnectFlow(spec);
  sim.CutLinks({kShardA}, {kShardB, kShardC, kShardD});
  sim.HoldStoreWrites(kShardB);
  sim.RunFor(1s);
  sim.cluster().SendFromVm(spec.vm.id, packet::BuildPacket({.source = flow.key.inside,
                                                            .destination = flow.key.remote,
                                                            .tcp_flags = packet::tcp::kSyn}));
  sim.RunFor(100ms);
  EXPECT_TRUE(sim.AuditFlow(flow));
}

}  // namespace
}  // namespace shardnat::sim
