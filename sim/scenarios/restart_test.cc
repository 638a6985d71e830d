// A shard's process that restarts on a running machine keeps every entry that it has acked.

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice{0};

class RestartTest : public testing::Test {
 protected:
  explicit RestartTest(const Options& options = {}) : sim_(options) {
    for (int index = 0; index < 8; ++index) EXPECT_TRUE(ConnectFlow(index));
  }

  bool ConnectFlow(int index) {
    const SliceId slice = static_cast<SliceId>(index % sim_.cluster().GetShardCount());
    return sim_.ConnectFlow(sim_.PlaceOnSlice({sim_.GetVm()}, slice)).is_established;
  }
  void RestartAllShards(Duration downtime) {
    const int count = sim_.cluster().GetShardCount();
    for (int index = 0; index < count; ++index) sim_.cluster().PauseNode(Node::Shard(index));
    sim_.RunFor(downtime);
    for (int index = 0; index < count; ++index) sim_.cluster().RestartProcess(Node::Shard(index));
  }
  void ExpectFlowsToContinue() {
    for (const Flow& flow : sim_.traffic().flows()) {
      EXPECT_TRUE(!flow.IsLive(sim_.now()) || sim_.AuditFlow(flow)) << ToString(flow);
    }
    EXPECT_EQ(sim_.cluster().GetCounter(kAllShards, "shard.slice_reset"), 0);
  }

  Scenario sim_;
};

TEST_F(RestartTest, AllShardsAtOnceResetNoFlowAndAdmitAgain) {
  RestartAllShards(5s);
  ExpectFlowsToContinue();
  sim_.RunFor(1s);
  for (int index = 0; index < 4; ++index) EXPECT_TRUE(ConnectFlow(index));
  sim_.RunFor(20s);
  ExpectFlowsToContinue();
}

TEST_F(RestartTest, PingOfAFlowWithoutAReplyThatDiesWithAProcessArrivesIfTheSessionIsOld) {
  for (const Duration age : {2000ms, 100ms}) {
    const Flow& flow = sim_.ConnectFlow(
        sim_.PlaceOnSlice({.vm = sim_.GetVm(), .protocol = packet::Protocol::kIcmp}, kSlice));
    sim_.RunFor(age);
    const Node owner = sim_.GetOwner(kSlice);
    sim_.cluster().PauseNode(owner);
    sim_.traffic().SendPacket(flow, Side::kVm);
    const SentPacket& ping = sim_.traffic().packets().back();
    sim_.RunFor(5ms);
    sim_.cluster().EndProcess(owner);
    sim_.RunFor(20ms);
    sim_.cluster().RestartProcess(owner);
    sim_.RunFor(1s);
    ASSERT_EQ(sim_.GetOwner(kSlice), owner);
    // The original of a copy that is nearly as old as its session may have been refused.
    EXPECT_EQ(ping.delivery_time != kNever, age == 2s);
    ASSERT_TRUE(sim_.WaitUntilHealthy());
  }
}

TEST_F(RestartTest, PingThatDiesWithAProcessArrivesIfTheNextStartsBeforeATakeover) {
  const Flow& flow = sim_.ConnectFlow(
      sim_.PlaceOnSlice({.vm = sim_.GetVm(), .protocol = packet::Protocol::kIcmp}, kSlice));
  const Node owner = sim_.GetOwner(kSlice);
  const Epoch epoch = sim_.GetSlice(kSlice).epoch;
  ASSERT_TRUE(sim_.AuditFlow(flow));
  sim_.cluster().PauseNode(owner);
  sim_.traffic().SendPacket(flow, Side::kVm);
  const SentPacket& ping = sim_.traffic().packets().back();
  sim_.RunFor(5ms);
  sim_.cluster().EndProcess(owner);
  sim_.RunFor(20ms);
  sim_.cluster().RestartProcess(owner);
  sim_.RunFor(1s);
  ASSERT_EQ(sim_.GetSlice(kSlice).epoch, epoch);
  EXPECT_NE(ping.delivery_time, kNever);
}

TEST_F(RestartTest, PairsContinueWithoutTheStore) {
  sim_.IsolateFromStore({kAllShards});
  for (int count = 0; count < 3; ++count) {
    RestartAllShards(5s);
    sim_.RunFor(1500ms);
    for (int index = 0; index < 4; ++index) EXPECT_TRUE(ConnectFlow(index));
  }
  sim_.RunFor(30s);
  ExpectFlowsToContinue();
}

TEST_F(RestartTest, ReleasedPortStaysInQuarantine) {
  sim_.traffic().CloseFlow(sim_.traffic().flows().front(), Side::kVm);
  sim_.RunFor(12s);
  const auto count_ports = [&] {
    return sim_.cluster()
        .FindSlice(sim_.GetOwner(kSlice), kSlice)
        ->GetStatus()
        .ports.quarantined_count;
  };
  ASSERT_EQ(count_ports(), 1);
  RestartAllShards(1s);
  sim_.RunFor(2s);
  EXPECT_EQ(count_ports(), 1);
  sim_.RunFor(15s);
  EXPECT_EQ(count_ports(), 0);
}

// The replica checker fails if the learner becomes the buddy without a translated session.
TEST_F(RestartTest, OwnerCommitsNothingWhileItsEarlierProposalMayApply) {
  const Node owner = sim_.GetOwner(kSlice);
  const Node buddy = sim_.GetBuddy(kSlice);
  sim_.HoldStoreWrites(buddy);
  const Network::RuleId writes = sim_.HoldStoreWrites(owner);
  sim_.cluster().PauseNode(buddy);
  sim_.RunFor(500ms);
  sim_.cluster().ResumeNode(buddy);
  sim_.cluster().RestartProcess(owner);
  sim_.RunFor(300ms);
  EXPECT_FALSE(ConnectFlow(0));
  sim_.network().RemoveRule(writes);
  sim_.RunFor(1s);
  sim_.network().RemoveAllRules();
  EXPECT_TRUE(sim_.WaitUntilHealthy());
  ExpectFlowsToContinue();
}

TEST_F(RestartTest, PacketThatOnlyTheBuddySawRenewsItsSessionAfterASecondRestart) {
  const Duration timeout = Options().shard.slice.nat.timeouts.udp;
  const Flow& flow = sim_.ConnectFlow(
      sim_.PlaceOnSlice({.vm = sim_.GetVm(), .protocol = packet::Protocol::kUdp}, kSlice));
  const Node owner = sim_.GetOwner(kSlice);
  const Node buddy = sim_.GetBuddy(kSlice);
  sim_.IsolateFromStore({kAllShards});
  sim_.cluster().RestartProcess(buddy);
  sim_.RunFor(timeout / 2);
  const Network::RuleId cut = sim_.CutLinks({owner}, {kAllRouters});
  sim_.RunFor(500ms);
  ASSERT_TRUE(sim_.ProbeFlow(flow, Side::kVm, 10ms));
  sim_.cluster().RestartProcess(buddy);
  sim_.RunFor(2s);  // The routers discard their copies.
  sim_.network().RemoveRule(cut);
  sim_.RunFor(timeout * 9 / 10);
  EXPECT_TRUE(sim_.ProbeFlow(flow, Side::kServer));
}

TEST_F(RestartTest, TenantsCapHoldsAfterARestart) {
  sim_.administrator().SetTenantSettings(sim_.GetVm().tenant, {.session_cap = 10});
  sim_.RunFor(1s);
  sim_.IsolateFromStore({kAllShards});
  RestartAllShards(1s);
  sim_.RunFor(2s);
  int admitted_count = 0;
  for (int index = 0; index < 4; ++index) admitted_count += ConnectFlow(index);
  EXPECT_EQ(admitted_count, 2);
}

TEST_F(RestartTest, RestartsBeyondTheLimitOfAnEpochEndInATakeover) {
  const Node owner = sim_.GetOwner(kSlice);
  for (uint32_t count = 0; count < replication::kMaxResumptionCount + 2; ++count) {
    sim_.cluster().RestartProcess(owner);
    sim_.RunFor(100ms);
  }
  EXPECT_TRUE(sim_.WaitUntilHealthy(10s));
  EXPECT_GT(sim_.GetSlice(kSlice).epoch, 1);
  ExpectFlowsToContinue();
}

}  // namespace
}  // namespace shardnat::sim
