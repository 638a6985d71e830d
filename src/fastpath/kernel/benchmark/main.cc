// The cost of a shard's XDP program for one packet, without a driver, as the kernel times it. The
// argument is the number of sessions, among which packets are spread uniformly. Needs root.

#include <benchmark/benchmark.h>
#include <linux/bpf.h>

#include "base/check.h"
#include "fastpath/kernel/testing/test_frames.h"
#include "fastpath/testing/test_worker.h"

namespace shardnat::fastpath {
namespace {

constexpr uint32_t kVmCount = 2000;

TestFlow GetFlow(uint32_t number) { return {number, packet::Protocol::kTcp, SliceId{0}, kVmCount}; }

// `build_frame(flow)` returns a frame to which the program responds with `expected_action`.
void TimeProgram(benchmark::State& state, uint32_t expected_action, auto build_frame) {
  Random random(1);
  const absl::StatusOr<KernelFastPath> path =
      LoadTestFastPath({.max_packet_age = 24h}, random);  // All frames have one send time.
  if (!path.ok()) return state.SkipWithError(path.status().ToString().c_str());
  TestWorker worker(path->tables(), 0);
  for (uint32_t number = 0; number < state.range(0); ++number) {
    SHARDNAT_CHECK(worker.AddSession(GetFlow(number)));
  }
  while (state.KeepRunning()) {
    const ProgramResult result =
        RunProgram(*path, build_frame(GetFlow(random.DrawBelow(state.range(0)))));
    SHARDNAT_CHECK(result.action == expected_action);
    state.SetIterationTime(ToSeconds(result.duration));
  }
}

// The floor of the measurement: the program returns at once.
void PassOtherProtocol(benchmark::State& state) {
  TimeProgram(state, XDP_PASS, [](const TestFlow&) { return tunnel::Buffer(64); });
}

void TranslateOutbound(benchmark::State& state) {
  TimeProgram(state, XDP_TX, [](const TestFlow& flow) {
    return BuildTunnelFrame(flow.EncapsulateOutbound(flow.BuildOutboundPacket()));
  });
}

void TranslateInbound(benchmark::State& state) {
  TimeProgram(state, XDP_TX, [](const TestFlow& flow) {
    return BuildTunnelFrame(flow.EncapsulateInbound(flow.BuildInboundPacket()));
  });
}

void DropUnsolicited(benchmark::State& state) {
  TimeProgram(state, XDP_DROP, [](TestFlow flow) {
    ++flow.binding.remote_port;
    return BuildPlainFrame(flow.BuildInboundPacket());
  });
}

void AnswerProbe(benchmark::State& state) {
  TimeProgram(state, XDP_TX, [](const TestFlow&) {
    tunnel::Buffer probe;
    tunnel::AppendProbe(tunnel::GetRouterPath(kTestRouter), 1, GetTestKey().id,
                        GetTestKey().probe_key, probe);
    return BuildTunnelFrame(probe);
  });
}

void Configure(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(1)->Arg(200'000)->Iterations(500'000)->UseManualTime();
}

BENCHMARK(PassOtherProtocol)->Apply(Configure);
BENCHMARK(TranslateOutbound)->Apply(Configure);
BENCHMARK(TranslateInbound)->Apply(Configure);
BENCHMARK(DropUnsolicited)->Apply(Configure);
BENCHMARK(AnswerProbe)->Apply(Configure);

}  // namespace
}  // namespace shardnat::fastpath
