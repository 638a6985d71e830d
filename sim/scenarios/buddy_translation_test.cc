// What a buddy's worker translates while it cannot take over.

#include "packet/fragmenter.h"
#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

// Returns how many payload bytes and headers of a datagram in three fragments reach the other side.
size_t SendFragmentedDatagram(Scenario& sim, RawFlow& flow, Side sender) {
  const packet::PacketBuffer datagram = flow.BuildPacket(sender, {.payload = std::string(3000, 0)});
  packet::ForEachFragment(packet::ParsePacket(datagram), 1200, [&](Bytes fragment) {
    flow.SendPacket(sender, {fragment.begin(), fragment.end()});
  });
  size_t byte_count = 0;
  for (const RawPacket& raw : CollectRawPackets(sim)) byte_count += raw.bytes.size();
  return byte_count;
}

TEST(BuddyTranslationTest, PingsAndFragmentsPassUntilTheLeaseEnds) {
  OwnershipScenario sim(MakeShortLeaseOptions());
  const Flow& ping = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kIcmp));
  FlowSpec spec = sim.MakeFlowSpec(Protocol::kUdp);
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  sim.RunFor(1s);
  sim.CutLinks({kAllShards}, {kStore});
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(1s);
  sim.traffic().TakeRawPackets();

  EXPECT_TRUE(sim.AuditFlow(ping));
  for (const Side sender : {Side::kVm, Side::kServer}) {
    EXPECT_GT(SendFragmentedDatagram(sim, flow, sender), 3000);
  }
  EXPECT_FALSE(sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kIcmp)).is_established);

  sim.RunFor(sim.cluster().options().shard.replication.lease);
  for (const Side sender : {Side::kVm, Side::kServer}) {
    EXPECT_EQ(SendFragmentedDatagram(sim, flow, sender), 0);
  }
}

TEST(BuddyTranslationTest, OwnerThatRestartsWithoutItsBuddyAndTheStorePassesFragments) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec(Protocol::kUdp);
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  sim.RunFor(1s);
  sim.CutLinks({kAllShards}, {kStore});
  sim.cluster().CrashNode(kShardB);
  sim.RunFor(1s);
  sim.cluster().RestartProcess(kShardA);
  sim.RunFor(2s);
  sim.traffic().TakeRawPackets();
  for (const Side sender : {Side::kVm, Side::kServer}) {
    EXPECT_GT(SendFragmentedDatagram(sim, flow, sender), 3000);
  }
}

// The first datagram of an idle flow after a drain goes to its new home, while etcd is down.
bool IsLookupRelayed(std::optional<Node> crashed_shard) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec(Protocol::kUdp);
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  for (const Node shard : {kShardA, kShardB}) {
    EXPECT_TRUE(sim.administrator().DrainShard(shard).ok());
  }
  sim.RunFor(12s);
  sim.CutLinks({kAllShards}, {kStore});
  if (crashed_shard) sim.cluster().CrashNode(*crashed_shard);
  sim.RunFor(1s);
  sim.traffic().TakeRawPackets();
  return SendFragmentedDatagram(sim, flow, Side::kVm) > 3000;
}

TEST(BuddyTranslationTest, LookupPassesWhileTheNewHomeHasNoOwner) {
  EXPECT_TRUE(IsLookupRelayed(std::nullopt));
  EXPECT_TRUE(IsLookupRelayed(kShardC));
  EXPECT_TRUE(IsLookupRelayed(kShardD));
}

void ExpectFlowsToPassWithoutStoreAnd(Node crashed_shard, Scenario& sim) {
  sim.CutLinks({kAllShards}, {kStore});
  sim.cluster().CrashNode(crashed_shard);
  sim.RunFor(1s);
  for (const Flow& flow : sim.traffic().flows()) {
    EXPECT_TRUE(sim.AuditFlow(flow)) << ToString(crashed_shard) << ", " << ToString(flow);
  }
}

TEST(BuddyTranslationTest, SegmentReachesThePreviousHolderWhicheverShardHasCrashed) {
  for (const Node crashed_shard : {kShardA, kShardB, kShardC, kShardD}) {
    OwnershipScenario sim;
    sim.ConnectFlows(1);
    ASSERT_TRUE(sim.administrator().DrainShard(kShardA).ok());
    sim.RunFor(12s);
    ExpectFlowsToPassWithoutStoreAnd(crashed_shard, sim);
  }
}

TEST(BuddyTranslationTest, SegmentFollowsItsReferralWhicheverShardHasCrashed) {
  Options options;
  SetPortCount(options, 8);
  for (const Node crashed_shard : {kShardA, kShardB, kShardC, kShardD}) {
    OwnershipScenario sim(options);
    for (int index = 0; index < 20; ++index) sim.ConnectFlows(1);
    // The next host does not know which slices have the sessions.
    sim.cluster().MoveVm(sim.GetVm(1, 0), Node::Host(1));
    sim.RunFor(1s);
    ExpectFlowsToPassWithoutStoreAnd(crashed_shard, sim);
  }
}

// Holds the acks that B sends in the next `duration`, until the rule is removed.
Network::RuleId HoldAcks(Scenario& sim, Duration duration) {
  return sim.network().HoldMessages(SelectReplicationMessages(
      kShardB, kShardA, [&sim, end_time = sim.now() + duration](const auto& message) {
        return std::holds_alternative<replication::Ack>(message) && sim.now() < end_time;
      }));
}

// The commit comes too late for the first packet. The buddy learns of it before any later record,
// and translates the second packet, which the owner does not see.
TEST(BuddyTranslationTest, LateCommitEndsNoSessionThatTheBuddyHasUsed) {
  for (const Protocol protocol : {Protocol::kUdp, Protocol::kIcmp, Protocol::kTcp}) {
    SCOPED_TRACE(GetName(protocol));
    Options options;
    options.shard.slice.first_packet_timeout = 100ms;  // As for a packet that has waited before.
    options.shard.slice.renewal_commit_timeout = 50ms;
    OwnershipScenario sim(options);
    const auto first_acks = HoldAcks(sim, 80ms);
    const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec(protocol));
    sim.RunFor(80ms);
    // This flow's commit makes the owner repeat its lost commit notice.
    const auto second_acks = HoldAcks(sim, 55ms);
    sim.traffic().OpenFlow(sim.MakeFlowSpec());
    sim.RunFor(1ms);
    sim.CutLinks({kShardA}, {kAllRouters});
    sim.RunFor(54ms);
    const auto log_loss = sim.network().DropMessages(SelectReplicationMessages(
        kShardA, kShardB,
        [](const auto& message) { return std::holds_alternative<replication::Segment>(message); }));
    for (const auto acks : {first_acks, second_acks}) {
      sim.network().RemoveRule(acks);
      sim.RunFor(3ms);
    }
    sim.traffic().SendPacket(flow, Side::kVm);
    sim.RunFor(1ms);
    const std::optional<Endpoint> public_endpoint = flow.public_endpoint;
    EXPECT_TRUE(public_endpoint || protocol != Protocol::kUdp);
    sim.network().RemoveRule(log_loss);
    sim.RunFor(1s);
    EXPECT_TRUE(!public_endpoint || sim.ProbeFlow(flow, Side::kServer));
    EXPECT_TRUE(sim.ProbeFlow(flow, Side::kVm));
  }
}

// The owner ends a TCP session after such a commit, but then falls silent before that record
// arrives. The buddy, which cannot take over, gets the retransmitted SYN.
TEST(BuddyTranslationTest, BuddyOpensNoConnectionThatItsSilentOwnerHasAbandoned) {
  Options options;
  options.shard.slice.first_packet_timeout = 100ms;
  options.shard.slice.renewal_commit_timeout = 50ms;
  OwnershipScenario sim(options);
  sim.CutLinks({kAllShards}, {kStore});
  const auto first_acks = HoldAcks(sim, 80ms);
  const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec());
  sim.RunFor(80ms);
  const auto second_acks = HoldAcks(sim, 55ms);
  sim.traffic().OpenFlow(sim.MakeFlowSpec());
  sim.RunFor(55ms);
  const auto log_loss = sim.network().DropMessages(SelectReplicationMessages(
      kShardA, kShardB,
      [](const auto& message) { return std::holds_alternative<replication::Segment>(message); }));
  for (const auto acks : {first_acks, second_acks}) {
    sim.network().RemoveRule(acks);
    sim.RunFor(3ms);
  }
  const auto silence = sim.network().DropMessages(
      {.from = {kShardA}, .to = {kShardB, kAllRouters}, .both_ways = true});
  sim.RunFor(900ms);
  sim.traffic().SendPacket(flow, Side::kVm);
  sim.RunFor(50ms);
  const bool is_established = flow.is_established;
  for (const auto rule : {log_loss, silence}) sim.network().RemoveRule(rule);
  sim.RunFor(1s);
  ASSERT_EQ(sim.GetSlice(OwnershipScenario::kSlice).epoch, 1);
  EXPECT_TRUE(!is_established || sim.ProbeFlow(flow, Side::kServer));
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kVm));
}

}  // namespace
}  // namespace shardnat::sim
