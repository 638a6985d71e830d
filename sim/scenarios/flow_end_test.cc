// What follows the end of a flow: its tuple's next connect, and its own later segments.

#include "policy/rule_changes.h"
#include "sim/scenarios/lease_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

using packet::tcp::kRst;
using packet::tcp::kSyn;

class UnansweredConnectTest : public testing::Test {
 protected:
  static Options MakeOptions() {
    Options options;
    options.addresses_per_slice = 2;
    return options;
  }

  // Returns the source that the server sees.
  std::optional<Endpoint> SendSyn(uint32_t sequence) {
    sim_.cluster().SendFromVm(spec_.vm.id, packet::BuildPacket({.source = {spec_.vm.address, 5000},
                                                                .destination = spec_.remote,
                                                                .tcp_flags = kSyn,
                                                                .sequence = sequence}));
    for (const RawPacket& received : CollectRawPackets(sim_)) {
      if (!received.vm) return packet::ParsePacket(received.bytes).flow_source;
    }
    return std::nullopt;
  }

  OwnershipScenario sim_{MakeOptions()};
  const FlowSpec spec_ = sim_.MakeFlowSpec();
  const Endpoint first_source_ = SendSyn(1000).value();
};

TEST_F(UnansweredConnectTest, NextConnectIsSubjectToThePolicy) {
  sim_.store().ExecuteTransaction(
      policy::PlanRuleAddition(sim_.store().state()->rules,
                               {.protocol = spec_.protocol, .port = spec_.remote.port},
                               /*is_denied=*/true)
          .value());
  sim_.RunFor(1s);
  EXPECT_EQ(SendSyn(1000), first_source_);
  EXPECT_EQ(SendSyn(2000), std::nullopt);
  EXPECT_EQ(SendSyn(2000), std::nullopt);
  EXPECT_EQ(SendSyn(3000), std::nullopt);
}

TEST_F(UnansweredConnectTest, NextConnectLeavesADrainedAddress) {
  AbortOnError(sim_.administrator().DrainAddress(first_source_.address, /*is_drained=*/true));
  sim_.RunFor(1s);
  const Endpoint source = SendSyn(2000).value();
  EXPECT_NE(source.address, first_source_.address);
  EXPECT_EQ(SendSyn(2000), source);
}

// Both sockets survive a middlebox's RST, and answer no probe.
TEST(IgnoredResetTest, SilentConnectionKeepsItsSession) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  sim.traffic().IgnoreProbes();
  ASSERT_TRUE(flow.IsTranslated(Side::kServer, {.tcp_flags = kRst, .sequence = 1}));
  sim.RunFor(5min);
  sim.traffic().TakeRawPackets();  // The host's probes of the server.
  EXPECT_TRUE(flow.IsTranslated(Side::kServer, {.sequence = 1, .ack = 1}));
}

// The machine of the connection's owner is lost, so its session keeps its port for the lease.
class HeldSessionTest : public testing::Test {
 protected:
  static Options MakeOptions() {
    Options options = MakeLongLeaseOptions();
    options.shard.replication.lease = 20min;
    options.shard.slice.nat.timeouts.tcp_established = 4s;
    return options;
  }
  static FlowSpec SetInsidePort(FlowSpec spec) {
    spec.inside_port = 5000;
    return spec;
  }

  bool IsSegmentReset() {
    const std::vector<RawPacket> received = flow_.ExchangePacket(Side::kVm, kSegment);
    return received.size() == 1 && received[0].vm &&
           packet::ParsePacket(received[0].bytes).HasTcpFlag(kRst);
  }
  std::string GetState() {
    return std::string(sim_.cluster().ListSessions(kShardB, sim_.kSlice).at(0).state);
  }

  const packet::PacketSpec kSegment{.sequence = 1, .ack = 1};
  LeaseScenario sim_{MakeOptions()};
  RawFlow flow_{sim_, SetInsidePort(sim_.MakeFlowSpec())};
};

TEST_F(HeldSessionTest, DeletedConnectionGetsAReset) {
  sim_.cluster().CrashNode(kShardA);
  ASSERT_TRUE(sim_.WaitUntilReplaced(kShardA));
  sim_.cluster().GetWorker(kShardB).QueueInput([&](Time now) {
    auto& worker = sim_.cluster().GetCore<shard::ShardWorker>(kShardB);
    worker.GetSlices().at(sim_.kSlice)->slice().DeleteSessions(now, {TenantId{1}}, 0);
  });
  CollectRawPackets(sim_);
  ASSERT_EQ(GetState(), "ended");
  EXPECT_TRUE(IsSegmentReset());
}

TEST_F(HeldSessionTest, ExpiredConnectionGetsAReset) {
  sim_.cluster().CrashNode(kShardA);
  sim_.RunFor(15s);
  CollectRawPackets(sim_);
  ASSERT_EQ(GetState(), "dormant");
  EXPECT_TRUE(IsSegmentReset());
}

TEST_F(HeldSessionTest, ExpiredConnectionGetsAResetAfterItsEntryIsErased) {
  sim_.cluster().CrashNode(kShardA);
  sim_.RunFor(70s);
  CollectRawPackets(sim_);
  ASSERT_EQ(sim_.cluster().GetHostTables(Node::Host(0)).host().flows.entry_count, 0);
  ASSERT_EQ(GetState(), "dormant");
  EXPECT_TRUE(IsSegmentReset());
}

TEST_F(HeldSessionTest, ConnectionThatADeposedOwnerHasServedSurvivesTheLossOfItsEntry) {
  const Network::RuleId cut = sim_.DeposeUnawareOwner();
  for (int count = 0; count < 15; ++count, sim_.RunFor(1s)) {
    CollectRawPackets(sim_);
    ASSERT_TRUE(flow_.IsTranslated(Side::kVm, kSegment));
  }
  ASSERT_TRUE(sim_.MakeSessionDormant());
  sim_.cluster().CrashNode(Node::Host(0));
  sim_.network().RemoveRule(cut);
  sim_.cluster().CrashNode(kShardA);
  sim_.cluster().StartNode(Node::Host(0));
  sim_.RunFor(1s);
  CollectRawPackets(sim_);
  EXPECT_TRUE(flow_.IsTranslated(Side::kVm, kSegment));
  EXPECT_TRUE(flow_.IsTranslated(Side::kServer, kSegment));
}

}  // namespace
}  // namespace shardnat::sim
