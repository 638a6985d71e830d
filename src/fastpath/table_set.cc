#include "fastpath/table_set.h"

#include <algorithm>
#include <bit>

#include "base/status.h"

namespace shardnat::fastpath {
namespace {

uint32_t GetBucketsPerWorker(const Config& config) {
  return nat::SessionMemory::GetBucketsPerWorker(config.session_capacity / config.worker_count,
                                                 config.worker_count);
}

}  // namespace

uint32_t GetDefaultSessionCapacity(Ipv4Prefix prefix, uint32_t slice_count, uint32_t worker_count) {
  slice_count = std::min<uint64_t>(slice_count, prefix.GetAddressCount());
  const uint64_t ports_per_slice = (uint64_t{prefix.GetAddressCount()} << 16) / slice_count;
  // The workers get equal parts of the capacity, and each slice uses one worker.
  const uint64_t slices_per_worker = (slice_count - 1) / std::max(worker_count, 1U) + 1;
  return std::clamp<uint64_t>(4 * ports_per_slice * slices_per_worker * worker_count,
                              Config().session_capacity, IndexKey::kMaxEntryIndex);
}

absl::Status ValidateConfig(const Config& config) {
  if (config.worker_count < 1 || config.worker_count > kMaxWorkerCount) {
    return MakeInvalidArgument("worker_count is {}, expected 1 to {}", config.worker_count,
                               kMaxWorkerCount);
  }
  if (config.session_capacity < config.worker_count ||
      config.session_capacity > IndexKey::kMaxEntryIndex) {
    return MakeInvalidArgument("session_capacity is {}, expected {} to {}", config.session_capacity,
                               config.worker_count, IndexKey::kMaxEntryIndex);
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
  return GetBucketsPerWorker(config) * config.worker_count;
}

uint32_t GetSessionEntryCount(const Config& config) {
  // Tables that have shrunk keep pages that are partly empty. An unused chunk costs no memory.
  constexpr uint32_t kSize = kChunkSize<Session>;
  const uint32_t chunks_per_worker =
      std::min(4 * (config.session_capacity / config.worker_count) / kSize + 2,
               IndexKey::kMaxEntryIndex / kSize / config.worker_count);
  return chunks_per_worker * kSize * config.worker_count;
}

uint32_t GetBlockCount(const Config& config) {
  // From 256 MiB to 2 GiB of addresses for each part, which is far more than its quarantines need.
  const uint32_t part_size =
      std::clamp(std::bit_ceil(config.session_capacity / config.worker_count / 4), 1U << 16,
                 kMaxBlocksPerWorker);
  return part_size * (config.worker_count + 1);
}

Settings MakeSettings(const Config& config, Random& random) {
  return {.index = {{random(), random() | 1}, GetBucketsPerWorker(config), config.worker_count},
          .max_packet_age_ns = static_cast<uint64_t>(config.max_packet_age.count()),
          .worker_packet_interval_ns =
              static_cast<uint64_t>(Duration(1s).count()) / config.worker_packet_rate,
          .worker_burst_ns = static_cast<uint64_t>(config.worker_packet_burst.count()),
          .session_capacity = config.session_capacity,
          .worker_count = config.worker_count,
          .incarnation_low_bits = static_cast<uint32_t>(config.incarnation),
          .shard = config.shard,
          .tunnel_mtu = config.tunnel_mtu};
}

TableSet TableSet::Allocate(const Config& config, Random& random, nat::Arena& arena) {
  TableSet tables;
  tables.VisitTables([&]<typename Entry>(std::span<Entry>& table) {
    table = arena.AllocateArray<Entry>(GetEntryCount<Entry>(config, /*cpu_count=*/0));
  });
  tables.shard().settings = MakeSettings(config, random);
  return tables;
}

nat::SessionMemory TableSet::GetSessionMemory() const {
  return {GetTable<Session>(), GetTable<IndexBucket>(), settings().index,
          settings().session_capacity / settings().worker_count,
          [tables = *this](uint32_t index) { return tables.ProvideEntry<Session>(index); }};
}

nat::BlockMemory TableSet::GetBlockMemory(std::optional<uint32_t> worker_index) const {
  const std::span<nat::Block> blocks = GetTable<nat::Block>();
  const size_t count = blocks.size() / (settings().worker_count + 1);
  const size_t offset = worker_index ? (*worker_index + 1) * count : 0;
  return {blocks.subspan(offset, count), [tables = *this, offset](uint32_t index) {
            return tables.ProvideEntry<nat::Block>(offset + index);
          }};
}

uint64_t TableSet::ReadCounter(Counter counter) const {
  uint64_t total = 0;
  for (const CpuEntry& cpu : GetTable<CpuEntry>()) {
    total += tunnel::LoadShared(cpu.counters[ToNumber(counter)]);
  }
  return total;
}

}  // namespace shardnat::fastpath
