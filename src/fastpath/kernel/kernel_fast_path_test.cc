#include "fastpath/kernel/kernel_fast_path.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <gtest/gtest.h>
#include <net/if.h>

#include "fastpath/kernel/testing/test_frames.h"
#include "fastpath/testing/test_worker.h"
#include "os/testing/network_namespace_fixture.h"
#include "wire/peer.h"

namespace shardnat::fastpath {
namespace {

using KernelFastPathTest = os::NetworkNamespaceFixture;

TEST_F(KernelFastPathTest, ReplyIsAcceptedOnlyFromAConfiguredRouter) {
  Random random(1);
  auto path = LoadTestFastPath({.session_capacity = 8, .vm_capacity = 8}, random);
  ASSERT_EQ(path.status(), absl::OkStatus());
  TestWorker worker(path->tables(), 0);
  const TestFlow flow(1, packet::Protocol::kUdp);
  worker.AddSession(flow);
  const tunnel::Buffer frame = BuildTunnelFrame(flow.EncapsulateInbound(flow.BuildInboundPacket()));
  EXPECT_EQ(RunProgram(*path, frame).action, XDP_TX);
  path->tables().shard().routers.SetRouters(
      std::array{wire::RouterAddress{kTestRouter, kTestShardEndpoint}});
  EXPECT_EQ(RunProgram(*path, frame).action, XDP_DROP);
  EXPECT_EQ(path->tables().ReadCounter(Counter::kUnauthenticDatagram), 1);
}

// Otherwise the router would discard its copy of a packet that can still die with the worker.
TEST_F(KernelFastPathTest, EchoReportsAPacketWithoutANextHopAsLeftToTheWorker) {
  Random random(1);
  auto path = LoadTestFastPath({.session_capacity = 8, .vm_capacity = 8}, random);
  ASSERT_EQ(path.status(), absl::OkStatus());
  TestWorker worker(path->tables(), 0);
  const TestFlow flow(1, packet::Protocol::kUdp);
  worker.AddSession(flow);
  tunnel::Round round = 0;
  const auto send_packet_and_probe = [&] {
    constexpr tunnel::PathIndex kPath = tunnel::GetRouterPath(RouterId{1});
    tunnel::Buffer datagram = flow.EncapsulateOutbound(flow.BuildOutboundPacket());
    StoreUnaligned(datagram.data(),
                   tunnel::HopHeader{.slice = SliceId{0}, .path = kPath, .round = ++round});
    RunProgram(*path, BuildTunnelFrame(datagram));
    tunnel::Buffer probe;
    tunnel::AppendProbe(kPath, round, GetTestKey().id, GetTestKey().probe_key, probe);
    const ProgramResult echo = RunProgram(*path, BuildTunnelFrame(probe));
    return tunnel::ReadHeader<tunnel::Probe>(Bytes(echo.frame).last(probe.size()))
        .value()
        .rounds[0];
  };
  EXPECT_EQ(send_packet_and_probe(), (tunnel::RoundReport{0, 1}));

  ASSERT_EQ(bpf_map_delete_elem(path->GetNextHopMapDescriptor(), &bpf::kInternetDestination), 0);
  EXPECT_EQ(send_packet_and_probe(), (tunnel::RoundReport{1, 1}));
  EXPECT_EQ(path->tables().ReadCounter(Counter::kOutboundTranslated), 1);
  EXPECT_EQ(path->tables().ReadCounter(Counter::kOutboundSentByWorker), 1);
  EXPECT_EQ(path->GetQueue(0).ReadRecords(
                10, [](const bpf::RecordHeader& header,
                       Bytes) { EXPECT_EQ(header.type, bpf::RecordType::kUnroutedPacket); }),
            1);
}

}  // namespace
}  // namespace shardnat::fastpath
