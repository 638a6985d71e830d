// A flow that does not fit the fast path's tables is refused. A snapshot can still exceed them,
// up to twice their capacity.

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

constexpr uint32_t kCapacity = 4;
constexpr SliceId kFullSlice{0};

// The replicas of kFullSlice start with full tables.
class FastPathCapacityTest : public testing::Test {
 protected:
  FastPathCapacityTest() { FillTables(kFullSlice); }

  const Flow& OpenFlow(SliceId slice) {
    return sim_.traffic().OpenFlow(sim_.PlaceOnSlice({sim_.GetVm()}, slice));
  }
  void FillTables(SliceId slice) {
    for (uint32_t index = 0; index < kCapacity; ++index) {
      EXPECT_TRUE(sim_.ConnectFlow(sim_.PlaceOnSlice({sim_.GetVm()}, slice)).is_established);
    }
    sim_.RunFor(1s);
  }
  void CloseFlowsOfFullSlice() {
    for (size_t index = 0; index < kCapacity; ++index) {
      sim_.traffic().CloseFlow(flows_[index], Side::kVm);
    }
    sim_.RunFor(15s);
  }

  void ScheduleShortStall(SliceId slice) {
    Worker* worker = &sim_.cluster().GetWorker(sim_.GetOwner(slice));
    sim_.ScheduleAfter(100ms, [worker] { worker->Pause(PausePoint::kBetweenIterations); });
    sim_.ScheduleAfter(150ms, [worker] { worker->Resume(); });
  }
  void SendAboveWorkerPacketRate() {
    for (int elapsed_ms = 0; elapsed_ms < 300; ++elapsed_ms) {
      for (const Flow& flow : flows_) {
        if (!flow.is_established) continue;
        for (const Side side : {Side::kVm, Side::kServer}) sim_.traffic().SendPacket(flow, side);
      }
      sim_.RunFor(1ms);
    }
    sim_.RunFor(1s);
  }
  void ExpectNoLoss() {
    EXPECT_EQ(sim_.cluster().GetCounter(kAllShards, "shard.dropped.worker_rate_limit"), 0);
    for (const Flow& flow : flows_) {
      EXPECT_TRUE(!flow.is_established || flow.undelivered_count == 0) << ToString(flow);
    }
  }

  Scenario sim_{
      MakeShortLeaseOptions({.fast_path_session_capacity = kCapacity, .worker_packet_rate = 1000})};
  const std::deque<Flow>& flows_ = sim_.traffic().flows();
};

class TableShareTest : public testing::Test {
 protected:
  static constexpr uint32_t kSessionCapacity = 256;
  static constexpr uint32_t kRoom = kSessionCapacity * 15 / 16;

  bool ConnectFlow(int tenant, SliceId slice) {
    return sim_.ConnectFlow(sim_.PlaceOnSlice({sim_.GetVm(tenant)}, slice)).is_established;
  }
  // Returns the number of flows that tenant 1 could open.
  uint32_t ConnectUntilRefused(SliceId slice) {
    uint32_t flow_count = 0;
    while (flow_count <= kSessionCapacity && ConnectFlow(1, slice)) ++flow_count;
    return flow_count;
  }
  void ExpectOtherTenantIsAdmitted() {
    for (const SliceId slice : kSlices) EXPECT_TRUE(ConnectFlow(2, slice)) << ToNumber(slice);
  }

  static constexpr std::array kSlices = {SliceId{0}, SliceId{1}, SliceId{2}, SliceId{3}};
  Scenario sim_{{.fast_path_session_capacity = kSessionCapacity}};
};

TEST_F(TableShareTest, TenantWithoutACapLeavesRoomForOthers) {
  const uint32_t flow_count = ConnectUntilRefused(kFullSlice);
  EXPECT_LE(flow_count, kSessionCapacity);
  EXPECT_GE(flow_count, kRoom * 95 / 100);
  ExpectOtherTenantIsAdmitted();
}

TEST_F(TableShareTest, ShareCoversAllTablesOfTheOwnerAndOfTheBuddy) {
  ASSERT_EQ(sim_.GetOwner(SliceId{1}), sim_.GetBuddy(kFullSlice));
  ASSERT_EQ(sim_.GetBuddy(SliceId{3}), sim_.GetOwner(kFullSlice));
  ConnectUntilRefused(kFullSlice);
  sim_.RunFor(1s);
  EXPECT_EQ(ConnectUntilRefused(SliceId{1}), 0);
  EXPECT_EQ(ConnectUntilRefused(SliceId{3}), 0);
  EXPECT_GE(ConnectUntilRefused(SliceId{2}), kRoom * 95 / 100);
  ExpectOtherTenantIsAdmitted();
}

TEST_F(TableShareTest, TenantLeavesRoomAfterAShardHasFailed) {
  sim_.cluster().CrashNode(sim_.GetOwner(kFullSlice));
  sim_.RunFor(3s);
  for (const SliceId slice : kSlices) ConnectUntilRefused(slice);
  ExpectOtherTenantIsAdmitted();
}

TEST_F(FastPathCapacityTest, FlowIsRefusedWhileEitherReplicaIsFull) {
  ASSERT_EQ(sim_.GetOwner(SliceId{1}), sim_.GetBuddy(kFullSlice));
  ASSERT_EQ(sim_.GetBuddy(SliceId{3}), sim_.GetOwner(kFullSlice));
  const std::array refused_flows = {&OpenFlow(SliceId{1}), &OpenFlow(SliceId{3})};
  const Flow& other_flow = OpenFlow(SliceId{2});
  sim_.RunFor(1s);
  EXPECT_TRUE(other_flow.is_established);
  for (const Flow* flow : refused_flows) EXPECT_FALSE(flow->public_endpoint);
  EXPECT_EQ(sim_.cluster().GetCounter(kAllShards, "shard.refused.table_full"), 2);

  CloseFlowsOfFullSlice();
  for (const Flow* flow : refused_flows) sim_.traffic().SendPacket(*flow, Side::kVm);
  sim_.RunFor(1s);
  for (const Flow* flow : refused_flows) EXPECT_TRUE(flow->is_established);
}

TEST_F(FastPathCapacityTest, ShortStallOfTheWorkerLimitsNoSession) {
  for (uint32_t index = 0; index < kCapacity; ++index) OpenFlow(kFullSlice);
  sim_.RunFor(1s);
  ScheduleShortStall(kFullSlice);
  SendAboveWorkerPacketRate();
  ExpectNoLoss();
}

// The second half of the flows exceed the capacity of their slice's buddy.
class ExcessiveSnapshotTest : public FastPathCapacityTest {
 protected:
  static constexpr SliceId kSlice{2};

  ExcessiveSnapshotTest() {
    FillTables(kSlice);
    sim_.cluster().CrashNode(sim_.GetBuddy(kSlice));
    sim_.RunFor(1s);
  }
  void CrashOwner() {
    sim_.cluster().CrashNode(sim_.GetOwner(kSlice));
    sim_.RunFor(1s);
  }
  // Expects a reply to arrive on each of those flows.
  uint64_t CountFastReplies() {
    constexpr const char* kCounterName = "shard.fast_inbound_translated";
    const auto previous_count = sim_.cluster().GetCounter(kAllShards, kCounterName);
    for (size_t index = kCapacity; index < flows_.size(); ++index) {
      EXPECT_TRUE(sim_.ProbeFlow(flows_[index], Side::kServer));
    }
    return sim_.cluster().GetCounter(kAllShards, kCounterName) - previous_count;
  }
};

TEST_F(ExcessiveSnapshotTest, ExcessSessionsMayExceedTheWorkerPacketRate) {
  CrashOwner();
  OpenFlow(kSlice);  // Its wait is no lag of the worker.
  SendAboveWorkerPacketRate();
  ExpectNoLoss();
}

TEST_F(ExcessiveSnapshotTest, ShortStallOfTheWorkerLimitsNoSession) {
  CrashOwner();
  ScheduleShortStall(kSlice);
  SendAboveWorkerPacketRate();

  const auto drop_count = sim_.cluster().GetCounter(kAllShards, "shard.dropped.worker_rate_limit");
  EXPECT_EQ(drop_count, 0);
  ExpectNoLoss();
}

TEST_F(ExcessiveSnapshotTest, BuddyTranslatesExcessSessionsWithoutTheStore) {
  sim_.IsolateFromStore({kAllShards});
  CrashOwner();
  EXPECT_EQ(CountFastReplies(), kCapacity);
  for (const Flow& flow : flows_) EXPECT_TRUE(sim_.AuditFlow(flow)) << ToString(flow);

  for (const Flow& flow : flows_) sim_.traffic().CloseFlow(flow, Side::kVm);
  sim_.RunFor(1s);
  sim_.network().RemoveAllRules();
  const Node buddy = sim_.GetBuddy(kSlice);
  EXPECT_TRUE(
      sim_.RunUntil([&] { return sim_.cluster().ListSessions(buddy, kSlice).empty(); }, 60s));
}

// Tenant 1 takes its share of all ports, and a shard fails. Returns the number of slices that then
// refuse a flow of tenant 2 as `table_full`.
uint64_t CountRefusalsAfterAFailure(uint32_t sessions_per_port) {
  constexpr int kPortCount = 64;  // Of each slice.
  constexpr int kSlicesPerShard = 4;
  constexpr uint16_t kSliceCount = 4 * kSlicesPerShard;
  Options options{.slices_per_shard = kSlicesPerShard,
                  .fast_path_session_capacity = sessions_per_port * kSlicesPerShard * kPortCount};
  SetPortCount(options, kPortCount);
  Scenario sim(options);
  const auto connect_on_each_slice = [&](int tenant) {
    uint32_t flow_count = 0;
    for (uint16_t index = 0; index < kSliceCount; ++index) {
      if (sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(tenant)}, SliceId{index})).is_established)
        ++flow_count;
    }
    return flow_count;
  };
  const auto get_refusal_count = [&] {
    return sim.cluster().GetCounter(kAllShards, "shard.refused.table_full");
  };
  for (int index = 0; index < kPortCount; ++index) {
    if (connect_on_each_slice(1) == 0) break;
  }
  EXPECT_EQ(connect_on_each_slice(2), kSliceCount);
  EXPECT_EQ(get_refusal_count(), 0);
  sim.cluster().CrashNode(sim.GetOwner(kFullSlice));
  sim.RunFor(3s);
  const uint32_t flow_count = connect_on_each_slice(2);
  EXPECT_EQ(flow_count + get_refusal_count(), kSliceCount);
  return get_refusal_count();
}

// One survivor has replicas of 13 of the 16 slices, which is more than the ports of three shards.
TEST(FullTableTest, SurvivorOfAFailureAdmitsOtherTenants) {
  for (const uint32_t sessions_per_port : {3, 4}) {
    EXPECT_EQ(CountRefusalsAfterAFailure(sessions_per_port), 0) << sessions_per_port;
  }
}

// Opens `flow_count` flows of tenant 1 on every second slice, and so on every shard.
void FillEveryShard(Scenario& sim, uint16_t shard_count, uint32_t flow_count) {
  for (uint32_t index = 0; index < flow_count; ++index, sim.RunFor(200us)) {
    for (uint16_t slice = 0; slice < shard_count; slice += 2) {
      sim.traffic().OpenFlow(sim.PlaceOnSlice({sim.GetVm()}, SliceId{slice}));
    }
  }
  sim.RunFor(1s);
}

// The ports far exceed the capacity, as after `address add`.
TEST(FullTableTest, SurvivorHoldsTheSessionsOfTwoFullShardsAndAdmitsOnlyOtherTenants) {
  constexpr uint32_t kSessionCapacity = 4096;
  constexpr SliceId kSlice{2};
  Scenario sim({.fast_path_session_capacity = kSessionCapacity});
  FillEveryShard(sim, /*shard_count=*/4, kSessionCapacity);
  ASSERT_GT(sim.cluster().GetCounter(kAllShards, "shard.refused.table_full"), 0);
  sim.cluster().CrashNode(sim.GetBuddy(kSlice));
  sim.RunFor(3s);
  for (uint16_t index = 0; index < 4; ++index) {
    const SliceId slice{index};
    EXPECT_TRUE(sim.cluster().IsProtected(slice)) << index;
    EXPECT_TRUE(sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(2)}, slice)).is_established) << index;
  }
  EXPECT_FALSE(sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(1)}, kSlice)).is_established);
}

// Of six full shards, three can hold all sessions twice, and two cannot.
TEST(FullTableTest, ShardWithoutRoomDoesNotBecomeTheBuddy) {
  constexpr uint32_t kFlowCount = 3000;
  Scenario sim({.shard_count = 6, .fast_path_session_capacity = kFlowCount * 9 / 8});
  FillEveryShard(sim, /*shard_count=*/6, kFlowCount);
  const std::array slices = {SliceId{0}, SliceId{2}, SliceId{4}};
  const auto count_protected_slices = [&] {
    return std::ranges::count_if(slices, [&](SliceId id) { return sim.cluster().IsProtected(id); });
  };
  for (const int shard : {1, 3, 5}) {
    sim.cluster().CrashNode(Node::Shard(shard));
    sim.RunFor(5s);
    ASSERT_EQ(count_protected_slices(), 3) << shard;
  }
  sim.cluster().CrashNode(Node::Shard(4));
  sim.RunFor(5s);
  EXPECT_EQ(count_protected_slices(), 1);
  const std::deque<Flow>& flows = sim.traffic().flows();
  for (size_t index = 0; index < slices.size(); ++index) EXPECT_TRUE(sim.AuditFlow(flows[index]));
  sim.cluster().StartNode(Node::Shard(4));
  EXPECT_TRUE(sim.RunUntil([&] { return count_protected_slices() == 3; }, 20s, 100ms));
}

}  // namespace
}  // namespace shardnat::sim
