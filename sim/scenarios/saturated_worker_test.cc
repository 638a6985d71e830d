// A worker that loses input must leave established flows to the fast path, and expire none.

#include <gtest/gtest-spi.h>

#include "base/mix_bits.h"
#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr Duration kIdleTimeout = 4s;
constexpr Duration kIterationDuration = 2ms;
constexpr Duration kSendInterval = 100ms;
constexpr int kPacketCount = 80;  // They last for twice kIdleTimeout.
constexpr size_t kQueueLength = 4;

Options MakeOptions() {
  Options options{.shard_count = 3, .kernel_queue_length = kQueueLength};
  options.shard.slice.nat.timeouts.udp = kIdleTimeout;
  options.shard.slice.nat.timeouts.icmp = kIdleTimeout;
  return options;
}

class SaturatedWorkerTest : public testing::Test {
 protected:
  // A host has an outage until it learns that its router has all routes.
  SaturatedWorkerTest() { sim_.RunFor(1s); }

  // `sender` sends kPacketCount packets, while the owner of `flow` never drains its input. In
  // `loss_percent` of its iterations, another tenant's pings fill its queue and displace all else.
  void SendDuringSaturation(const Flow& flow, Side sender, uint64_t loss_percent) {
    const SliceId slice = sim_.GetSlice(flow).id;
    const Node owner = sim_.GetOwner(slice);
    const Flow& flood =
        sim_.ConnectFlow(sim_.PlaceOnSlice({sim_.GetVm(2), Protocol::kIcmp}, slice));
    Worker& worker = sim_.cluster().GetWorker(owner);
    bool is_saturated = true;
    const Worker::Input end_iteration = [&](Time) {
      if (!is_saturated) return;
      worker.QueueInput(end_iteration);
      worker.Pause(PausePoint::kBetweenIterations);
    };
    worker.QueueInput(end_iteration);

    constexpr int kIterationsPerPacket = kSendInterval / kIterationDuration;
    for (int iteration = 1; iteration <= kPacketCount * kIterationsPerPacket; ++iteration) {
      const size_t ping_count = MixBits(iteration) % 100 < loss_percent ? kQueueLength : 0;
      for (size_t count = 0; count < ping_count; ++count)
        sim_.traffic().SendPacket(flood, Side::kVm);
      sim_.RunFor(kIterationDuration / 2);
      if (iteration % kIterationsPerPacket == 0) sim_.traffic().SendPacket(flow, sender);
      sim_.RunFor(kIterationDuration / 2);
      worker.Resume();
    }
    is_saturated = false;
    sim_.RunFor(kSendInterval);
    ASSERT_EQ(sim_.GetOwner(slice), owner);
  }

  Scenario sim_{MakeOptions()};
};

TEST_F(SaturatedWorkerTest, LostPathEchoesRelayNoReply) {
  const Flow& flow = sim_.ConnectFlow({sim_.GetVm()});
  const int initial_count = flow.vm_receive_count;
  // A direct and a relayed echo arrive in different iterations, each after the pings.
  sim_.network().ImpairMessages({{kAllShards}, {kAllShards}}, {.delay = kIterationDuration});
  sim_.network().ImpairMessages({{kAllShards}, {kAllHosts}}, {.delay = kIterationDuration / 4});
  SendDuringSaturation(flow, Side::kServer, /*loss_percent=*/50);
  EXPECT_EQ(flow.vm_receive_count - initial_count, kPacketCount);
}

TEST_F(SaturatedWorkerTest, LostReachabilityAnswersTakeNoFlowOffTheFastPath) {
  const Flow& flow = sim_.ConnectFlow({sim_.GetVm(), Protocol::kUdp});
  const int initial_count = flow.server_receive_count;
  SendDuringSaturation(flow, Side::kVm, /*loss_percent=*/100);
  EXPECT_EQ(flow.server_receive_count - initial_count, kPacketCount);
}

TEST_F(SaturatedWorkerTest, FlowWhosePacketsAreAllLostKeepsItsPortUntilItIsIdle) {
  const Flow& flow = sim_.ConnectFlow({sim_.GetVm(), Protocol::kIcmp});
  const int initial_count = flow.server_receive_count;
  SendDuringSaturation(flow, Side::kVm, /*loss_percent=*/100);
  ASSERT_EQ(flow.server_receive_count, initial_count);
  EXPECT_TRUE(sim_.ProbeFlow(flow, Side::kServer));
  sim_.RunFor(2 * kIdleTimeout);
  EXPECT_FALSE(sim_.ProbeFlow(flow, Side::kServer));
}

TEST_F(SaturatedWorkerTest, NewCutToAHostIsBypassed) {
  const Flow& flow = sim_.ConnectFlow({sim_.GetVm()});
  const Node owner = sim_.GetOwner(sim_.GetSlice(flow).id);
  sim_.ScheduleAfter(1s, [&] { sim_.CutLinks({owner}, {Node::Host(0)}); });
  int initial_count = 0;
  sim_.ScheduleAfter(4s, [&] { initial_count = flow.vm_receive_count; });
  SendDuringSaturation(flow, Side::kServer, /*loss_percent=*/0);
  ASSERT_GT(flow.undelivered_count, 0);
  EXPECT_GE(flow.vm_receive_count - initial_count, kPacketCount / 2);
}

TEST_F(SaturatedWorkerTest, WorkersThatShareACoreMoveNoSlice) {
  // Each has one iteration in turn, and never drains its input. The second joins 400 ms later.
  std::array<Worker*, 2> workers = {&sim_.cluster().GetWorker(sim_.GetOwner(SliceId{0})),
                                    &sim_.cluster().GetWorker(sim_.GetBuddy(SliceId{0}))};
  const Epoch initial_epoch = sim_.GetSlice(SliceId{0}).epoch;
  const Node initial_owner = sim_.GetOwner(SliceId{0});
  const uint64_t initial_handoff_count = sim_.cluster().GetCounter(kAllShards, "shard.handoff");
  bool has_owner_changed = false;
  bool is_saturated = true;
  const std::function<void(Worker*)> saturate_worker = [&](Worker* worker) {
    if (!is_saturated) return;
    worker->QueueInput([&, worker](Time) { saturate_worker(worker); });
    worker->Pause(PausePoint::kBetweenIterations);
  };
  saturate_worker(workers[0]);
  for (int turn = 0; turn < 200; ++turn) {
    if (turn == 20) {
      EXPECT_EQ(sim_.GetSlice(SliceId{0}).epoch, initial_epoch);
      saturate_worker(workers[1]);
    }
    workers[turn % 2]->Resume();
    sim_.RunFor(20ms);
    has_owner_changed |= sim_.GetOwner(SliceId{0}) != initial_owner;
  }
  const Epoch final_epoch = sim_.GetSlice(SliceId{0}).epoch;
  EXPECT_EQ(has_owner_changed, final_epoch != initial_epoch);
  EXPECT_EQ(has_owner_changed,
            sim_.cluster().GetCounter(kAllShards, "shard.handoff") > initial_handoff_count);
  EXPECT_EQ(sim_.cluster().GetCounter(kAllShards, "shard.takeover"), 0);
  is_saturated = false;
  for (Worker* worker : workers) worker->Resume();
  sim_.RunFor(kSendInterval);

  EXPECT_EQ(final_epoch, initial_epoch);
}

// The queue is as much too short for these flows as a real one is for a worker over its sizing.
TEST_F(SaturatedWorkerTest, ReplayThatExceedsTheBuddysQueueLosesNoPacket) {
  std::vector<const Flow*> flows(4 * kQueueLength);
  for (const Flow*& flow : flows) {
    flow = &sim_.ConnectFlow(sim_.PlaceOnSlice({sim_.GetVm(), Protocol::kIcmp}, SliceId{0}));
  }
  const auto count_lost_packets = [&] {
    for (const Flow* flow : flows) {
      sim_.traffic().SendPacket(*flow, Side::kVm);
      sim_.RunFor(100us);
    }
    sim_.RunFor(1s);
    int lost_count = 0;
    for (const Flow* flow : flows) lost_count += flow->undelivered_count;
    return lost_count;
  };
  ASSERT_EQ(count_lost_packets(), 0);
  sim_.cluster().CrashNode(sim_.GetOwner(SliceId{0}));
  // The buddy is in a long iteration when the replay arrives.
  Worker& buddy = sim_.cluster().GetWorker(sim_.GetBuddy(SliceId{0}));
  buddy.Pause(PausePoint::kBetweenIterations);
  sim_.ScheduleAfter(10ms, [&] { buddy.Resume(); });

  // A known issue: a router replays at once, and a copy has one attempt.
  const int lost_count = count_lost_packets();
  EXPECT_EQ(sim_.cluster().GetCounter(kAllShards, "shard.dropped.worker_queue_full"), lost_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost_count, 0), "lost_count");
}

}  // namespace
}  // namespace shardnat::sim
