// Floods at full size against one slice with the default settings.

#include <gtest/gtest.h>

#include "slice/testing/scripted_replica.h"
#include "slice/testing/single_slice_map.h"

namespace shardnat::slice {
namespace {

constexpr TenantId kOtherTenantId{2};

class TenantIsolationTest : public testing::Test {
 protected:
  TenantIsolationTest() {
    owner_.slice.SetMap(MakeSingleSliceMap());
    owner_.StartOwning();
  }

  // Returns whether the connection was admitted.
  bool ConnectFlow(TenantId tenant, Endpoint inside, bool closes_at_once) {
    for (; !closes_.empty() && closes_.front().first <= owner_.now; closes_.pop_front()) {
      const Endpoint closed = closes_.front().second;
      owner_.ReceiveCloseNotice(VmId{closed.address.value}, kTenant, closed);
    }
    owner_.close_acks.clear();
    owner_.egress.clear();
    owner_.deliveries.clear();
    packet::PacketSpec syn = MakeSegment(packet::tcp::kSyn);
    syn.source = inside;
    owner_.ReceiveFromVm(syn, {.vm = VmId{inside.address.value}, .tenant = tenant});
    owner_.CommitLog();
    if (owner_.egress.empty()) return false;
    if (closes_at_once) closes_.emplace_back(owner_.now + nat::IdleTimeouts().tcp_closed, inside);
    return true;
  }

  // 300,000 connections in 30 s, while another tenant opens 100 a second to the same server.
  void RunFlood(bool closes_at_once) {
    for (uint32_t index = 0; index < 300'000; ++index) {
      const Endpoint inside{{kInside.address.value + index / 50'000},
                            static_cast<uint16_t>(1 + index % 50'000)};
      ConnectFlow(kTenant, inside, closes_at_once);
      if (index % 100 != 0) continue;
      ASSERT_TRUE(ConnectFlow(kOtherTenantId, inside, /*closes_at_once=*/false)) << index;
      owner_.RunFor(10ms);
    }
    EXPECT_GT(owner_.GetRefusalCount(Refusal::kPortsExhausted), 0);
  }

  ScriptedReplica owner_{kSliceA};
  std::deque<std::pair<Time, Endpoint>> closes_;  // Of kTenant, with the times of their notices.
};

TEST_F(TenantIsolationTest, FloodOfHeldConnectionsLeavesPortsForOthers) {
  RunFlood(/*closes_at_once=*/false);
}

TEST_F(TenantIsolationTest, FloodOfClosedConnectionsLeavesPortsForOthers) {
  RunFlood(/*closes_at_once=*/true);
}

TEST_F(TenantIsolationTest, OneTenantSustains3000ConnectionsPerSecondToOneServer) {
  for (uint32_t index = 0; index < 3000 * 300; ++index) {
    // No tuple repeats, so no flow can take back its own port.
    const Endpoint inside{{kInside.address.value + index / 60'000},
                          static_cast<uint16_t>(1 + index % 60'000)};
    ASSERT_TRUE(ConnectFlow(kTenant, inside, /*closes_at_once=*/true)) << index;
    if (index % 3 == 0) owner_.RunFor(1ms);
  }
}

}  // namespace
}  // namespace shardnat::slice
