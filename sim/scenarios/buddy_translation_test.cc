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
  OwnershipScenario sim;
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
    // The host forgets which slices have the sessions.
    sim.cluster().CrashNode(Node::Host(0));
    sim.cluster().StartNode(Node::Host(0));
    sim.RunFor(1s);
    ExpectFlowsToPassWithoutStoreAnd(crashed_shard, sim);
  }
}

}  // namespace
}  // namespace shardnat::sim
