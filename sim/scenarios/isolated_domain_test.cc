// Several shards lose the data network, and still reach the store.

#include <gtest/gtest-spi.h>

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr int kSlicesPerShard = 4;

class DomainScenario : public OwnershipScenario {
 public:
  // Each domain has two shards. The first has A and B.
  DomainScenario(int shard_count, uint64_t seed)
      : OwnershipScenario({.seed = seed,
                           .shard_count = shard_count,
                           .slices_per_shard = kSlicesPerShard,
                           .shards_per_failure_domain = 2,
                           .bucket_count = 1021}),
        slice_count_(shard_count * kSlicesPerShard) {
    for (int index = 2; index < shard_count; ++index) other_shards_.push_back(Node::Shard(index));
    RunFor(1s);
    EXPECT_EQ(CountAdmittedFlows(), slice_count_);
  }

  // Opens one flow on each slice.
  int CountAdmittedFlows() {
    int count = 0;
    for (int index = 0; index < slice_count_; ++index) {
      count += ConnectFlow(PlaceOnSlice({GetVm()}, static_cast<SliceId>(index))).is_established;
    }
    return count;
  }

  // Without `cuts_routers`, only the uplink's probes tell the domain of its isolation, as on a BGP
  // fabric.
  void IsolateFirstDomain(bool cuts_routers) {
    CutLinks({kShardA, kShardB}, other_shards_);
    CutLinks({kShardA, kShardB}, {kAllHosts, kUpstream});
    if (cuts_routers) CutLinks({kShardA, kShardB}, {kAllRouters});
  }

  const std::vector<Node>& other_shards() const { return other_shards_; }

  int CountSlicesOfFirstDomain() const {
    int count = 0;
    for (int index = 0; index < slice_count_; ++index) {
      const Node owner = GetOwner(static_cast<SliceId>(index));
      count += owner == kShardA || owner == kShardB;
    }
    return count;
  }

 private:
  const int slice_count_;
  std::vector<Node> other_shards_;
};

class IsolatedDomainTest : public ::testing::TestWithParam<std::tuple<int, bool>> {};

TEST_P(IsolatedDomainTest, EverySliceLeavesTheDomainAndSurvivesItsLoss) {
  const auto [shard_count, cuts_routers] = GetParam();
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    DomainScenario sim(shard_count, seed);
    sim.IsolateFirstDomain(cuts_routers);
    sim.RunFor(2500ms);
    EXPECT_EQ(sim.CountSlicesOfFirstDomain(), 0);
    sim.RunFor(5s);
    ASSERT_EQ(sim.CountSlicesOfFirstDomain(), 0);
    for (const Node shard : {kShardA, kShardB}) sim.cluster().CrashNode(shard);
    sim.AuditAllFlows();
  }
}

// The domain's buddies then take slices from healthy owners, which must get them back.
TEST_P(IsolatedDomainTest, EverySliceLeavesTheDomainAlthoughTheStoreIsSlowForTheOthers) {
  const auto [shard_count, cuts_routers] = GetParam();
  for (const Duration duration : {400ms, 3000ms}) {
    SCOPED_TRACE(FormatDuration(duration));
    DomainScenario sim(shard_count, /*seed=*/1);
    const Network::RuleId stall =
        sim.network().HoldMessages({.from = sim.other_shards(), .to = {kStore}});
    sim.IsolateFirstDomain(cuts_routers);
    sim.RunFor(duration);
    sim.network().RemoveRule(stall);
    sim.RunFor(10s);
    EXPECT_EQ(sim.CountSlicesOfFirstDomain(), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(ShardsAndCuts, IsolatedDomainTest,
                         ::testing::Combine(::testing::Values(4, 6), ::testing::Bool()));

// A known issue: with its routers and its gateway, the domain takes the others for dead.
TEST(PartlyIsolatedDomainTest, SlicesLeaveADomainThatIsCutFromHostsAndShards) {
  DomainScenario sim(/*shard_count=*/6, /*seed=*/1);
  sim.CutLinks({kShardA, kShardB}, sim.other_shards());
  sim.CutLinks({kShardA, kShardB}, {kAllHosts});
  for (const Time end = sim.now() + 10s; sim.now() < end; sim.RunFor(100ms)) {
    for (const Flow& flow : sim.traffic().flows()) sim.traffic().SendPacket(flow, Side::kServer);
  }
  const int slice_count = sim.CountSlicesOfFirstDomain();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(slice_count, 0), "slice_count");
}

// The survivors hear no other domain either.
TEST(LostDomainTest, OnlyOtherDomainRefusesNoFlow) {
  DomainScenario sim(/*shard_count=*/4, /*seed=*/1);
  for (const Node shard : {kShardA, kShardB}) sim.cluster().CrashNode(shard);
  sim.RunFor(100ms);
  EXPECT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec(), 700ms).is_established);
  EXPECT_EQ(sim.CountAdmittedFlows(), 4 * kSlicesPerShard);
}

TEST(LostDomainTest, OnlyOtherDomainAdmitsFlowsAlthoughItsGatewayIgnoresPings) {
  DomainScenario sim(/*shard_count=*/4, /*seed=*/1);
  const Network::RuleId ping_loss =
      sim.network().DropMessages({.from = {kUpstream}, .to = {kAllShards}});
  sim.RunFor(1s);
  for (const Node shard : {kShardA, kShardB}) sim.cluster().CrashNode(shard);
  sim.RunFor(9s);
  EXPECT_EQ(sim.CountSlicesOfFirstDomain(), 0);
  EXPECT_TRUE(sim.cluster().IsProtected(OwnershipScenario::kSlice));
  sim.network().RemoveRule(ping_loss);
  sim.AuditAllFlows();
}

// Each replica reaches one other shard, and no router. That shard lets it take the slice over.
TEST(IsolatedReplicasTest, TakeoversLetALongSnapshotEnd) {
  for (const Duration chunk_interval : {0ms, 5ms, 40ms}) {
    SCOPED_TRACE(FormatDuration(chunk_interval));
    Options options;
    UseSlowSnapshots(options, chunk_interval);
    OwnershipScenario sim(options);
    sim.ConnectFlows(150);
    sim.CutLinks({kShardA, kShardB}, {kAllRouters});
    sim.RunFor(100ms);
    sim.CutLinks({kShardA}, {kShardB, kShardC});
    sim.CutLinks({kShardB}, {kShardD});
    sim.RunFor(2s + 150 * chunk_interval);
    const Node owner = sim.GetOwner(OwnershipScenario::kSlice);
    EXPECT_TRUE(owner == kShardC || owner == kShardD);
    sim.AuditAllFlows();
  }
}

}  // namespace
}  // namespace shardnat::sim
