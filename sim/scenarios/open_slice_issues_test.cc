// Known issues of a slice's replicas and packet path. Each test has a control and an expected
// failure, and so fails once its issue is fixed.

#include <gtest/gtest-spi.h>

#include "sim/scenarios/lease_scenario.h"
#include "sim/scenarios/raw_flow.h"
#include "store/address_queries.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr TenantId kTenant{1};
constexpr SliceId kSlice = OwnershipScenario::kSlice;

// Returns whether a reply of the first tenant's lost, idle flow reaches the second tenant.
bool IsReplyOfALostFlowMisdelivered(bool reopens_slice) {
  Options options;
  SetPortCount(options, 1);
  OwnershipScenario sim(options);
  FlowSpec spec = sim.MakeFlowSpec(Protocol::kUdp);
  spec.inside_port = 5000;
  RawFlow lost_flow(sim, spec, {});
  for (const Node shard : {kShardA, kShardB}) sim.cluster().CrashNode(shard);
  for (const Node shard : {kShardA, kShardB}) sim.cluster().StartNode(shard);
  EXPECT_TRUE(sim.WaitUntilHealthy(10s));
  if (reopens_slice) AbortOnError(sim.administrator().ReopenSlice(kSlice));
  sim.RunFor(70s);
  spec.vm = sim.GetVm(2);
  sim.ConnectFlow(spec);
  CollectRawPackets(sim);
  return std::ranges::any_of(lost_flow.ExchangePacket(Side::kServer, {}),
                             [&](const RawPacket& packet) { return packet.vm == spec.vm.id; });
}

TEST(OpenSliceIssuesTest, ReopenedSliceGivesNoReplyOfALostFlowToAnotherTenant) {
  ASSERT_FALSE(IsReplyOfALostFlowMisdelivered(/*reopens_slice=*/false));
  const bool is_misdelivered = IsReplyOfALostFlowMisdelivered(/*reopens_slice=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_misdelivered), "is_misdelivered");
}

// A and B are in one failure domain, and C and D in another.
bool DoesFailbackShareADomain(bool is_owner_in_the_native_domain) {
  OwnershipScenario sim({.shards_per_failure_domain = 2});
  const auto is_in_first_domain = [](Node shard) { return shard == kShardA || shard == kShardB; };
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(1s);
  if (is_owner_in_the_native_domain) {
    const Node owner = sim.GetOwner(kSlice);
    sim.cluster().CrashNode(owner);
    sim.RunFor(1s);
    sim.cluster().StartNode(owner);
  }
  EXPECT_EQ(is_in_first_domain(sim.GetOwner(kSlice)), is_owner_in_the_native_domain);
  sim.cluster().StartNode(kShardA);
  bool shares_domain = false;
  const auto has_failed_back = [&] {
    const Node owner = sim.GetOwner(kSlice);
    shares_domain |= is_in_first_domain(owner) == is_in_first_domain(sim.GetBuddy(kSlice));
    return owner == kShardA;
  };
  EXPECT_TRUE(sim.RunUntil(has_failed_back, 70s, 100us));
  return shares_domain;
}

TEST(OpenSliceIssuesTest, FailbackKeepsTheReplicasInTwoFailureDomains) {
  ASSERT_FALSE(DoesFailbackShareADomain(/*is_owner_in_the_native_domain=*/false));
  const bool shares_domain = DoesFailbackShareADomain(/*is_owner_in_the_native_domain=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(shares_domain), "shares_domain");
}

// A replaces the evacuated B by C, and both A and B crash `delay` after the store has applied that.
bool DoesFlowSurviveTheLossOfTheFormerPair(Duration delay) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  AbortOnError(sim.administrator().EvacuateShard(kShardB));
  EXPECT_TRUE(sim.RunUntil([&] { return sim.GetBuddy(kSlice) == kShardC; }, 1s, 10us));
  sim.RunFor(delay);
  for (const Node shard : {kShardA, kShardB}) sim.cluster().CrashNode(shard);
  sim.RunFor(10s);
  EXPECT_EQ(sim.cluster().ListSessions(kShardC, kSlice).size(), 1);
  return sim.AuditFlow(flow);
}

TEST(OpenSliceIssuesTest, NewBuddyTakesOverIfTheFormerPairDiesAtItsAppointment) {
  ASSERT_TRUE(DoesFlowSurviveTheLossOfTheFormerPair(/*delay=*/10ms));
  const bool is_served = DoesFlowSurviveTheLossOfTheFormerPair(/*delay=*/0ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served");
}

bool DoesFlowContinueWithoutABuddy(bool loses_host_table) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  sim.CutLinks({kAllShards}, {kStore});
  sim.cluster().CrashNode(kShardB);
  if (loses_host_table) {
    sim.cluster().CrashNode(Node::Host(0));
    sim.cluster().StartNode(Node::Host(0));
  }
  sim.RunFor(3s);
  return sim.ProbeFlow(flow, Side::kVm);
}

TEST(OpenSliceIssuesTest, FlowWhoseHostHasLostItsTableContinuesWithoutABuddy) {
  ASSERT_TRUE(DoesFlowContinueWithoutABuddy(/*loses_host_table=*/false));
  const bool is_served = DoesFlowContinueWithoutABuddy(/*loses_host_table=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served");
}

// Each flow sends a burst. Meanwhile the worker is preempted for 20 to 200 us at a time, in turn
// after it has read its input and after its iteration.
int CountOvertakenDatagrams(bool is_flow_new) {
  OwnershipScenario sim;
  for (int packets_per_pause = 2; packets_per_pause <= 20; ++packets_per_pause) {
    const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec(Protocol::kUdp));
    if (!is_flow_new) sim.RunFor(10ms);
    for (int count = 0; count < 200; ++count) {
      if (count % packets_per_pause == 0) {
        sim.cluster().ResumeNode(kShardA);
        sim.cluster().PauseNode(kShardA, count / packets_per_pause % 2 == 0
                                             ? PausePoint::kAfterClockRead
                                             : PausePoint::kBetweenIterations);
      }
      sim.RunFor(10us);
      sim.traffic().SendPacket(flow, Side::kVm);
    }
    sim.cluster().ResumeNode(kShardA);
    sim.RunFor(10ms);
  }
  const std::deque<SentPacket>& packets = sim.traffic().packets();
  int count = 0;
  for (size_t id = 1; id < packets.size(); ++id) {
    EXPECT_NE(packets[id].delivery_time, kNever);
    count += packets[id].delivery_time < packets[id - 1].delivery_time;
  }
  return count;
}

TEST(OpenSliceIssuesTest, FirstDatagramsOfANewFlowKeepTheirOrder) {
  ASSERT_EQ(CountOvertakenDatagrams(/*is_flow_new=*/false), 0);
  const int overtaken_count = CountOvertakenDatagrams(/*is_flow_new=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(overtaken_count, 0), "overtaken_count");
}

// The tenant releases its address, and gets one of a group on other shards.
bool DoesSecondAddressServeFlows(bool loses_first_group) {
  Scenario sim({.shard_count = 6});
  const auto add_address = [&](uint8_t last_octet) {
    const Ipv4Address address = Ipv4Address::FromOctets(198, 19, 0, last_octet);
    AbortOnError(sim.administrator().AddAddresses({address}, store::SliceKind::kDedicatedGroup, 6));
    sim.RunFor(2s);
    return FindSliceOfAddress(*sim.store().state(), address)->id;
  };
  const SliceId first_group = add_address(0);
  const Ipv4Address first_address = sim.administrator().AllocateAddress(kTenant).value();
  const SliceId second_group = add_address(1);
  if (loses_first_group) {
    for (const Node shard : {sim.GetOwner(first_group), sim.GetBuddy(first_group)}) {
      sim.cluster().CrashNode(shard);
    }
  }
  const Ipv4Address second_address = sim.administrator().AllocateAddress(kTenant).value();
  AbortOnError(sim.administrator().ReleaseAddress(first_address));
  sim.RunFor(5s);
  EXPECT_TRUE(sim.cluster().IsProtected(second_group));
  // The other tenant shows that the flow's home works.
  const SliceId home = SliceId{3};
  EXPECT_TRUE(sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(2)}, home)).is_established);
  const Flow& flow = sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm()}, home));
  return flow.is_established && flow.public_endpoint->address == second_address;
}

TEST(OpenSliceIssuesTest, NewAddressServesATenantWhoseGroupHasLostBothReplicas) {
  ASSERT_TRUE(DoesSecondAddressServeFlows(/*loses_first_group=*/false));
  const bool is_served = DoesSecondAddressServeFlows(/*loses_first_group=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served");
}

// Only the deposed A has served the flow. After the partition, the store and the owner B fail.
bool DoesBuddyAloneServeAFlow(bool is_session_dormant) {
  Options options = MakeLongLeaseOptions();
  options.shard.slice.nat.timeouts.udp = 4s;
  options.shard.replication.hold_down = options.shard.replication.max_hold_down = 1h;
  LeaseScenario sim(options);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  const Network::RuleId cut = sim.DeposeUnawareOwner();
  sim.ExpectOutboundTraffic(flow, kShortExpiryTime);
  EXPECT_TRUE(sim.MakeSessionDormant());
  sim.network().RemoveRule(cut);
  sim.RunFor(1s);
  if (!is_session_dormant) sim.ExpectOutboundTraffic(flow, 200ms);
  EXPECT_EQ(sim.cluster().ListSessions(kShardB, kSlice).at(0).state == "dormant",
            is_session_dormant);
  sim.CutLinks({kAllShards}, {kStore});
  sim.cluster().CrashNode(kShardB);
  sim.RunFor(1s);
  return sim.ProbeFlow(flow, Side::kVm);
}

TEST(OpenSliceIssuesTest, BuddyAloneServesTheLiveFlowOfADormantSession) {
  ASSERT_TRUE(DoesBuddyAloneServeAFlow(/*is_session_dormant=*/false));
  const bool is_served = DoesBuddyAloneServeAFlow(/*is_session_dormant=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served");
}

}  // namespace
}  // namespace shardnat::sim
