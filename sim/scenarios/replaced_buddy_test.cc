// Packets around the replacement of a buddy.

#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

using packet::tcp::kAck;
using packet::tcp::kRst;
using packet::tcp::kSyn;

constexpr SliceId kSlice = OwnershipScenario::kSlice;

void ExpectSynHasEndpointOfReplacedBuddy(OwnershipScenario& sim, const RawFlow& flow) {
  ASSERT_NE(sim.GetBuddy(kSlice), kShardB);
  ASSERT_TRUE(sim.cluster().GetReplicaStatus(kShardB, kSlice)->may_translate);
  ASSERT_EQ(sim.cluster().ListSessions(kShardB, kSlice).at(0).state, "active");

  const std::vector<RawPacket> received = CollectRawPackets(sim);
  const auto syn = std::ranges::find_if(received, [](const RawPacket& raw) { return !raw.vm; });
  ASSERT_NE(syn, received.end());
  EXPECT_EQ(packet::ParsePacket(syn->bytes).flow_source, flow.GetPublicEndpoint())
      << "P0: two replicas may translate one connection to different endpoints";
}

TEST(ReplacedBuddyTest, ReusedTupleKeepsTheEndpointThatASilentBuddyMayTranslate) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  sim.RunFor(12s);

  sim.CutLinks({kShardB}, {kAllShards, kStore});
  flow.ExchangePacket(Side::kServer, {.tcp_flags = kRst | kAck, .sequence = 1, .ack = 1});
  flow.SendPacket(Side::kVm,
                  flow.BuildPacket(Side::kVm, {.tcp_flags = kSyn, .sequence = 50'000'000}));
  sim.RunFor(800ms);
  ExpectSynHasEndpointOfReplacedBuddy(sim, flow);
}

TEST(ReplacedBuddyTest, TellsTheOwnerOfAReplacementThatTheStoreThenLoses) {
  Options options;
  UseShortTimers(options);
  OwnershipScenario sim(options);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  const auto backup = sim.store().TakeBackup();
  const auto is_replaced = [&] { return sim.GetBuddy(kSlice) != kShardB; };
  sim.network().DropMessages({.from = {kStore},
                              .to = {kShardA, kShardC, kShardD},
                              .filter = [&](const Message&) { return is_replaced(); }});
  sim.CutLinks({kShardB}, {kAllShards});
  ASSERT_TRUE(sim.RunUntil(is_replaced, 1s));
  const uint64_t generation = sim.GetSlice(kSlice).generation;
  sim.cluster().CrashNode(sim.GetBuddy(kSlice));
  sim.RunFor(400ms);
  ASSERT_FALSE(sim.cluster().GetReplicaStatus(kShardB, kSlice));

  sim.network().RemoveAllRules();
  sim.IsolateFromStore({kAllShards});
  sim.RunFor(600ms);
  EXPECT_EQ(sim.cluster().GetReplicaStatus(kShardA, kSlice)->record.generation, generation);
  sim.store().RestoreBackup(backup);
  sim.network().RemoveAllRules();
  sim.CutLinks({kShardB}, {kStore});
  sim.RunFor(300ms);
  EXPECT_TRUE(sim.AuditFlow(flow));
}

// The owner never learns that its proposal has applied.
TEST(ReplacedBuddyTest, ReusedTupleKeepsItsEndpointIfTheOwnerCrashesAtTheReplacement) {
  for (const bool is_reused_before_proposal : {true, false}) {
    SCOPED_TRACE(is_reused_before_proposal);
    OwnershipScenario sim;
    FlowSpec spec = sim.MakeFlowSpec();
    spec.inside_port = 40'000;
    RawFlow flow(sim, spec);
    sim.RunFor(12s);

    const Network::RuleId proposal = sim.HoldStoreWrites(kShardA);
    sim.CutLinks({kShardB}, {kAllShards, kStore});
    ASSERT_TRUE(is_reused_before_proposal || sim.WaitForMatch(proposal));
    const packet::PacketSpec syn_spec{.tcp_flags = kSyn, .sequence = 50'000'000};
    flow.ExchangePacket(Side::kServer, {.tcp_flags = kRst | kAck, .sequence = 1, .ack = 1});
    flow.SendPacket(Side::kVm, flow.BuildPacket(Side::kVm, syn_spec));
    sim.RunFor(5ms);
    ASSERT_TRUE(sim.WaitForMatch(proposal));
    sim.network().RemoveRule(proposal);
    sim.network().DropMessages({.to = {kShardA}});
    ASSERT_TRUE(sim.RunUntil([&] { return sim.GetBuddy(kSlice) != kShardB; }, 10ms));
    sim.cluster().CrashNode(kShardA);
    sim.RunFor(1s);
    flow.SendPacket(Side::kVm, flow.BuildPacket(Side::kVm, syn_spec));
    sim.RunFor(800ms);
    ExpectSynHasEndpointOfReplacedBuddy(sim, flow);
  }
}

}  // namespace
}  // namespace shardnat::sim
