// Changes the tables from two workers while several CPUs translate.

#include <gtest/gtest.h>
#include <linux/bpf.h>
#include <linux/if_ether.h>

#include <atomic>
#include <thread>

#include "fastpath/kernel/testing/test_frames.h"
#include "fastpath/native_fast_path.h"
#include "fastpath/testing/test_worker.h"
#include "os/clock.h"
#include "os/testing/network_namespace_fixture.h"

namespace shardnat::fastpath {
namespace {

using packet::PacketBuffer;
using packet::Protocol;
using tunnel::Buffer;

constexpr uint32_t kReaderCount = 4;
constexpr uint32_t kWriterCount = 2;
// Each slice has one stable session, and two others that take turns in one entry and one VM entry.
constexpr uint32_t kFlowsPerSlice = 3;

struct TestPacket {
  Buffer datagram;
  Buffer frame;
  PacketBuffer expected_packet;
  VmLocation location;
  bool is_outbound = false;
  bool is_stable = false;
};

// The two flows that take turns have one tenant and inside address, so that only the versions of
// the entries can tell their VMs apart.
TestFlow GetFlow(uint32_t slice, uint32_t index) {
  TestFlow flow(index * 4567, index == 1 ? Protocol::kUdp : Protocol::kTcp,
                static_cast<SliceId>(slice));
  flow.binding.tenant = flow.attachment.tenant = TenantId{1};
  flow.binding.inside_address = Ipv4Address::FromOctets(10, 0, 0, 2);
  return flow;
}

TestPacket MakeTestPacket(const TestFlow& flow, bool is_outbound, bool is_stable) {
  const TestBinding& binding = flow.binding;
  const Buffer datagram = is_outbound ? flow.EncapsulateOutbound(flow.BuildOutboundPacket())
                                      : flow.EncapsulateInbound(flow.BuildInboundPacket());
  const PacketBuffer expected = packet::BuildPacket(
      {.protocol = binding.protocol,
       .source = is_outbound ? binding.GetPublicEndpoint() : binding.GetRemoteEndpoint(),
       .destination = is_outbound ? binding.GetRemoteEndpoint() : binding.GetInsideEndpoint(),
       .ttl = 63});
  return {datagram, BuildTunnelFrame(datagram), expected, flow.GetLocation(), is_outbound,
          is_stable};
}

class ConcurrencyTest : public os::NetworkNamespaceFixture {
 protected:
  // `output` is the translated packet, after a delivery header unless it is outbound, or empty.
  void CheckOutput(const TestPacket& input, Bytes output) {
    if (output.empty()) {
      missed_stable_count_ += input.is_stable;
      return;
    }
    churned_count_ += !input.is_stable;
    if (!input.is_outbound) {
      const auto header = *tunnel::ReadHeader<tunnel::AttachedHeader>(output);
      output = output.subspan(sizeof(header));
      wrong_count_ += header.attachment != input.location.attachment ||
                      !tunnel::IsAuthentic(header, input.location.key, output);
    }
    wrong_count_ += !std::ranges::equal(output, input.expected_packet);
  }

  // `translate(reader_index, input)` returns the output for CheckOutput().
  void RunThreads(const TableSet& tables, int repeat_count, auto translate) {
    std::vector<TestPacket> inputs;
    std::vector<std::unique_ptr<TestWorker>> workers;
    for (uint32_t slice = 0; slice < kWriterCount; ++slice) {
      workers.push_back(std::make_unique<TestWorker>(tables, slice));
      workers.back()->AddSession(GetFlow(slice, 0));
      for (uint32_t index = 0; index < 2 * kFlowsPerSlice; ++index) {
        inputs.push_back(MakeTestPacket(GetFlow(slice, index / 2), index % 2 == 0, index / 2 == 0));
      }
    }
    std::vector<std::jthread> writers;
    writers.reserve(kWriterCount);
    for (uint32_t slice = 0; slice < kWriterCount; ++slice) {
      writers.emplace_back([&worker = *workers[slice], slice](const std::stop_token& token) {
        const std::array flows = {GetFlow(slice, 1), GetFlow(slice, 2)};
        std::optional<nat::SessionId> index;
        for (size_t turn = 0; !token.stop_requested(); ++turn) {
          if (index) worker.sessions.RemoveSession(*index);
          index = worker.AddSession(flows[turn % 2]);
        }
      });
    }
    std::vector<std::jthread> readers;
    readers.reserve(kReaderCount);
    for (uint32_t reader = 0; reader < kReaderCount; ++reader) {
      readers.emplace_back([&, reader] {
        for (int count = 0; count < repeat_count || churned_count_ == 0; ++count) {
          for (const TestPacket& input : inputs) CheckOutput(input, translate(reader, input));
        }
      });
    }
    readers.clear();
    EXPECT_EQ(wrong_count_, 0);
    EXPECT_EQ(missed_stable_count_, 0);
  }

  // Natively each reader needs a CpuEntry, and so a worker.
  const Config config_{.worker_count = kReaderCount,
                       .session_capacity = 2 * kReaderCount,
                       .vm_capacity = 2 * kReaderCount,
                       .slice_capacity = kWriterCount,
                       .max_packet_age = 1h};  // The readers repeat their datagrams.
  Random random_{1};
  std::atomic<int> wrong_count_ = 0;
  std::atomic<int> missed_stable_count_ = 0;
  std::atomic<int> churned_count_ = 0;
};

TEST_F(ConcurrencyTest, KernelNeverCombinesTwoSessions) {
  const absl::StatusOr<KernelFastPath> path = LoadTestFastPath(config_, random_);
  ASSERT_TRUE(path.ok()) << path.status();
  RunThreads(path->tables(), 10'000, [&](uint32_t /*reader*/, const TestPacket& input) {
    const ProgramResult result = RunProgram(*path, input.frame);
    if (result.action != XDP_TX) return Buffer();
    const size_t offset = input.is_outbound ? ETH_HLEN : input.frame.size() - input.datagram.size();
    return Buffer(result.frame.begin() + offset, result.frame.end());
  });
}

TEST_F(ConcurrencyTest, NativeCodeNeverCombinesTwoSessions) {
  nat::Arena arena;
  const TableSet tables = TableSet::Allocate(config_, random_, arena);
  std::vector<NativeFastPath> paths;
  paths.reserve(kReaderCount);
  for (uint32_t reader = 0; reader < kReaderCount; ++reader) paths.emplace_back(tables, reader);
  const Time now = os::ReadClock();
  RunThreads(tables, 50'000, [&](uint32_t reader, const TestPacket& input) {
    Buffer bytes = input.datagram;
    const Verdict verdict = paths[reader].ProcessDatagram(now, bytes);
    if (verdict.packet_size == 0) return Buffer();
    bytes.erase(bytes.begin(), bytes.end() - verdict.packet_size);
    if (input.is_outbound) return bytes;
    bytes.insert(bytes.begin(), sizeof(verdict.delivery), 0);
    StoreUnaligned(bytes.data(), verdict.delivery);
    return bytes;
  });
}

}  // namespace
}  // namespace shardnat::fastpath
