// First packets beyond a worker's capacity are refused, and cost nothing else.

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr SliceId kSlice{0};
constexpr Duration kIterationDuration = 10ms;
constexpr int kCapacityPerIteration = 32;  // See CreditIssuer.
constexpr int kQuietTenant = 3;

class OverloadTest : public testing::TestWithParam<Protocol> {
 protected:
  OverloadTest() {
    sim_.RunFor(1s);
    for (int tenant = 1; tenant <= kQuietTenant; ++tenant) {
      specs_[tenant] = sim_.PlaceOnSlice({sim_.GetVm(tenant), GetParam()}, kSlice);
      sim_.ConnectFlow(specs_[tenant]);
    }
    sim_.cluster().GetWorker(owner_).SetIterationDuration(kIterationDuration);
  }

  // In each iteration, tenants 1 and 2 open three times the capacity, and the quiet tenant one
  // flow.
  void RunFlood(
      Duration duration, const std::function<void()>& send_other_packets = [] {}) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kIterationDuration) {
      for (int count = 0; count < 3 * kCapacityPerIteration; ++count) {
        sim_.traffic().OpenFlow(specs_[count % 4 == 0 ? 2 : 1]);
      }
      sim_.traffic().OpenFlow(specs_[kQuietTenant]);
      send_other_packets();
      sim_.RunFor(kIterationDuration);
    }
  }

  int CountFlows(int tenant, bool is_admitted, Time start_time = Time::min()) {
    return std::ranges::count_if(sim_.traffic().flows(), [&](const Flow& flow) {
      return flow.vm == specs_[tenant].vm.id && flow.start_time >= start_time &&
             flow.public_endpoint.has_value() == is_admitted;
    });
  }
  shard::ShardWorker& GetOwnerCore() { return sim_.cluster().GetCore<shard::ShardWorker>(owner_); }
  Duration GetOverloadDuration() {
    return GetOwnerCore().GetStatus(sim_.cluster().GetWorker(owner_).ReadClock()).overload_duration;
  }

  Scenario sim_{{.shard_count = 3, .tenant_count = kQuietTenant}};
  const Node owner_ = sim_.GetOwner(kSlice);
  std::map<int, FlowSpec> specs_;  // By tenant.
};

TEST_P(OverloadTest, TenantsShareTheCapacityAndTheExcessIsCountedExactly) {
  const Epoch epoch = sim_.GetSlice(kSlice).epoch;
  RunFlood(1500ms);
  const Time sustained_start_time = sim_.now();
  RunFlood(1s);
  EXPECT_GT(GetOverloadDuration(), 1500ms);
  sim_.RunFor(1500ms);

  EXPECT_EQ(GetOverloadDuration(), 0s);
  EXPECT_EQ(sim_.GetSlice(kSlice).epoch, epoch);
  EXPECT_EQ(CountFlows(kQuietTenant, /*is_admitted=*/false), 0);
  // Tenant 1 offers three times as many flows as tenant 2.
  const int fair_share = (kCapacityPerIteration - 1) * (1s / kIterationDuration) / 2;
  const int tolerance = fair_share / 5;
  auto refusal_counts = GetOwnerCore().CountTenantRefusals();
  for (const int tenant : {1, 2}) {
    EXPECT_NEAR(CountFlows(tenant, /*is_admitted=*/true, sustained_start_time), fair_share,
                tolerance);
    EXPECT_EQ(refusal_counts[specs_[tenant].vm.tenant].Get(slice::Refusal::kOverload),
              CountFlows(tenant, /*is_admitted=*/false));
  }
  EXPECT_EQ(sim_.cluster().GetCounter(kAllShards, "shard.refused.overload"),
            CountFlows(1, /*is_admitted=*/false) + CountFlows(2, /*is_admitted=*/false));
}

TEST_P(OverloadTest, AdmittedFlowsOfAFloodingTenantNeedNoCredit) {
  FlowSpec unanswered = specs_[1];
  unanswered.protocol = Protocol::kTcp;
  unanswered.is_server_silent = true;
  const Flow& connect = sim_.traffic().OpenFlow(unanswered);
  const Flow& ping = sim_.ConnectFlow(sim_.PlaceOnSlice({sim_.GetVm(1), Protocol::kIcmp}, kSlice));
  RunFlood(1s, [&] {
    for (const Flow* flow : {&connect, &ping}) sim_.traffic().SendPacket(*flow, Side::kVm);
  });
  sim_.RunFor(3 * kIterationDuration);

  ASSERT_GT(sim_.cluster().GetCounter(kAllShards, "shard.refused.overload"), 0);
  EXPECT_EQ(connect.undelivered_count, 0);
  EXPECT_EQ(ping.undelivered_count, 0);
}

TEST_P(OverloadTest, ShortBurstLosesNoPacket) {
  RunFlood(60ms);
  sim_.RunFor(1s);
  for (const int tenant : {1, 2, kQuietTenant})
    EXPECT_EQ(CountFlows(tenant, /*is_admitted=*/false), 0);
}

INSTANTIATE_TEST_SUITE_P(Protocols, OverloadTest,
                         testing::Values(Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp));

// For 400 ms, half again as many flows arrive as the batches of a new home take. No
// packet waits for over 200 ms, and those of a stale host are processed at once.
TEST(NewHomeTest, ShortBacklogRefusesNoFlow) {
  for (const Duration map_delay : {0s, 10s}) {
    Scenario sim({.shard_count = 3, .map_delay = map_delay});
    const FlowSpec spec = sim.PlaceOnSlice({sim.GetVm()}, kSlice);
    sim.ConnectFlow(spec);
    ASSERT_TRUE(sim.administrator().DrainShard(sim.GetOwner(kSlice)).ok());
    sim.RunFor(1s);
    Worker& home = sim.cluster().GetWorker(sim.GetOwner(sim.GetHomeSlice(spec)));
    home.SetIterationDuration(kIterationDuration);
    for (Duration elapsed{}; elapsed < 400ms; elapsed += kIterationDuration) {
      for (int count = 0; count < kCapacityPerIteration * 3 / 2; ++count) {
        sim.traffic().OpenFlow(spec);
      }
      sim.RunFor(kIterationDuration);
    }
    home.SetIterationDuration(0s);
    sim.RunFor(1s);

    EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.lookup_relayed") > 0, map_delay > 0s);
    EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.refused.overload"), 0);
    for (const Flow& flow : sim.traffic().flows()) EXPECT_EQ(flow.undelivered_count, 0);
  }
}

TEST(SlowWorkerTest, IterationsLongerThanTheHeartbeatTimeoutChangeNoRouteAndNoOwner) {
  Scenario sim({.shard_count = 3});
  sim.RunFor(1s);
  const Node owner = sim.GetOwner(kSlice);
  const Epoch epoch = sim.GetSlice(kSlice).epoch;
  const auto count_route_changes = [&] {
    return sim.cluster().GetCounter(kAllRouters, "router.route_changes");
  };
  const uint64_t route_change_count = count_route_changes();
  for (const Duration duration : {35ms, 70ms, 110ms}) {
    sim.cluster().GetWorker(owner).SetIterationDuration(duration);
    for (int count = 0; count < 10; ++count) {
      sim.traffic().OpenFlow(sim.PlaceOnSlice({sim.GetVm(), Protocol::kUdp}, kSlice));
      sim.RunFor(duration);
    }
  }
  sim.RunFor(1s);

  EXPECT_EQ(sim.GetSlice(kSlice).epoch, epoch);
  EXPECT_EQ(count_route_changes(), route_change_count);
  for (const Flow& flow : sim.traffic().flows()) EXPECT_EQ(flow.undelivered_count, 0);
}

TEST(SlowWorkerTest, WorkerKeepsItsSlicesWhileItProcessesOneLongRead) {
  Scenario sim({.shard_count = 3});
  sim.RunFor(1s);
  const Node owner = sim.GetOwner(kSlice);
  const Epoch epoch = sim.GetSlice(kSlice).epoch;
  Worker& worker = sim.cluster().GetWorker(owner);
  worker.SetIterationDuration(600ms);
  for (int count = 0; count < 25; ++count) {
    sim.RunFor(20ms);
    sim.cluster().GetCore<shard::ShardWorker>(owner).Receive(worker.ReadClock(), {});
  }
  EXPECT_EQ(sim.GetSlice(kSlice).epoch, epoch);
}

TEST(SlowWorkerTest, OwnerReturnsToItsPreferredBuddyOnlyOnceItIsOnTime) {
  Scenario sim({.shard_count = 3});
  sim.RunFor(1s);
  const Node owner = sim.GetOwner(kSlice);
  const Node buddy = sim.GetBuddy(kSlice);
  sim.cluster().CrashNode(buddy);
  sim.RunFor(1s);
  sim.cluster().GetWorker(owner).SetIterationDuration(40ms);
  sim.cluster().StartNode(buddy);
  sim.RunFor(8s);
  EXPECT_NE(sim.GetBuddy(kSlice), buddy);

  sim.cluster().GetWorker(owner).SetIterationDuration(0s);
  sim.RunFor(8s);
  EXPECT_EQ(sim.GetBuddy(kSlice), buddy);
}

TEST(PollBudgetTest, WorkersThatRunOneSlicesTimersInEachIterationRecoverFromACrash) {
  Scenario sim({.shard_count = 3});
  sim.RunFor(1s);
  for (int index = 0; index < 3; ++index) {
    sim.cluster().GetCore<shard::ShardWorker>(Node::Shard(index)).SetPollBudget([](Time) {
      return true;
    });
  }
  const Flow& flow = sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(), Protocol::kUdp}, kSlice));
  sim.cluster().CrashNode(sim.GetOwner(kSlice));
  sim.RunFor(1s);

  EXPECT_TRUE(sim.cluster().IsProtected(kSlice));
  sim.traffic().SendPacket(flow, Side::kServer);
  sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(), Protocol::kTcp}, kSlice));
  EXPECT_EQ(flow.undelivered_count, 0);
}

}  // namespace
}  // namespace shardnat::sim
