// The refusal counters equal the number of first packets that reach no server (P4), although a
// replay presents some packets twice.

#include "sim/delivery_checker.h"
#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

enum class Cause : uint8_t { kSessionCap, kRateLimit, kNoBuddy };
enum class Failure : uint8_t {
  kCrash,
  kPause,
  kCutFromOneRouter,
  kCutFromRouters,
  kUnheardByRouters,
  kIsolationWithOneRouter
};

constexpr Duration kFlowInterval = 1ms;

// Each flow sends one packet.
void OpenFlows(OwnershipScenario& sim, Duration duration) {
  for (const Time end = sim.now() + duration; sim.now() < end; sim.RunFor(kFlowInterval)) {
    const size_t index = sim.traffic().flows().size();
    FlowSpec spec =
        sim.MakeFlowSpec(index % 3 == 0 ? packet::Protocol::kUdp : packet::Protocol::kTcp,
                         index % sim.cluster().options().host_count);
    spec.is_server_silent = true;
    sim.traffic().OpenFlow(spec);
  }
}

void StartRefusing(OwnershipScenario& sim, Cause cause) {
  if (cause == Cause::kSessionCap) {
    sim.administrator().SetTenantSettings(TenantId{1}, {.session_cap = 10});
  } else if (cause == Cause::kRateLimit) {
    sim.administrator().SetTenantSettings(TenantId{1}, {.new_flow_rate = 50});
  } else {
    sim.CutLinks({kShardA}, {kAllShards});
  }
}

void FailOwner(OwnershipScenario& sim, Failure failure) {
  if (failure == Failure::kCrash) {
    sim.cluster().CrashNode(kShardA);
  } else if (failure == Failure::kPause) {
    sim.cluster().PauseNode(kShardA);
  } else if (failure == Failure::kUnheardByRouters) {
    sim.network().DropMessages({.from = {kShardA}, .to = {kAllRouters}});
  } else if (failure == Failure::kIsolationWithOneRouter) {
    sim.CutLinks({kShardA, Node::Router(0)},
                 {kShardB, kShardC, kShardD, Node::Router(1), Node::Router(2), kStore});
  } else {
    sim.CutLinks({kShardA}, {failure == Failure::kCutFromRouters ? kAllRouters : Node::Router(0)});
  }
}

// The last parameter is the failure's duration in milliseconds.
class RefusalCountTest : public testing::TestWithParam<std::tuple<Cause, Failure, int>> {};

INSTANTIATE_TEST_SUITE_P(
    CausesAndFailures, RefusalCountTest,
    testing::Combine(testing::Values(Cause::kSessionCap, Cause::kRateLimit, Cause::kNoBuddy),
                     testing::Values(Failure::kCrash, Failure::kPause, Failure::kCutFromOneRouter,
                                     Failure::kCutFromRouters, Failure::kUnheardByRouters,
                                     Failure::kIsolationWithOneRouter),
                     testing::Values(70, 1200)));

TEST_P(RefusalCountTest, EachUndeliveredFirstPacketCountsOnce) {
  const auto [cause, failure, duration_ms] = GetParam();
  OwnershipScenario sim({.router_count = 3, .host_count = 8});
  StartRefusing(sim, cause);
  OpenFlows(sim, 1200ms);
  const size_t waiting_count =
      sim.cluster().FindSlice(kShardA, sim.kSlice)->GetStatus().waiting_packet_count;
  FailOwner(sim, failure);
  sim.RunFor(duration_ms * 1ms);
  sim.network().RemoveAllRules();
  sim.cluster().ResumeNode(kShardA);
  sim.RunFor(3s);

  const uint64_t undelivered_count = CountUndeliveredFirstPackets(sim.traffic());
  const uint64_t refusal_count = SumRefusals(sim.cluster().GetCounters(kAllShards));
  EXPECT_GT(refusal_count, 200);
  EXPECT_LE(refusal_count, undelivered_count);
  // The packets that wait on a shard are lost with it, and a deposed owner that reaches nobody
  // loses them too.
  const uint64_t stranded_count = sim.cluster().GetCounter(kShardA, "shard.dropped.hold_timeout");
  EXPECT_GE(refusal_count + stranded_count + (failure == Failure::kCrash ? waiting_count : 0),
            undelivered_count);
}

// The routers briefly hear neither replica, and then replay the waiting packets to the same owner.
TEST(RefusalCountAfterReplayTest, PacketCountsOnceIfItsCopyReachesTheSameOwner) {
  OwnershipScenario sim({.router_count = 3, .host_count = 8});
  StartRefusing(sim, Cause::kNoBuddy);
  OpenFlows(sim, 1200ms);
  const auto rule = sim.network().DropMessages({.from = {kShardA, kShardB}, .to = {kAllRouters}});
  OpenFlows(sim, 15ms);
  sim.network().RemoveRule(rule);
  OpenFlows(sim, 1200ms);
  sim.RunFor(3s);

  EXPECT_GT(sim.cluster().GetCounter(kShardA, "shard.dropped.unusable_copy"), 500);
  EXPECT_EQ(SumRefusals(sim.cluster().GetCounters(kAllShards)),
            CountUndeliveredFirstPackets(sim.traffic()));
}

}  // namespace
}  // namespace shardnat::sim
