// Flows that get their ports outside their home slices, because those are full or were reset.

#include <algorithm>
#include <set>

#include "sim/scenarios/scenario.h"
#include "store/actions.h"
#include "store/queries.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr SliceId kHome{0};
constexpr int kPortCount = 64;
// The largest count below 8 times the remaining free ports, plus 1.
constexpr int kShare = 57;
constexpr Duration kIdleTimeout = 20s;
constexpr Duration kQuarantine = 3s;

Options GetOptions(int shard_count = 4) {
  Options options{.shard_count = shard_count, .tenant_count = 6};
  UseShortTimers(options);
  SetPortCount(options, kPortCount);
  nat::Settings& nat = options.shard.slice.nat;
  nat.timeouts.tcp_established = nat.timeouts.udp = kIdleTimeout;
  nat.port_quarantine_same_remote = kQuarantine;
  return options;
}

bool ContainsReferralMessage(const Message& message) {
  return std::ranges::any_of(ParseFrames(message.datagram), [](const Frame& frame) {
    return frame.type == FrameType::kSliceMessage &&
           LoadUnaligned<tunnel::TopicHeader>(frame.body.data()).topic == tunnel::Topic::kReferral;
  });
}

class OverflowScenario : public Scenario {
 public:
  using Flows = std::vector<const Flow*>;

  explicit OverflowScenario(const Options& options = GetOptions()) : Scenario(options) {}

  FlowSpec MakeSpec(int tenant = 1, Protocol protocol = Protocol::kTcp,
                    SliceId home = kHome) const {
    return PlaceOnSlice({GetVm(tenant), protocol}, home);
  }

  // Expects each flow to be established by its first packet.
  Flows ConnectFlows(const FlowSpec& spec, int count) {
    Flows flows;
    for (int index = 0; index < count; ++index) {
      flows.push_back(&ConnectFlow(spec));
      EXPECT_TRUE(flows.back()->is_established) << ToString(*flows.back());
    }
    return flows;
  }

  // Fills the tenant's share of kHome, and returns one more flow.
  const Flow& ConnectReferredFlow(Protocol protocol = Protocol::kTcp) {
    const Flow& flow = *ConnectFlows(MakeSpec(1, protocol), kShare + 1).back();
    EXPECT_NE(GetSlice(flow).id, kHome);
    return flow;
  }

  // Restarts the hosts without their tables first, so that each flow's next packet goes to its
  // home.
  void AuditThroughHomes(const Flows& flows) {
    for (int host = 0; host < cluster().options().host_count; ++host) {
      cluster().CrashNode(Node::Host(host));
      cluster().StartNode(Node::Host(host));
    }
    ASSERT_TRUE(WaitUntilHealthy());
    for (const Flow* flow : flows) EXPECT_TRUE(AuditFlow(*flow)) << ToString(*flow);
  }

  void LoseSlice(SliceId slice) {
    const uint32_t reset_count = GetSlice(slice).reset_count;
    RestartShards({GetOwner(slice), GetBuddy(slice)});
    ASSERT_EQ(GetSlice(slice).reset_count, reset_count + 1);
  }

  void RestartShards(const std::vector<Node>& shards) {
    for (const Node shard : shards) cluster().CrashNode(shard);
    for (const Node shard : shards) cluster().StartNode(shard);
    ASSERT_TRUE(WaitUntilHealthy());
    ASSERT_TRUE(WaitForFailback());
  }

  slice::SliceStatus GetStatus(SliceId slice) {
    return cluster().FindSlice(GetOwner(slice), slice)->GetStatus();
  }
  bool IsClosed(SliceId slice) { return GetStatus(slice).closed_duration > 0s; }
  bool IsDrained(Node shard) { return store::IsDrained(*store().state(), shard.ToShardId()); }
  void CloseFlowsExcept(const Flow& kept) {
    for (const Flow& flow : traffic().flows()) {
      if (&flow != &kept) traffic().CloseFlow(flow, Side::kVm);
    }
  }
};

TEST(OverflowTest, OneVmGetsItsShareOfEverySliceTowardsOneServer) {
  OverflowScenario sim;
  const auto flows = sim.ConnectFlows(sim.MakeSpec(), 4 * kShare);
  EXPECT_EQ(sim.ConnectFlow(sim.MakeSpec()).refusal_count, 1);
  EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.refused.ports_exhausted"), 1);
  sim.ConnectFlows(sim.MakeSpec(2), 20);
  sim.AuditThroughHomes(flows);
}

TEST(OverflowTest, SmallTenantConnectsAfterFiveTenantsHaveFilledItsHomeInTurn) {
  OverflowScenario sim(GetOptions(/*shard_count=*/6));
  for (int tenant = 1; tenant <= 5; ++tenant) sim.ConnectFlows(sim.MakeSpec(tenant), kPortCount);
  ASSERT_EQ(sim.GetStatus(kHome).ports.free_count, 0);
  sim.AuditThroughHomes(sim.ConnectFlows(sim.MakeSpec(6), 10));
}

TEST(OverflowTest, FlowsThatFindAPortAtHomeCauseNoMessage) {
  OverflowScenario sim;
  sim.RunFor(1s);
  const Network::RuleId rule = sim.network().DropMessages({.filter = [](const Message& message) {
    return ContainsReferralMessage(message) || ContainsFrame(message.datagram, FrameType::kLookup);
  }});
  sim.ConnectFlows(sim.MakeSpec(), kPortCount / 2);
  sim.RunFor(1s);
  EXPECT_EQ(sim.network().GetMatchCount(rule), 0);
}

TEST(OverflowTest, NewFlowsOverflowWithoutTheStoreAndAvoidASliceWithoutABuddy) {
  OverflowScenario sim;
  sim.ConnectFlows(sim.MakeSpec(), kShare);
  sim.CutLinks({kAllShards}, {kStore});
  sim.CutLinks({Node::Shard(2)}, {Node::Shard(3)});
  sim.RunFor(500ms);
  for (const Flow* flow : sim.ConnectFlows(sim.MakeSpec(), 2 * kShare)) {
    EXPECT_NE(sim.GetSlice(*flow).id, SliceId{2});
  }
}

TEST(OverflowTest, ReferredFlowSurvivesTakeoversOfItsHomeAndItsTarget) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    OverflowScenario sim;
    const Flow& flow = sim.ConnectReferredFlow(protocol);
    for (const SliceId slice : {kHome, sim.GetSlice(flow).id, kHome}) {
      const Node owner = sim.GetOwner(slice);
      sim.cluster().CrashNode(owner);
      sim.AuditThroughHomes({&flow});
      sim.cluster().StartNode(owner);
      ASSERT_TRUE(sim.WaitForFailback());
    }
  }
}

TEST(OverflowTest, DrainOfTheHomeOrTheTargetWaitsForTheReferredFlow) {
  for (const bool drains_home : {true, false}) {
    OverflowScenario sim;
    const Flow& flow = sim.ConnectReferredFlow();
    sim.CloseFlowsExcept(flow);
    const Node shard = sim.GetOwner(drains_home ? kHome : sim.GetSlice(flow).id);
    ASSERT_TRUE(sim.administrator().DrainShard(shard).ok());
    sim.RunFor(12s);
    EXPECT_FALSE(sim.IsDrained(shard));
    sim.AuditThroughHomes({&flow});
    sim.traffic().CloseFlow(flow, Side::kVm);
    EXPECT_TRUE(sim.RunUntil([&] { return sim.IsDrained(shard); }, 10s));
    EXPECT_TRUE(sim.RunUntil([&] { return sim.GetStatus(kHome).referral_count == 0; }, 10s));
  }
}

TEST(OverflowTest, ReferredFlowsSurviveTheResetOfTheirHome) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    OverflowScenario sim;
    auto flows = sim.ConnectFlows(sim.MakeSpec(1, protocol), 4 * kShare);
    sim.LoseSlice(kHome);
    std::erase_if(flows, [](const Flow* flow) { return flow->is_lost; });
    ASSERT_EQ(flows.size(), 3 * kShare);
    sim.AuditThroughHomes(flows);
  }
}

TEST(OverflowTest, ResetHomeConcludesNothingUntilTheTargetHasAnswered) {
  OverflowScenario sim;
  const Flow& flow = sim.ConnectReferredFlow();
  const Network::RuleId rule = sim.network().DropMessages({.filter = ContainsReferralMessage});
  sim.LoseSlice(kHome);
  sim.cluster().CrashNode(sim.GetOwner(kHome));
  sim.AuditThroughHomes({});
  EXPECT_FALSE(sim.ProbeFlow(flow, Side::kVm));
  sim.network().RemoveRule(rule);
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kVm));
}

TEST(OverflowTest, ResetSlicesAdmitFlowsWithoutTheirShardsOnceTheLastOneIsReset) {
  OverflowScenario sim(GetOptions(/*shard_count=*/5));
  for (const int index : {0, 1, 2}) sim.cluster().CrashNode(Node::Shard(index));
  ASSERT_TRUE(sim.administrator().ResetSlice(kHome, Node::Shard(3)).ok());
  sim.RunFor(1s);
  EXPECT_FALSE(sim.ConnectFlow(sim.MakeSpec()).is_established);
  EXPECT_FALSE(sim.cluster().IsHealthy());
  ASSERT_TRUE(sim.administrator().ResetSlice(SliceId{1}, Node::Shard(4)).ok());
  ASSERT_TRUE(sim.WaitUntilHealthy());
  sim.RunFor(200ms);
  for (const SliceId home : {kHome, SliceId{1}}) {
    sim.ConnectFlows(sim.MakeSpec(1, Protocol::kTcp, home), 5);
  }
}

// kHome has referred a tenant's share of flows to each other slice.
class ForcedRemovalTest : public testing::TestWithParam<Protocol> {
 protected:
  void RemoveHome() {
    sim_.traffic().LoseFlows(sim_.GetSlice(kHome).prefix);
    std::erase_if(flows_, [&](const Flow* flow) { return sim_.GetSlice(*flow).id == kHome; });
    sim_.store().ExecuteTransaction(*store::PlanRemoval(
        *sim_.store().state(), sim_.GetSlice(kHome).native_shard, /*discard_sessions=*/true));
    sim_.cluster().CrashNode(Node::Shard(0));
  }

  Network::RuleId DropReferralMessages() {
    return sim_.network().DropMessages(
        {.channel = Channel::kDatagram, .filter = ContainsReferralMessage});
  }

  // The checkers report a RST, and a second public endpoint.
  void ExpectFlowToWaitFor(Network::RuleId dropped_messages) {
    sim_.AuditThroughHomes({});
    // The new home finds its own sessions without a referral.
    const Flow& flow = **std::ranges::find_if(flows_, [&](const Flow* candidate) {
      return sim_.GetSlice(*candidate).id != sim_.GetHomeSlice(spec_);
    });
    EXPECT_FALSE(sim_.ProbeFlow(flow, Side::kVm));
    EXPECT_EQ(flow.gateway_reset_count, 0);
    sim_.network().RemoveRule(dropped_messages);
    EXPECT_TRUE(sim_.ProbeFlow(flow, Side::kVm));
    sim_.AuditThroughHomes(flows_);
  }

  OverflowScenario sim_;
  const FlowSpec spec_ = sim_.MakeSpec(1, GetParam());
  OverflowScenario::Flows flows_ = sim_.ConnectFlows(spec_, 4 * kShare);
};

INSTANTIATE_TEST_SUITE_P(Protocols, ForcedRemovalTest,
                         testing::Values(Protocol::kTcp, Protocol::kUdp));

TEST_P(ForcedRemovalTest, ReferredFlowsContinueAndTheirReferralsEndWithThem) {
  RemoveHome();
  ASSERT_EQ(flows_.size(), 3 * kShare);
  sim_.RunFor(2s);
  sim_.AuditThroughHomes(flows_);
  const SliceId new_home = sim_.GetHomeSlice(spec_);
  EXPECT_EQ(sim_.GetStatus(new_home).referral_count, 2 * kShare);

  if (GetParam() == Protocol::kTcp) {
    for (const Flow* flow : flows_) sim_.traffic().CloseFlow(*flow, Side::kVm);
  }
  EXPECT_TRUE(sim_.RunUntil([&] { return sim_.GetStatus(new_home).referral_count == 0; },
                            3 * kIdleTimeout));
}

TEST_P(ForcedRemovalTest, ReferredFlowContinuesBeforeItsTargetHasReportedIt) {
  const Network::RuleId dropped_messages = DropReferralMessages();
  RemoveHome();
  ExpectFlowToWaitFor(dropped_messages);
}

TEST_P(ForcedRemovalTest, ReferredFlowSurvivesTheRemovalOfAPreviousHolderAndATakeover) {
  ASSERT_TRUE(sim_.administrator().DrainShard(Node::Shard(0)).ok());
  sim_.RunFor(2s);
  const Network::RuleId dropped_messages = DropReferralMessages();
  RemoveHome();
  sim_.RunFor(1s);
  sim_.cluster().CrashNode(sim_.GetOwner(sim_.GetHomeSlice(spec_)));
  ExpectFlowToWaitFor(dropped_messages);
}

TEST_P(ForcedRemovalTest, OtherBucketsAdmitFlowsWhileTheTargetsAreSilent) {
  std::vector<FlowSpec> specs;
  for (const SliceId home : {SliceId{1}, SliceId{2}, SliceId{3}}) {
    specs.push_back(sim_.MakeSpec(2, GetParam(), home));
  }
  DropReferralMessages();
  RemoveHome();
  sim_.RunFor(1s);
  for (const FlowSpec& spec : specs) sim_.ConnectFlows(spec, 1);
}

TEST_P(ForcedRemovalTest, LaterOwnerOfTheNewHomeAsksNoTargetAgain) {
  const FlowSpec other_spec = sim_.MakeSpec(2, GetParam());
  RemoveHome();
  sim_.RunFor(2s);
  DropReferralMessages();
  sim_.cluster().CrashNode(sim_.GetOwner(sim_.GetHomeSlice(other_spec)));
  sim_.AuditThroughHomes(flows_);
  sim_.ConnectFlows(other_spec, 1);
}

TEST(OverflowTest, SliceThatDrainedBeforeAForcedRemovalAdoptsNoOrphan) {
  OverflowScenario sim;
  const FlowSpec spec = sim.MakeSpec();
  sim.ConnectFlows(spec, 1);
  ASSERT_TRUE(sim.administrator().DrainShard(Node::Shard(0)).ok());
  sim.RunFor(2s);
  const store::SliceRecord removed = sim.GetSlice(sim.GetHomeSlice(spec));
  OverflowScenario::Flows flows = sim.ConnectFlows(spec, 3 * kShare);
  sim.traffic().LoseFlows(removed.prefix);
  std::erase_if(flows, [&](const Flow* flow) { return sim.GetSlice(*flow).id == removed.id; });
  sim.store().ExecuteTransaction(
      *store::PlanRemoval(*sim.store().state(), removed.native_shard, /*discard_sessions=*/true));
  sim.RunFor(2s);
  sim.AuditThroughHomes(flows);
  EXPECT_EQ(sim.GetStatus(kHome).referral_count, 0);
  EXPECT_EQ(sim.GetStatus(sim.GetHomeSlice(spec)).referral_count, kShare);
}

TEST_P(ForcedRemovalTest, ReferredFlowSurvivesADrainOfItsNewHomeBeforeTheReports) {
  const Network::RuleId dropped_messages = DropReferralMessages();
  RemoveHome();
  sim_.RunFor(1s);
  const ShardId shard = sim_.GetSlice(sim_.GetHomeSlice(spec_)).native_shard;
  ASSERT_TRUE(sim_.administrator().DrainShard(Node::Shard(ToNumber(shard))).ok());
  sim_.RunFor(1s);
  sim_.network().RemoveRule(dropped_messages);
  sim_.RunFor(1s);
  sim_.AuditThroughHomes(flows_);
}

TEST(OverflowTest, ResetOfTheTargetEndsTheFlowAndItsReferral) {
  OverflowScenario sim;
  const Flow& flow = sim.ConnectReferredFlow();
  sim.LoseSlice(sim.GetSlice(flow).id);
  sim.traffic().SendPacket(flow, Side::kVm);
  sim.RunFor(100ms);
  EXPECT_EQ(flow.gateway_reset_count, 1);
  EXPECT_EQ(sim.GetStatus(kHome).referral_count, 0);
}

TEST(ClosureTest, ResetSliceStaysClosedThroughTakeoversForTheLongestIdleTimeout) {
  constexpr Duration kTenantTimeout = 2 * kIdleTimeout;
  OverflowScenario sim;
  sim.administrator().SetTenantSettings(TenantId{3}, {.udp_timeout = kTenantTimeout});
  sim.ConnectFlows(sim.MakeSpec(), kShare);
  const Time loss_time = sim.now();
  sim.LoseSlice(kHome);
  EXPECT_FALSE(sim.IsClosed(SliceId{1}));

  for (int round = 0; sim.now() < loss_time + kTenantTimeout; ++round) {
    for (const Flow* flow : sim.ConnectFlows(sim.MakeSpec(2), 2)) {
      EXPECT_NE(sim.GetSlice(*flow).id, kHome);
    }
    ASSERT_TRUE(sim.IsClosed(kHome));
    if (round % 4 == 0) sim.RestartShards({sim.GetOwner(kHome)});
    sim.RunFor(1s);
  }
  EXPECT_TRUE(sim.RunUntil([&] { return !sim.IsClosed(kHome); }, 2 * kQuarantine));
  EXPECT_EQ(sim.GetSlice(sim.ConnectFlow(sim.MakeSpec(2))).id, kHome);
}

TEST(ClosureTest, PortOfALostFlowIsWithheldWhileItsServerKeepsSending) {
  OverflowScenario sim;
  const auto lost_flows = sim.ConnectFlows(sim.MakeSpec(1, Protocol::kUdp), kPortCount / 2);
  sim.LoseSlice(kHome);
  std::set<Endpoint> lost_endpoints;
  for (int round = 0; round < 5; ++round) {
    for (const Flow* flow : lost_flows) {
      sim.traffic().SendPacket(*flow, Side::kServer);
      lost_endpoints.insert(*flow->public_endpoint);
    }
    sim.RunFor(kIdleTimeout * 3 / 4);
  }
  sim.RestartShards({sim.GetOwner(kHome)});
  ASSERT_FALSE(sim.IsClosed(kHome));
  for (const Flow* flow : sim.ConnectFlows(sim.MakeSpec(2), kShare)) {
    EXPECT_FALSE(lost_endpoints.contains(*flow->public_endpoint));
  }
  EXPECT_GT(sim.GetStatus(kHome).session_count, 0);

  sim.RunFor(2 * kIdleTimeout);
  for (const Flow* flow : sim.ConnectFlows(sim.MakeSpec(3), kShare)) {
    EXPECT_EQ(sim.GetSlice(*flow).id, kHome);
  }
}

TEST(ClosureTest, AddressWhosePortsAreAllWithheldDoesNotBlockTheOthers) {
  Options options = GetOptions();
  options.addresses_per_slice = 2;
  OverflowScenario sim(options);
  const FlowSpec spec = sim.MakeSpec(1, Protocol::kUdp);
  const auto lost_flows = sim.ConnectFlows(spec, kPortCount);
  sim.LoseSlice(kHome);
  for (int round = 0; round < 3; ++round) {
    for (const Flow* flow : lost_flows) sim.traffic().SendPacket(*flow, Side::kServer);
    sim.RunFor(kIdleTimeout / 2);
  }
  ASSERT_FALSE(sim.IsClosed(kHome));
  for (const Flow* flow : sim.ConnectFlows(spec, 20)) EXPECT_EQ(sim.GetSlice(*flow).id, kHome);
}

TEST(ClosureTest, OperatorReopensTheSliceUntilItsNextReset) {
  OverflowScenario sim;
  sim.ConnectFlows(sim.MakeSpec(), kShare);
  sim.LoseSlice(kHome);
  sim.store().ExecuteTransaction(
      *store::PlanSliceReopening(*sim.store().state(), kHome, sim.GetSlice(kHome).initial_epoch));
  sim.RunFor(kQuarantine);
  EXPECT_EQ(sim.GetSlice(sim.ConnectFlow(sim.MakeSpec(2))).id, kHome);
  sim.LoseSlice(kHome);
  EXPECT_TRUE(sim.IsClosed(kHome));
}

TEST(ClosureTest, LossOfEverySliceShortensNoClosure) {
  OverflowScenario sim;
  sim.ConnectFlows(sim.MakeSpec(), kShare);
  const Time loss_time = sim.now();
  sim.RestartShards({Node::Shard(0), Node::Shard(1), Node::Shard(2), Node::Shard(3)});
  const std::vector slices = {SliceId{0}, SliceId{1}, SliceId{2}, SliceId{3}};
  sim.RunFor(loss_time + kIdleTimeout - sim.now());
  for (const SliceId slice : slices) EXPECT_TRUE(sim.IsClosed(slice));
  sim.RunFor(2 * kQuarantine);
  for (const SliceId slice : slices) {
    EXPECT_EQ(sim.GetSlice(sim.ConnectFlow(sim.MakeSpec(1, Protocol::kTcp, slice))).id, slice);
  }
}

TEST(ClosureTest, DrainOfEveryOpenSliceShortensNoClosure) {
  OverflowScenario sim;
  sim.RestartShards({Node::Shard(0), Node::Shard(1), Node::Shard(2)});
  for (const uint16_t index : {2, 3}) {
    ASSERT_FALSE(sim.IsClosed(SliceId{index}));
    ASSERT_TRUE(sim.administrator().DrainShard(Node::Shard(index)).ok());
  }
  sim.RunFor(kQuarantine);
  EXPECT_TRUE(sim.IsClosed(SliceId{0}));
  EXPECT_TRUE(sim.IsClosed(SliceId{1}));
}

TEST(ClosureTest, NewSliceIsOpen) {
  OverflowScenario sim;
  const Node shard = sim.administrator().AddShards();
  ASSERT_TRUE(sim.RunUntil([&] { return !sim.administrator().IsAddingShards(); }, 3s));
  sim.RunFor(100ms);
  const SliceId slice{static_cast<uint16_t>(shard.index)};
  EXPECT_EQ(sim.GetSlice(sim.ConnectFlow(sim.MakeSpec(1, Protocol::kTcp, slice))).id, slice);
}

}  // namespace
}  // namespace shardnat::sim
