// Every shard's process ends at once, and the next ones need different times to start.

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

constexpr Duration kSendInterval = 10ms;
constexpr Duration kMaxStall = 20ms;

class StaggeredRestartTest : public testing::Test {
 protected:
  StaggeredRestartTest() {
    for (int index = 0; index < sim_.cluster().GetShardCount(); ++index) {
      flows_.push_back(&sim_.ConnectFlow(PlaceOnSlice(index)));
    }
    SendTraffic(1s);
    for (size_t index = 0; index < flows_.size(); ++index)
      sim_.cluster().EndProcess(Node::Shard(index));
  }

  FlowSpec PlaceOnSlice(int index) {
    return sim_.PlaceOnSlice({sim_.GetVm()}, static_cast<SliceId>(index));
  }
  void SendTraffic(Duration duration) {
    for (const Time end = sim_.now() + duration; sim_.now() < end; sim_.RunFor(kSendInterval)) {
      for (const Flow* flow : flows_) {
        for (const Side side : {Side::kVm, Side::kServer}) sim_.traffic().SendPacket(*flow, side);
      }
    }
  }
  void RestartInTurn(std::initializer_list<int> indexes, Duration interval) {
    for (const int index : indexes) {
      sim_.cluster().RestartProcess(Node::Shard(index));
      SendTraffic(interval);
    }
  }
  void ExpectNoStall() {
    SendTraffic(6s);  // Until after the failback.
    for (const SentPacket& packet : sim_.traffic().packets()) {
      ASSERT_LE(packet.delivery_time, packet.send_time + kMaxStall)
          << "packet " << packet.id << ", sent at " << FormatTime(packet.send_time);
    }
  }

  Scenario sim_;
  std::vector<const Flow*> flows_;
};

TEST_F(StaggeredRestartTest, FlowsDoNotStallIfOwnersStartBeforeTheirBuddies) {
  SendTraffic(6s);
  RestartInTurn({0, 1, 2, 3}, 900ms);
  ExpectNoStall();
}

TEST_F(StaggeredRestartTest, FlowsDoNotStallIfBuddiesStartBeforeTheirOwners) {
  SendTraffic(6s);
  RestartInTurn({3, 2, 1, 0}, 900ms);
  ExpectNoStall();
}

TEST_F(StaggeredRestartTest, NextProcessesCountTheSynsOfTheTimeWithoutOne) {
  constexpr int kSynCount = 100;
  for (int index = 0; index < kSynCount; ++index) {
    sim_.traffic().OpenFlow(PlaceOnSlice(index % flows_.size()));
    SendTraffic(kSendInterval);
  }
  RestartInTurn({0, 1, 2, 3}, 0s);
  SendTraffic(1s);
  EXPECT_EQ(sim_.cluster().GetCounter(kAllShards, "shard.refused.overload"), kSynCount);
}

}  // namespace
}  // namespace shardnat::sim
