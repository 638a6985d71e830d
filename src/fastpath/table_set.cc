#include "fastpath/table_set.h"

#include <algorithm>

#include "base/status.h"
#include "fastpath/index.h"

namespace shardnat::fastpath {
namespace {

// A session has two entries, so full tables fill a quarter of each bucket on average. At half, one
// session in 130 would find a bucket full.
uint32_t GetSessionBucketCount(const Config& config) { return config.session_capacity / 2 + 256; }

}  // namespace

uint32_t GetDefaultSessionCapacity(Ipv4Prefix prefix) {
  const uint64_t port_count = uint64_t{prefix.GetAddressCount()} << 16;
  return std::clamp<uint64_t>(2 * port_count, Config().session_capacity, IndexKey::kMaxId);
}

absl::Status ValidateConfig(const Config& config) {
  if (config.worker_count < 1 || config.worker_count > kMaxWorkerCount) {
    return MakeInvalidArgument("worker_count is {}, expected 1 to {}", config.worker_count,
                               kMaxWorkerCount);
  }
  if (config.session_capacity < config.worker_count || config.session_capacity > IndexKey::kMaxId) {
    return MakeInvalidArgument("session_capacity is {}, expected {} to {}", config.session_capacity,
                               config.worker_count, IndexKey::kMaxId);
  }
  if (config.vm_capacity < config.worker_count) {
    return MakeInvalidArgument("vm_capacity is {}, expected at least {}", config.vm_capacity,
                               config.worker_count);
  }
  if (config.worker_packet_rate * ToSeconds(config.worker_packet_burst) < 1) {
    return MakeInvalidArgument(
        "a worker_packet_rate of {} admits no packet in a worker_packet_burst of {}",
        config.worker_packet_rate, FormatDuration(config.worker_packet_burst));
  }
  return absl::OkStatus();
}

uint32_t GetBucketCount(const Config& config) {
  return GetSessionBucketCount(config) + IndexKey::kAddressBucketCount;
}

Settings MakeSettings(const Config& config, Random& random) {
  return {.hash_key = {random(), random() | 1},
          .max_packet_age_ns = static_cast<uint64_t>(config.max_packet_age.count()),
          .worker_packet_interval_ns =
              static_cast<uint64_t>(Duration(1s).count()) / config.worker_packet_rate,
          .worker_burst_ns = static_cast<uint64_t>(config.worker_packet_burst.count()),
          .bucket_count = GetSessionBucketCount(config),
          .worker_count = config.worker_count,
          .incarnation_low_bits = static_cast<uint32_t>(config.incarnation),
          .shard = config.shard,
          .tunnel_mtu = config.tunnel_mtu};
}

std::optional<Time> ToLatestTime(CoarseTime time, Time now) {
  if (time == 0) return std::nullopt;
  const uint64_t now_ns = ToNanoseconds(now);
  const auto age = static_cast<int32_t>(tunnel::ToCoarseTime(now_ns) - time);
  return Time(
      Duration(((now_ns >> tunnel::kCoarseTimeShift) - age + 1) << tunnel::kCoarseTimeShift));
}

TableSet TableSet::Allocate(const Config& config, Random& random, nat::Arena& arena) {
  TableSet tables;
  tables.VisitTables([&]<typename Entry>(std::span<Entry>& table) {
    table = arena.AllocateArray<Entry>(GetEntryCount<Entry>(config, /*cpu_count=*/0));
  });
  tables.shard().settings = MakeSettings(config, random);
  return tables;
}

uint64_t TableSet::ReadCounter(Counter counter) const {
  uint64_t total = 0;
  for (const CpuEntry& cpu : GetTable<CpuEntry>()) {
    total += tunnel::LoadShared(cpu.counters[ToNumber(counter)]);
  }
  return total;
}

}  // namespace shardnat::fastpath
