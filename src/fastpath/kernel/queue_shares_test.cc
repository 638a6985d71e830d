// One tenant's flood fills only its own share of the queue to a worker.

#include <bpf/bpf.h>
#include <gtest/gtest.h>

#include "fastpath/kernel/testing/test_frames.h"
#include "os/testing/network_namespace_fixture.h"

namespace shardnat::fastpath {
namespace {

using packet::Protocol;

// Its records exceed the queue, and its rate does not exceed `worker_packet_rate`.
constexpr int kFloodPacketCount = 20'000;
constexpr int kQuietPacketCount = 20;

class QueueSharesTest : public os::NetworkNamespaceFixture {
 protected:
  void SetUp() override {
    NetworkNamespaceFixture::SetUp();
    if (IsSkipped()) return;
    path_.emplace(LoadTestFastPath({.session_capacity = 8,
                                    .vm_capacity = 8,
                                    .max_packet_age = 1h,  // The floods repeat one datagram.
                                    .worker_packet_rate = 10'000'000},
                                   random_)
                      .value());
    worker_.emplace(path_->tables(), 0);
  }

  TestFlow AddFlow(uint32_t tenant, Protocol protocol, SessionMode mode) {
    TestFlow flow(++flow_count_, protocol);
    flow.attachment.tenant = flow.binding.tenant = TenantId{tenant};
    EXPECT_TRUE(worker_->AddSession(flow, mode));
    return flow;
  }

  void SendPackets(const TestFlow& flow, int count, const packet::PacketSpec& spec = {}) {
    const tunnel::Buffer frame =
        BuildTunnelFrame(flow.EncapsulateOutbound(flow.BuildOutboundPacket(spec)));
    for (int index = 0; index < count; ++index) RunProgram(*path_, frame);
  }

  void ExpectRoomForOtherTenant() {
    const uint64_t drop_count = GetDropCount();
    SendPackets(AddFlow(2, Protocol::kUdp, SessionMode::kPassToWorker), kQuietPacketCount);
    EXPECT_EQ(GetDropCount(), drop_count);
  }

  uint64_t GetDropCount() const { return path_->tables().ReadCounter(Counter::kWorkerQueueFull); }
  size_t DrainQueue() const {
    return path_->GetQueue(0).ReadRecords(SIZE_MAX, [](const bpf::RecordHeader&, Bytes) {});
  }

  Random random_{1};
  std::optional<KernelFastPath> path_;
  std::optional<TestWorker> worker_;
  uint32_t flow_count_ = 0;
};

TEST_F(QueueSharesTest, FloodOfPacketsForTheWorker) {
  const TestFlow flow = AddFlow(1, Protocol::kUdp, SessionMode::kPassToWorker);
  SendPackets(flow, kFloodPacketCount);
  const size_t share = DrainQueue();
  EXPECT_GT(GetDropCount(), 0);
  EXPECT_EQ(share + GetDropCount(), kFloodPacketCount);
  // A read returns the whole share.
  SendPackets(flow, kFloodPacketCount);
  EXPECT_EQ(2 * share + GetDropCount(), 2 * kFloodPacketCount);
  ExpectRoomForOtherTenant();
}

TEST_F(QueueSharesTest, FloodOfPacketsWithoutANextHop) {
  ASSERT_EQ(bpf_map_delete_elem(path_->GetNextHopMapDescriptor(), &bpf::kInternetDestination), 0);
  SendPackets(AddFlow(1, Protocol::kUdp, SessionMode::kTranslate), kFloodPacketCount);
  EXPECT_GT(GetDropCount(), 0);
  ExpectRoomForOtherTenant();
}

}  // namespace
}  // namespace shardnat::fastpath
