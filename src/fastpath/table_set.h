#pragma once

#include <functional>
#include <optional>
#include <span>
#include <tuple>

#include "absl/status/status.h"
#include "base/address.h"
#include "base/random.h"
#include "base/time.h"
#include "fastpath/admission_credits.h"
#include "fastpath/tables.h"
#include "nat/arena.h"
#include "nat/session_pool.h"

namespace shardnat::fastpath {

template <>
inline constexpr uint32_t kChunkSize<nat::Block> = 256;

inline constexpr uint32_t kMaxBlocksPerWorker = 1 << 19;

struct Config {
  ShardId shard{};
  Incarnation incarnation = 0;
  uint32_t worker_count = 1;
  // Of both roles, divided equally among the workers. Each takes 26 bytes in the index from the
  // start, and 96 more while it exists.
  uint32_t session_capacity = 1 << 20;
  uint32_t vm_capacity = 1 << 18;    // Likewise.
  uint32_t slice_capacity = 0xffff;  // Above the greatest slice id.
  uint16_t tunnel_mtu = 1400;
  Duration max_packet_age = 1s;
  // The packets per second that one tenant may leave to the workers, and for how long it may save.
  uint32_t worker_packet_rate = 100'000;
  Duration worker_packet_burst = 100ms;
};

// On each worker, one session for each port of its slices of four shards with such a `prefix`,
// which it can hold after a failure. A shard has up to `slice_count` slices, which is at least 1.
// The result is in the range from the default of Config to the greatest valid capacity.
uint32_t GetDefaultSessionCapacity(Ipv4Prefix prefix, uint32_t slice_count, uint32_t worker_count);
absl::Status ValidateConfig(const Config& config);
uint32_t GetBucketCount(const Config& config);
uint32_t GetSessionEntryCount(const Config& config);
uint32_t GetBlockCount(const Config& config);
Settings MakeSettings(const Config& config, Random& random);

constexpr uint64_t ToNanoseconds(Time time) {
  return std::max<int64_t>(0, time.time_since_epoch().count());
}

// A view of a shard's tables, in the kernel's memory or in an arena. Copies share the tables.
class TableSet {
 public:
  // Tables in `arena`, for the simulator and tests. `config` must be valid.
  static TableSet Allocate(const Config& config, Random& random, nat::Arena& arena);

  // Calls `visit(std::span<Entry>& table)` for each table, so that it can provide the memory.
  template <typename Visitor>
  void VisitTables(Visitor visit) {
    std::apply([&](auto&... tables) { (visit(tables), ...); }, tables_);
  }

  template <typename Entry>
  std::span<Entry> GetTable() const {
    return std::get<std::span<Entry>>(tables_);
  }
  template <typename Entry>
  Entry* GetEntry(uint32_t index) const {
    return index < GetTable<Entry>().size() ? &GetTable<Entry>()[index] : nullptr;
  }
  // For a table with a kChunkSize. It precedes the first write to the entry at `index`, and returns
  // false if no memory is left. Any thread may call it, and it may block for a millisecond.
  template <typename Entry>
  bool ProvideEntry(uint32_t index) const {
    const auto& provide = std::get<Provider<Entry>>(providers_).provide;
    return !provide || provide(index);
  }
  template <typename Entry>
  void SetProvider(std::function<bool(uint32_t)> provide) {
    std::get<Provider<Entry>>(providers_).provide = std::move(provide);
  }
  // For each worker's nat::SessionPool.
  nat::SessionMemory GetSessionMemory() const;
  // The blocks, which the fast path does not read, have one part for each worker after one for
  // none.
  nat::BlockMemory GetBlockMemory(std::optional<uint32_t> worker_index) const;

  ShardEntry& shard() const { return GetTable<ShardEntry>().front(); }
  const Settings& settings() const { return shard().settings; }

  // The sum over all CPUs.
  uint64_t ReadCounter(Counter counter) const;

 private:
  template <typename Entry>
  struct Provider {
    std::function<bool(uint32_t)> provide;
  };

  std::tuple<Provider<Session>, Provider<VmEntry>, Provider<nat::Block>> providers_;
  std::tuple<std::span<ShardEntry>, std::span<SliceEntry>, std::span<Session>, std::span<VmEntry>,
             std::span<IndexBucket>, std::span<AddressBucket>, std::span<CpuEntry>,
             std::span<nat::Block>, std::span<AdmissionEntry>>
      tables_;
};

// The size of the table of Entry if an XDP program runs on `cpu_count` CPUs.
template <typename Entry>
uint32_t GetEntryCount(const Config& config, uint32_t cpu_count) {
  if constexpr (std::is_same_v<Entry, SliceEntry>) return config.slice_capacity;
  if constexpr (std::is_same_v<Entry, Session>) return GetSessionEntryCount(config);
  if constexpr (std::is_same_v<Entry, nat::Block>) return GetBlockCount(config);
  if constexpr (std::is_same_v<Entry, VmEntry>) return config.vm_capacity;
  if constexpr (std::is_same_v<Entry, IndexBucket>) return GetBucketCount(config);
  if constexpr (std::is_same_v<Entry, AddressBucket>) return AddressBucket::kCount;
  if constexpr (std::is_same_v<Entry, CpuEntry>) return cpu_count + config.worker_count;
  if constexpr (std::is_same_v<Entry, AdmissionEntry>) return config.worker_count;
  return 1;
}

}  // namespace shardnat::fastpath
