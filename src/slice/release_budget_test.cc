// One iteration sends a bounded number of the packets that a commit releases.

#include <gtest/gtest.h>

#include "packet/fragmenter.h"
#include "slice/testing/scripted_replica.h"
#include "slice/testing/single_slice_map.h"

namespace shardnat::slice {
namespace {

using packet::tcp::kAck;
using packet::tcp::kSyn;

constexpr size_t kFloodPacketCount = 5000;
constexpr size_t kMaxSendsPerIteration = 300;

class ReleaseBudgetTest : public testing::Test {
 protected:
  ReleaseBudgetTest() {
    owner_.slice.SetMap(MakeSingleSliceMap());
    owner_.StartOwning();
    owner_.CommitLog();
  }

  size_t GetSendCount() const { return owner_.egress.size() + owner_.deliveries.size(); }

  // Returns whether the slice asks for another iteration at once.
  bool RunIteration() {
    const size_t previous_count = GetSendCount();
    if (std::exchange(owner_.log.commit_index, owner_.log.last_index) != owner_.log.last_index) {
      owner_.slice.HandleCommit(owner_.now, owner_.log.commit_index);
    }
    const bool has_work = owner_.slice.Poll(owner_.now, InputState::kDrained) <= owner_.now;
    EXPECT_LE(GetSendCount() - previous_count, kMaxSendsPerIteration);
    return has_work;
  }

  // Returns the number of packets sent.
  size_t RunUntilIdle() {
    const size_t previous_count = GetSendCount();
    while (RunIteration()) {
    }
    EXPECT_EQ(owner_.slice.GetStatus().waiting_packet_count, 0);
    return GetSendCount() - previous_count;
  }

  void SendDatagramFlood() {
    for (size_t index = 0; index < kFloodPacketCount; ++index) {
      owner_.ReceiveFromVm(MakeDatagram(std::to_string(index)));
    }
  }

  ScriptedReplica owner_{kSliceA};
};

TEST_F(ReleaseBudgetTest, PacketsOfOnePendingSessionLeaveInOrder) {
  SendDatagramFlood();
  ASSERT_EQ(RunUntilIdle(), kFloodPacketCount);
  for (size_t index = 0; index < kFloodPacketCount; ++index) {
    ASSERT_EQ(AsStringView(owner_.egress[index].GetView().GetPayload()), std::to_string(index));
  }
}

TEST_F(ReleaseBudgetTest, SynsThatReuseOpenSessions) {
  for (uint16_t port = 1; port <= kFloodPacketCount; ++port) {
    owner_.ReceiveFromVm(MakeSegment(kSyn, port));
    owner_.CommitLog();
  }
  for (uint16_t port = 1; port <= kFloodPacketCount; ++port) {
    owner_.ReceiveFromVm(
        MakeSegment(kSyn, port),
        {.vm = kVm, .tenant = kTenant, .marks = {tunnel::ConnectionNumber::Make(1, 1)}});
  }
  EXPECT_EQ(RunUntilIdle(), kFloodPacketCount);
}

TEST_F(ReleaseBudgetTest, ResetsOfUnknownFlows) {
  for (uint16_t port = 1; port <= kFloodPacketCount; ++port) {
    owner_.ReceiveFromVm(MakeSegment(kAck, port));
  }
  EXPECT_EQ(RunUntilIdle(), kFloodPacketCount);
}

TEST_F(ReleaseBudgetTest, ReassembledPacketCountsOnceForEachFragment) {
  packet::PacketSpec spec = MakeDatagram(std::string(2000, 'x'));
  spec.dont_fragment = false;
  size_t fragment_count = 0;
  for (spec.ip_id = 1; spec.ip_id <= 200; ++spec.ip_id) {
    packet::SplitIntoFragments(packet::BuildPacket(spec), /*mtu=*/68, [&](Bytes fragment) {
      packet::PacketBuffer copy(fragment.begin(), fragment.end());
      owner_.slice.HandlePacket(owner_.now, nat::Direction::kOutbound,
                                {.vm = kVm, .tenant = kTenant, .slice = kSliceA}, copy);
      ++fragment_count;
    });
  }
  EXPECT_EQ(RunUntilIdle(), fragment_count);
}

TEST_F(ReleaseBudgetTest, OtherTenantDoesNotWaitForTheBacklog) {
  SendDatagramFlood();
  owner_.ReceiveFromVm(MakeSegment(kSyn), {.vm = VmId{2}, .tenant = TenantId{2}});
  RunIteration();
  RunIteration();
  EXPECT_EQ(std::ranges::count(owner_.egress, true,
                               [](const auto& packet) { return packet.GetView().IsInitialSyn(); }),
            1);
}

TEST_F(ReleaseBudgetTest, DeferredPacketsAreReturnedAtTheEndOfAnOwnership) {
  SendDatagramFlood();
  RunIteration();
  owner_.slice.StopOwning(owner_.now);
  EXPECT_EQ(owner_.egress.size() + owner_.returned_directions.size(), kFloodPacketCount);
}

TEST_F(ReleaseBudgetTest, DeferredPacketsAreDroppedAndCountedWithoutALease) {
  SendDatagramFlood();
  RunIteration();
  const size_t sent_count = owner_.egress.size();
  owner_.has_lease = false;
  EXPECT_EQ(RunUntilIdle(), 0);
  EXPECT_EQ(owner_.slice.GetStatus().drops.Get(Drop::kWaitTimeout), kFloodPacketCount - sent_count);
}

}  // namespace
}  // namespace shardnat::slice
