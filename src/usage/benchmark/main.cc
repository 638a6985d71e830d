// Usage: usage_benchmark DIRECTORY [HOURS]
// Writes the last HOURS (default: 744) of shard-0's usage, for 40,000 VMs of 5,000 tenants. In the
// last hour every VM has traffic in every minute. In the others each has traffic in one minute,
// which saves space and leaves the hour's sum as large.

#include <fmt/core.h>

#include "base/number.h"
#include "base/random.h"
#include "base/status.h"
#include "os/clock.h"
#include "usage/recorder.h"

namespace shardnat::usage {
namespace {

constexpr uint32_t kVmCount = 40'000;
constexpr uint32_t kTenantCount = 5000;

absl::Status WriteHours(const std::filesystem::path& directory, uint32_t hour_count) {
  FileStore files(directory);
  RETURN_IF_ERROR(files.Load());
  const Minute last_hour = ToMinute(std::chrono::system_clock::now()) / kMinutesPerHour - 1;
  Recorder recorder(ShardId{}, 1, {}, files);
  Random random(1);
  for (Minute hour = last_hour + 1 - hour_count; hour <= last_hour; ++hour) {
    const bool is_full = hour == last_hour;
    Duration recording_time{};
    for (Minute minute = 0; minute < kMinutesPerHour; ++minute) {
      std::vector<std::pair<VmKey, Counts>> counts;
      for (uint32_t vm = is_full ? 0 : minute; vm < kVmCount; vm += is_full ? 1 : kMinutesPerHour) {
        const uint64_t packet_count = 1 + random() % 1000;
        counts.push_back({{TenantId{vm % kTenantCount}, VmId{vm}},
                          {100 * packet_count, 1000 * packet_count, packet_count, packet_count}});
      }
      const Time start_time = os::ReadClock();
      recorder.AddCounts(GetStartTime(hour * kMinutesPerHour + minute) + 30s, counts);
      recording_time += os::ReadClock() - start_time;
    }
    const Time merge_start_time = os::ReadClock();
    const FileId id = {ShardId{}, 1, hour * kMinutesPerHour, false};
    ASSIGN_OR_RETURN(const auto merged, files.MergeHour(id));
    files.Add(merged.first, merged.second);
    const Duration merge_time = os::ReadClock() - merge_start_time;
    RETURN_IF_ERROR(files.Save());
    if (!is_full) continue;
    fmt::print("A full hour takes {} bytes. Recording took {:.1f} ms, and its merge {:.0f} ms.\n",
               file_size(directory / ToString(FileName{id, 1})),
               ToMilliseconds(recording_time) / kMinutesPerHour, ToMilliseconds(merge_time));
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace shardnat::usage

int main(int argc, char** argv) {
  const auto hour_count = shardnat::ParseNumber<uint16_t>(argc > 2 ? argv[2] : "744");
  const absl::Status status = argc < 2 || !hour_count
                                  ? absl::InvalidArgumentError("expected DIRECTORY [HOURS]")
                                  : shardnat::usage::WriteHours(argv[1], *hour_count);
  if (!status.ok()) fmt::print(stderr, "{}\n", status.ToString());
  return status.ok() ? 0 : 1;
}
