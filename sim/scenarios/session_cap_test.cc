// The cluster-wide session cap is neither exceeded nor left unused, whatever happens to the shards.

#include <algorithm>

#include "quota/ledger_ring.h"
#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

constexpr TenantId kTenant{1};

enum class Change : uint8_t {
  kCrash,
  kPause,
  kCutFromShards,
  kCutFromRouters,
  kDrain,
  kEvacuation,
  kAddition
};

Node GetLedgerShard(Scenario& sim) {
  std::vector<SliceId> slices;
  for (const auto& [id, record] : sim.store().state()->slices) slices.push_back(id);
  return sim.GetOwner(quota::LedgerRing(slices).FindLedgerSlice(kTenant));
}

void SetCap(Scenario& sim, uint64_t cap) {
  sim.administrator().SetTenantSettings(kTenant, {.session_cap = cap});
  sim.RunFor(100ms);
  sim.safety_checker().ExpectSessionCap(kTenant, cap);
}

// Opens `count` flows to as many servers, evenly over `duration`.
void OpenFlows(Scenario& sim, int count, Duration duration) {
  for (int index = 0; index < count; ++index) {
    sim.traffic().OpenFlow({.vm = sim.GetVm(1, index % 2),
                            .remote = {GetServerAddress(sim.traffic().flows().size()), 443}});
    sim.RunFor(duration / count);
  }
}

int CountLiveFlows(Scenario& sim) {
  sim.RunFor(1s);
  return std::count_if(sim.traffic().flows().begin(), sim.traffic().flows().end(),
                       [&](const Flow& flow) { return flow.IsLive(sim.now()); });
}

void StartChange(Scenario& sim, Change change, Node shard) {
  if (change == Change::kCrash) {
    sim.cluster().CrashNode(shard);
  } else if (change == Change::kPause) {
    sim.cluster().PauseNode(shard);
  } else if (change == Change::kDrain) {
    EXPECT_TRUE(sim.administrator().DrainShard(shard).ok());
  } else if (change == Change::kEvacuation) {
    EXPECT_TRUE(sim.administrator().EvacuateShard(shard).ok());
  } else if (change == Change::kAddition) {
    sim.administrator().AddShards();
  } else {
    sim.CutLinks({shard}, {change == Change::kCutFromShards ? kAllShards : kAllRouters});
  }
}

// The cap, the change, and whether it affects the shard with the tenant's ledger.
class SessionCapChangeTest : public testing::TestWithParam<std::tuple<int, Change, bool>> {};

INSTANTIATE_TEST_SUITE_P(CapsAndChanges, SessionCapChangeTest,
                         testing::Combine(testing::Values(10, 100, 1'000'000),
                                          testing::Values(Change::kCrash, Change::kPause,
                                                          Change::kCutFromShards,
                                                          Change::kCutFromRouters, Change::kDrain,
                                                          Change::kEvacuation, Change::kAddition),
                                          testing::Bool()));

TEST_P(SessionCapChangeTest, ExactlyTheCapIsAdmitted) {
  const auto [cap, change, affects_ledger] = GetParam();
  const int batch_size = std::min(cap, 200);
  Scenario sim({.slices_per_shard = 2});
  sim.RunFor(1s);  // No takeover happens during the announcement grace after the start.
  SetCap(sim, cap);
  const Node shard = Node::Shard((GetLedgerShard(sim).index + (affects_ledger ? 0 : 1)) % 4);
  OpenFlows(sim, batch_size / 2, 10ms);

  StartChange(sim, change, shard);
  OpenFlows(sim, 2 * batch_size, 300ms);
  sim.traffic().RetransmitLostSyns();
  const int count_during_change = CountLiveFlows(sim);
  // Standing grants serve a tenant far below its cap wherever a slice has a buddy.
  if (change >= Change::kDrain || (cap > batch_size && change != Change::kCutFromShards)) {
    EXPECT_EQ(count_during_change, std::min<int>(cap, sim.traffic().flows().size()));
  }

  sim.network().RemoveAllRules();
  sim.cluster().ResumeNode(shard);
  ASSERT_TRUE(sim.WaitUntilHealthy());
  OpenFlows(sim, batch_size, 100ms);
  EXPECT_EQ(CountLiveFlows(sim), std::min(cap, count_during_change + batch_size));
  for (const Flow& flow : sim.traffic().flows()) {
    EXPECT_TRUE(!flow.is_established || sim.AuditFlow(flow)) << ToString(flow);
  }
}

TEST(SessionCapTest, CapBelowTheUsageEvictsNothingAndAdmitsOnlyBelowIt) {
  Scenario sim;
  OpenFlows(sim, 20, 100ms);
  SetCap(sim, 10);
  for (int index = 0; index < 12; ++index) {
    EXPECT_TRUE(sim.AuditFlow(sim.traffic().flows()[index]));
    sim.traffic().CloseFlow(sim.traffic().flows()[index], Side::kVm);
    EXPECT_EQ(sim.ConnectFlow({sim.GetVm()}).refusal_count, 1);
  }
  sim.RunFor(11s);
  OpenFlows(sim, 5, 10ms);
  EXPECT_EQ(CountLiveFlows(sim), 10);
}

TEST(SessionCapTest, QuotaOfLostSessionsReturnsAfterAReset) {
  Options options{.shard_count = 5};
  UseShortTimers(options);
  options.shard.slice.nat.timeouts.tcp_established = 1h;
  Scenario sim(options);
  SetCap(sim, 50);
  OpenFlows(sim, 50, 100ms);
  ASSERT_EQ(CountLiveFlows(sim), 50);

  const auto slice = static_cast<SliceId>(GetLedgerShard(sim).index);
  const std::array replicas = {sim.GetOwner(slice), sim.GetBuddy(slice)};
  for (const Node shard : replicas) sim.cluster().CrashNode(shard);
  for (const Node shard : replicas) sim.cluster().StartNode(shard);
  sim.RunFor(5s);
  EXPECT_LT(CountLiveFlows(sim), 50);
  OpenFlows(sim, 50, 100ms);
  EXPECT_EQ(CountLiveFlows(sim), 50);
}

TEST(SessionCapTest, LedgerMovesWhenItsShardIsRemoved) {
  Scenario sim;
  SetCap(sim, 50);
  const Node shard = GetLedgerShard(sim);
  ASSERT_TRUE(sim.administrator().DrainShard(shard).ok());
  sim.RunFor(5s);
  OpenFlows(sim, 30, 100ms);
  ASSERT_TRUE(sim.administrator().RemoveShard(shard).ok());
  OpenFlows(sim, 30, 10ms);
  EXPECT_EQ(CountLiveFlows(sim), 50);
}

TEST(SessionCapDuringOutageTest, AnsweredDnsQueriesDoNotFillTheCapWhileTheirHostHasAnOutage) {
  constexpr Duration kQueryInterval = 500ms;  // About 21 sessions exist at a time.
  Options options{.host_count = 3};
  options.shard.slice.nat.timeouts.udp = 15s;
  Scenario sim(options);
  const Vm vm = sim.GetVm();
  sim.administrator().SetTenantSettings(vm.tenant, {.session_cap = 40});
  const Flow& idle_flow = sim.ConnectFlow({vm, packet::Protocol::kUdp});
  // Only probes are lost, so that every query arrives.
  const auto is_probe = [](const Message& message) {
    return GetTunneledPacket(message.datagram).empty();
  };
  sim.network().ImpairMessages({.from = {Node::Host(0)}, .to = {kAllRouters}, .filter = is_probe},
                               {.loss_probability = 0.5});
  for (int index = 0; index < 50; ++index) {
    sim.RunFor(kQueryInterval);
    const Flow& query = sim.ConnectFlow({vm, packet::Protocol::kUdp, {GetServerAddress(0), 53}});
    ASSERT_EQ(query.refusal_count, 0) << "query " << index;
    ASSERT_TRUE(sim.ProbeFlow(query, Side::kServer));
  }
  const SliceId slice = sim.GetSlice(idle_flow).id;
  const auto delayed_sessions = sim.cluster().ListSessions(
      sim.GetOwner(slice), slice, {.public_endpoint = idle_flow.public_endpoint});
  EXPECT_EQ(delayed_sessions.size(), 1);
}

}  // namespace
}  // namespace shardnat::sim
