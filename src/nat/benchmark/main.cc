// The cost of the session table at one slice's share of the peak: a /30 with 46,875 sessions and
// 1,600 new flows per simulated second.

#include <benchmark/benchmark.h>
#include <unistd.h>

#include <fstream>

#include "base/mix_bits.h"
#include "nat/testing/test_replica.h"
#include "nat/translator.h"
#include "packet/checksum.h"

namespace shardnat::nat {
namespace {

constexpr uint8_t kPrefixLength = 30;
constexpr size_t kSliceCount = 4;
constexpr size_t kSessionCount = 46'875;
constexpr uint32_t kTenantCount = 256;
constexpr uint32_t kVmCount = 5'000;
constexpr uint32_t kServerCount = 20'000;
constexpr int kBatchSize = 64;
constexpr Duration kBatchInterval = 40ms;

// An owner and its buddy, with full quarantine queues.
struct LoadedSlice {
  explicit LoadedSlice(uint8_t prefix_length = kPrefixLength, size_t session_count = kSessionCount)
      : session_count(session_count), owner({}, prefix_length), buddy({}, prefix_length) {
    owner.StartOwning(now);
    while (now < Time(100s) || sessions.size() < session_count) ReplaceOldestSessions();
  }

  void ReplaceOldestSessions() {
    for (int count = 0; count < kBatchSize; ++count, ++flow_count) {
      const uint64_t hash = MixBits(flow_count);
      const uint32_t vm = hash % kVmCount;
      packet::FlowKey flow = MakeExampleFlow(vm << 16 | flow_count % 65'536, vm % kTenantCount);
      flow.remote.address.value += (hash >> 32) % kServerCount;
      sessions.push_back(owner.logger().Create(now, flow, VmId{vm}).session);
    }
    for (; sessions.size() > session_count; sessions.pop_front())
      owner.logger().Delete(now, *sessions.front());
    owner.SendRecords(now, buddy);
    owner.CommitLog(now);
    now += kBatchInterval;
    owner.RunTimers(now);
    buddy.RunTimers(now);
  }

  size_t session_count;
  Time now;
  TestReplica owner;
  TestReplica buddy;
  std::deque<Session*> sessions;
  uint32_t flow_count = 0;
};

double GetResidentMib() {
  double total_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * getpagesize() / (1 << 20);
}

// A shard owns four slices and is the buddy of four.
void FillShard(benchmark::State& state) {
  const double initial_mib = GetResidentMib();
  while (state.KeepRunning()) {
    const std::deque<LoadedSlice> slices(kSliceCount);
    state.counters["resident_mib"] = GetResidentMib() - initial_mib;
  }
}

// One session's creation, deletion and quarantines, on both replicas of a shard's four slices.
// The argument is the slices' prefix length.
void ReplaceSession(benchmark::State& state) {
  std::deque<LoadedSlice> slices;
  while (slices.size() < kSliceCount) slices.emplace_back(state.range(0));
  while (state.KeepRunningBatch(kSliceCount * kBatchSize)) {
    for (LoadedSlice& slice : slices) slice.ReplaceOldestSessions();
  }
}

void ScanSnapshot(benchmark::State& state) {
  const LoadedSlice slice;
  std::array<uint8_t, 1220> chunk;
  size_t byte_count = 0;
  while (state.KeepRunning()) {
    byte_count = 0;
    for (SnapshotScan scan(slice.owner); !scan.IsFinished();) {
      byte_count += scan.ReadChunk(slice.now, chunk);
    }
  }
  state.counters["bytes"] = static_cast<double>(byte_count);
}

// With the page faults of new memory, and the owner's scan.
void TransferSnapshot(benchmark::State& state) {
  LoadedSlice slice;
  std::optional<TestReplica> learner;
  while (state.KeepRunning()) {
    slice.owner.SendSnapshot(slice.now, learner.emplace(Settings{}, kPrefixLength));
    state.PauseTiming();
    learner.reset();
    state.ResumeTiming();
  }
}

// The learner's part alone. As in a shard, the index and the entries are resident, and the table's
// own arrays are populated first. The arguments are the prefix length and the number of sessions.
void ApplySnapshot(benchmark::State& state) {
  LoadedSlice slice(state.range(0), state.range(1));
  for (SnapshotScan scan(slice.owner); !scan.IsFinished();) {
    slice.owner.AppendChunk(slice.now, scan, /*chunk_size=*/1220);
  }
  std::optional<TestReplica> learner;
  while (state.KeepRunning()) {
    state.PauseTiming();
    const SessionMemory& memory =
        learner.emplace(Settings{}, state.range(0), Time(), nullptr, /*capacity=*/1 << 22)
            .GetPool()
            .memory;
    std::ranges::fill(memory.entries.first(2 * slice.session_count), Session{});
    std::ranges::fill(memory.buckets, IndexBucket{});
    while (!learner->table().IsPopulated()) learner->table().PopulateMemoryStep();
    state.ResumeTiming();
    for (const packet::PacketBuffer& chunk : slice.owner.unsent_records) {
      SHARDNAT_CHECK(learner->applier().ApplyRecord(slice.now, chunk).ok());
    }
  }
}

void ReleaseFullTable(benchmark::State& state) {
  LoadedSlice slice;
  Duration longest_step{};
  while (state.KeepRunning()) {
    state.PauseTiming();
    auto learner = std::make_unique<TestReplica>(Settings{}, kPrefixLength);
    slice.owner.SendSnapshot(slice.now, *learner);
    state.ResumeTiming();
    while (learner) {
      const auto start = std::chrono::steady_clock::now();
      if (learner->table().ReleaseMemoryStep()) learner.reset();
      longest_step = std::max<Duration>(longest_step, std::chrono::steady_clock::now() - start);
    }
  }
  state.counters["longest_step_ms"] = ToMilliseconds(longest_step);
}

// The tenant has used all ports that it may take towards one server.
void RefuseFlow(benchmark::State& state) {
  Random random(1);
  Arena arena;
  BlockPool blocks({arena.AllocateArray<Block>(1 << 16)});
  const TableStorage storage(blocks, /*table=*/1);
  PortAllocator allocator(arena, storage, {}, PortSpace({kExamplePublicAddress, kPrefixLength}, {}),
                          random);
  uint32_t number = 0;
  const auto choose_port = [&] {
    return allocator.ChoosePort(MakeExampleFlow(++number), VmId{1}, random);
  };
  for (const Tick now : {1, 200}) {
    for (auto choice = choose_port(); choice.refusal == PortRefusal::kNone;
         choice = choose_port()) {
      allocator.BindPort(choice.port, TenantId{1});
      allocator.ReleasePort(now, choice.port, MakeExampleFlow(number), VmId{1});
    }
    while (allocator.GetUsage().quarantined_count > 0)
      allocator.EndDueQuarantines(now + ToTickCount(16s));
  }
  while (state.KeepRunning()) SHARDNAT_CHECK(choose_port().refusal != PortRefusal::kNone);
}

void ParseAndTranslatePacket(benchmark::State& state) {
  Translator translator({}, [](Ipv4Address, Ipv4Address) { return 0; });
  const packet::PacketBuffer original = packet::BuildPacket({});
  packet::PacketBuffer bytes;
  while (state.KeepRunning()) {
    bytes = original;
    translator.TranslateOutbound(packet::ParsePacket(original), bytes, packet::kExampleVm);
  }
}

void ComputeFullSizeChecksum(benchmark::State& state) {
  const packet::PacketBuffer bytes(1400, 1);
  while (state.KeepRunning()) benchmark::DoNotOptimize(packet::ComputeChecksum(bytes));
}

BENCHMARK(FillShard)->Iterations(1)->Unit(benchmark::kMillisecond);
BENCHMARK(ReplaceSession)->Arg(kPrefixLength)->Arg(27)->Iterations(1 << 19);
BENCHMARK(ScanSnapshot)->Unit(benchmark::kMillisecond);
BENCHMARK(TransferSnapshot)->Iterations(10)->Unit(benchmark::kMillisecond);
BENCHMARK(ApplySnapshot)
    ->Args({kPrefixLength, kSessionCount})
    ->Args({27, 320'000})
    ->Iterations(10)
    ->Unit(benchmark::kMillisecond);
BENCHMARK(ReleaseFullTable)->Iterations(10)->Unit(benchmark::kMicrosecond);
BENCHMARK(RefuseFlow)->Iterations(100'000);
BENCHMARK(ParseAndTranslatePacket);
BENCHMARK(ComputeFullSizeChecksum);

}  // namespace
}  // namespace shardnat::nat
