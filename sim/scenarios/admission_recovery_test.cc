// After a takeover, admission resumes as soon as the slice has a buddy, for any number of tenants.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

bool HasQuotaMessage(const Message& message) {
  return std::ranges::any_of(ParseFrames(message.datagram), [](const Frame& frame) {
    return frame.type == FrameType::kSliceMessage &&
           LoadUnaligned<tunnel::TopicHeader>(frame.body.data()).topic == tunnel::Topic::kQuota;
  });
}

TEST(AdmissionRecoveryTest, WaitingFlowsDoNotWaitForPacedQuotaReports) {
  constexpr int kTenantCount = 2500;
  constexpr Duration kTimeWithoutBuddy = 500ms;
  OwnershipScenario sim({.host_count = 1, .tenant_count = kTenantCount});
  for (int tenant = 1; tenant <= kTenantCount; ++tenant) {
    sim.administrator().SetTenantSettings(sim.GetVm(tenant).tenant, {.session_cap = 1'000'000});
  }
  sim.RunFor(6s);

  sim.cluster().CrashNode(kShardA);
  const Network::RuleId cut = sim.CutLinks({kShardB}, {kShardC, kShardD});
  for (int tenant = kTenantCount; tenant >= 1; --tenant) {
    sim.traffic().OpenFlow(sim.PlaceOnSlice({sim.GetVm(tenant)}, sim.kSlice));
    sim.RunFor(kTimeWithoutBuddy / kTenantCount);
  }
  sim.network().RemoveRule(cut);
  sim.RunFor(1s);

  // Only the flows that were opened before the routers left the crashed owner.
  constexpr int64_t kMaxStrandedCount = kTenantCount * 10ms / kTimeWithoutBuddy;
  EXPECT_LE(sim.GetMaxPacketDelay(0, kMaxStrandedCount), kTimeWithoutBuddy + 150ms);
}

// The loss stands for a map that arrives late: a slice drops the quota messages of a newer version.
TEST(AdmissionRecoveryTest, NewLedgersOfWaitingFlowsDoNotWaitForPacedGrants) {
  constexpr int kTenantCount = 3000;
  Scenario sim({.host_count = 1,
                .tenant_count = kTenantCount,
                .slices_per_shard = 4,
                .announcing_host_count = 0});
  for (int tenant = 1; tenant <= kTenantCount; ++tenant) {
    sim.administrator().SetTenantSettings(sim.GetVm(tenant).tenant, {.session_cap = 1000});
  }
  sim.RunFor(5s);
  const SliceId added_slice = static_cast<SliceId>(sim.store().state()->slices.size());
  sim.administrator().AddShards();
  const Network::RuleId cut = sim.network().DropMessages({.from = {kAllRouters},
                                                          .to = {Node::Shard(1)},
                                                          .channel = Channel::kDatagram,
                                                          .filter = HasQuotaMessage});
  ASSERT_TRUE(sim.RunUntil([&] { return !sim.administrator().IsAddingShards(); }, 5s));
  sim.RunFor(50ms);
  sim.network().RemoveRule(cut);

  for (int tenant = kTenantCount; tenant >= 1; tenant -= 3) {
    sim.traffic().OpenFlow(sim.PlaceOnSlice({sim.GetVm(tenant)}, added_slice));
    sim.RunFor(200us);
  }
  sim.RunFor(1s);
  EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.refused.quota_unavailable"), 0);
  Duration max_delay{};
  for (const SentPacket& packet : sim.traffic().packets()) {
    max_delay = std::max(max_delay, packet.delivery_time - packet.send_time);
  }
  EXPECT_LE(max_delay / 1ms, 100);
}

TEST(AdmissionRecoveryTest, BusyWorkersRefuseNoFlowOfThousandsOfCappedTenants) {
  constexpr int kTenantCount = 3000;
  Scenario sim({.host_count = 1,
                .tenant_count = kTenantCount,
                .slices_per_shard = 4,
                .announcing_host_count = 0});
  for (int tenant = 1; tenant <= kTenantCount; ++tenant) {
    sim.administrator().SetTenantSettings(sim.GetVm(tenant).tenant, {.session_cap = 1'000'000});
  }
  sim.RunFor(4s);
  for (int shard = 0; shard < 4; ++shard) {
    sim.cluster().GetWorker(Node::Shard(shard)).SetIterationDuration(10ms);
  }
  sim.RunFor(100ms);

  sim.cluster().CrashNode(Node::Shard(0));
  ASSERT_TRUE(sim.administrator().DrainShard(Node::Shard(1)).ok());
  for (int count = 0; count < 2000; ++count) {
    const int tenant = 1 + count * 7 % kTenantCount;
    sim.traffic().OpenFlow(sim.PlaceOnSlice({sim.GetVm(tenant)}, static_cast<SliceId>(count % 4)));
    sim.RunFor(500us);
  }
  sim.RunFor(1s);
  for (const std::string reason : {"quota_unavailable", "overload", "buddy_unreachable"}) {
    EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.refused." + reason), 0) << reason;
  }
}

}  // namespace
}  // namespace shardnat::sim
