// Writes 100 million records (4 GB) under TMPDIR at a shard's peak rate, and queries them.

#include <benchmark/benchmark.h>
#include <fcntl.h>

#include "base/random.h"
#include "flowlog/log_directory.h"
#include "flowlog/whois.h"
#include "os/file.h"
#include "os/testing/temporary_directory.h"

namespace shardnat::flowlog {
namespace {

constexpr int64_t kRecordCount = 100'000'000;
constexpr int64_t kRecordsPerSecond = 25'000;
constexpr int64_t kBatchSize = 2500;
constexpr Ipv4Prefix kPrefix{Ipv4Address::FromOctets(198, 18, 0, 0), 27};
constexpr WallTime kStart = FromUnixMilliseconds(1'700'000'000'000);
constexpr WallTime kEnd = kStart + kRecordCount / kRecordsPerSecond * 1s;

const std::filesystem::path& GetLogDirectory() {
  static const os::TemporaryDirectory directory;
  return directory.GetPath();
}

void WriteRecord(benchmark::State& state) {
  LogDirectory log = LogDirectory::Open({.directory = GetLogDirectory()}).value();
  Random random(1);
  std::vector<Record> records(kBatchSize);
  for (WallTime now = kStart; state.KeepRunningBatch(kBatchSize);) {
    now += 1000ms * kBatchSize / kRecordsPerSecond;
    for (Record& record : records) {
      const Endpoint endpoint{
          {static_cast<uint32_t>(kPrefix.base.value + random.DrawBelow(kPrefix.GetAddressCount()))},
          static_cast<uint16_t>(1024 + random.DrawBelow(64'512))};
      record = BindingRecord{now, EventKind::kDeleted, now, endpoint};
    }
    records.back() = CoverageRecord{now, kPrefix, kStart, kStart};
    SHARDNAT_CHECK(log.AppendRecords(records).ok());
  }
}

// The worst case: the port has no record, so every segment is searched. Needs WriteRecord first.
void FindUnusedPort(benchmark::State& state, bool is_cached) {
  while (state.KeepRunning()) {
    if (!is_cached) {
      state.PauseTiming();
      for (const auto& entry : std::filesystem::directory_iterator(GetLogDirectory())) {
        const io::FileDescriptor file = os::OpenFile(entry, O_RDONLY).value();
        fdatasync(file.Get());
        posix_fadvise(file.Get(), 0, 0, POSIX_FADV_DONTNEED);
      }
      state.ResumeTiming();
    }
    const auto attribution = FindAttribution(GetLogDirectory(), {kPrefix.base, 1}, {kEnd, kEnd});
    SHARDNAT_CHECK(attribution.value().verdict == Attribution::Verdict::kUnbound);
  }
}

BENCHMARK(WriteRecord)->Iterations(kRecordCount);
BENCHMARK_CAPTURE(FindUnusedPort, cached, true)
    ->Iterations(1)
    ->Repetitions(3)
    ->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(FindUnusedPort, uncached, false)
    ->Iterations(1)
    ->Repetitions(3)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace shardnat::flowlog
