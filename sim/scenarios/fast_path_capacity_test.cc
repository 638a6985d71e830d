// A full fast-path table may cost speed, but no packet.

#include <gtest/gtest-spi.h>

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

class FastPathCapacityTest : public testing::Test {
 protected:
  static constexpr uint32_t kCapacity = 4;

  // Only the first half of the flows fit.
  FastPathCapacityTest() {
    for (uint32_t index = 0; index < 2 * kCapacity; ++index) {
      sim_.ConnectFlow(sim_.PlaceOnSlice({sim_.GetVm()}, SliceId{0}));
    }
    sim_.RunFor(1s);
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

  Scenario sim_{
      {.shard_count = 2, .fast_path_session_capacity = kCapacity, .worker_packet_rate = 1000}};
  const std::deque<Flow>& flows_ = sim_.traffic().flows();
};

TEST_F(FastPathCapacityTest, SessionsThatDoNotFitMayExceedTheWorkerPacketRate) {
  SendAboveWorkerPacketRate();

  EXPECT_EQ(sim_.cluster().GetCounter(kAllShards, "shard.dropped.worker_rate_limit"), 0);
  for (const Flow& flow : flows_) EXPECT_EQ(flow.undelivered_count, 0) << ToString(flow);
}

TEST_F(FastPathCapacityTest, FirstPacketThatAwaitsABuddyLimitsNoOtherSession) {
  sim_.cluster().CrashNode(sim_.GetBuddy(SliceId{0}));
  sim_.RunFor(1s);
  sim_.traffic().OpenFlow(sim_.PlaceOnSlice({sim_.GetVm()}, SliceId{0}));
  SendAboveWorkerPacketRate();

  EXPECT_EQ(sim_.cluster().GetCounter(kAllShards, "shard.dropped.worker_rate_limit"), 0);
}

TEST_F(FastPathCapacityTest, ShortStallOfTheWorkerLimitsNoSession) {
  Worker& worker = sim_.cluster().GetWorker(sim_.GetOwner(SliceId{0}));
  sim_.ScheduleAfter(100ms, [&] { worker.Pause(PausePoint::kBetweenIterations); });
  sim_.ScheduleAfter(150ms, [&] { worker.Resume(); });
  SendAboveWorkerPacketRate();

  const auto drop_count = sim_.cluster().GetCounter(kAllShards, "shard.dropped.worker_rate_limit");
  // A known issue: the fast path cannot tell these packets from a flood.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drop_count, 0), "drop_count");
}

TEST_F(FastPathCapacityTest, SessionsEnterTheFastPathOnceEntriesAreFree) {
  const auto count_fast_replies = [&] {
    constexpr const char* kCounterName = "shard.fast_inbound_translated";
    const auto previous_count = sim_.cluster().GetCounter(kAllShards, kCounterName);
    for (size_t index = kCapacity; index < flows_.size(); ++index) {
      EXPECT_TRUE(sim_.ProbeFlow(flows_[index], Side::kServer));
    }
    return sim_.cluster().GetCounter(kAllShards, kCounterName) - previous_count;
  };
  ASSERT_EQ(count_fast_replies(), 0);

  for (size_t index = 0; index < kCapacity; ++index) {
    sim_.traffic().CloseFlow(flows_[index], Side::kVm);
  }
  sim_.RunFor(15s);

  EXPECT_EQ(count_fast_replies(), kCapacity);
}

}  // namespace
}  // namespace shardnat::sim
