#pragma once

// The memory that a shard's workers share with its fast path. Each table is an array that starts as
// zero bytes. Workers write it through the writer classes. BPF programs include this.

#include <array>
#include <bit>
#include <cstdint>

#include "base/mix_bits.h"
#include "fastpath/account.h"
#include "fastpath/counter.h"
#include "fastpath/traffic_counters.h"
#include "nat/session_index.h"
#include "packet/flow_types.h"
#include "tunnel/key_table.h"
#include "tunnel/round_counters.h"
#include "tunnel/router_table.h"
#include "tunnel/shared_memory.h"

namespace shardnat::fastpath {

using tunnel::CoarseTime;
using tunnel::Versioned;

inline constexpr size_t kCacheLineSize = 64;
inline constexpr uint32_t kMaxWorkerCount = 64;

using packet::Direction;

using nat::IndexBucket;
using nat::IndexKey;
using nat::Session;
using nat::SessionMode;
using nat::TableId;

// Indexed by SliceId.
struct alignas(32) SliceEntry {
  uint64_t lease_end_ns;          // On CLOCK_BOOTTIME. No packet is translated from then on.
  uint64_t table_commit_time_ns;  // A lower bound of each nat::Session::commit_time_ns.
  TableId table;                  // The sessions of other tables are ignored.
  bool is_complete;               // The worker needs no packet that matches no session of `table`.
  uint8_t ip_id_parity;           // 0 or 1, and different on the two replicas.
  bool has_writer;                // Only for the worker.
  uint16_t reserved;
  CoarseTime last_packet_time;  // Of any session.
  // Under this map version, or none if it is 0, no other slice has a session of this slice's
  // buckets.
  MapVersion sole_holder_version;
};

// Maps public addresses to the slices of this shard, each of which can have any set of them.
struct alignas(kCacheLineSize) AddressBucket {
  // One shard can have all of a cluster's addresses. A bucket then has two on average.
  static constexpr uint32_t kCount = 1 << 16;

  // Consecutive addresses have consecutive buckets.
  static uint32_t GetIndex(const nat::IndexSettings& settings, Ipv4Address address) {
    return ((MixBits(address.value / kCount ^ settings.hash_key[0]) >> 32) + address.value) %
           kCount;
  }
  static uint64_t MakeSlot(Ipv4Address address, SliceId slice) {
    return uint64_t{address.value} << 32 | (ToNumber(slice) + 1U);
  }
  // Returns tunnel::kAnySlice unless `slot` is for `address`.
  static SliceId GetSlice(uint64_t slot, Ipv4Address address) {
    return slot != 0 && slot >> 32 == address.value ? static_cast<SliceId>(slot - 1)
                                                    : tunnel::kAnySlice;
  }

  std::array<uint64_t, 16> slots;  // 0 if unused.
};

struct VmLocation {
  tunnel::AttachmentId attachment;
  tunnel::MacKey key;
  Ipv4Address inside_address;
  bool is_known = false;

  bool operator==(const VmLocation&) const = default;
};

// One word that can be read atomically.
constexpr uint64_t PackEndpoint(Endpoint endpoint) {
  return uint64_t{endpoint.address.value} << 16 | endpoint.port;
}
constexpr Endpoint UnpackEndpoint(uint64_t word) {
  return {{static_cast<uint32_t>(word >> 16)}, static_cast<uint16_t>(word)};
}

// Where the sessions of one VM deliver. A move changes this entry alone.
struct alignas(kCacheLineSize) VmEntry {
  [[no_unique_address]] Versioned<VmLocation> location;  // The flag uses its padding.
  bool
      has_delivery;  // Set by the fast path, and cleared by the worker, which then probes the host.
  uint64_t relay;    // PackEndpoint() of the shard through which the host is reached, or 0.
  // The latest send time that was seen, and in the high half the version of `location` then.
  uint64_t latest_send_time;
  CoarseTime first_arrival_time;  // Of a datagram with that send time. Written before it.

  // Indexed by the CPU, so that fewer CPUs contend for the line of a busy VM. The counts belong to
  // `location`, so the worker takes them before it changes that.
  struct alignas(kCacheLineSize) Stripe : TrafficCounters {};
  std::array<Stripe, 4> traffic;

  TrafficCounters& GetTraffic(uint32_t cpu_index) {
    return tunnel::GetElement(traffic, cpu_index % traffic.size());
  }
};
static_assert(sizeof(VmEntry) == 6 * kCacheLineSize);

// The tables with a chunk size get their memory in chunks of that many entries, as they fill.
template <typename Entry>
inline constexpr uint32_t kChunkSize = 0;
template <>
inline constexpr uint32_t kChunkSize<Session> = 16'384;
template <>
inline constexpr uint32_t kChunkSize<VmEntry> = 4096;

struct alignas(kCacheLineSize) WorkerEntry {
  // The worker has finished every packet that arrived before this time.
  uint64_t finished_time_ns;
  // From this time on, echoes report a stopped worker.
  uint64_t heartbeat_end_ns;
};

// Constant while the fast path runs.
struct Settings {
  nat::IndexSettings index;
  uint64_t max_packet_age_ns = 0;
  // The token bucket of each account: the time for one token, and for all that it holds.
  uint64_t worker_packet_interval_ns = 0;
  uint64_t worker_burst_ns = 0;
  uint32_t session_capacity = 0;
  uint32_t worker_count = 0;
  uint32_t incarnation_low_bits = 0;
  ShardId shard{};
  uint16_t tunnel_mtu = 0;
};

// The table has one entry.
struct ShardEntry {
  Settings settings;
  MapVersion map_version;
  tunnel::KeyTable keys;
  tunnel::RouterTable routers;
  std::array<WorkerEntry, kMaxWorkerCount> workers;
  std::array<tunnel::Round, kMaxRouterCount> probed_rounds;
  std::array<uint32_t, 1024> ip_id_counters;
  // An os::ExitMarker: the kernel sets kProcessExitFlag in the first word when the process ends.
  alignas(8) std::array<uint32_t, 12> exit_marker;
};
inline constexpr uint32_t kProcessExitFlag = 0x4000'0000;  // FUTEX_OWNER_DIED.

// The stamp of a delivery.
inline tunnel::Stamp MakeStamp(const ShardEntry& shard, uint64_t now_ns) {
  return {.send_time = tunnel::ToCoarseTime(now_ns),
          .map_version = tunnel::LoadShared(shard.map_version),
          .type = tunnel::Type::kDelivery,
          .shard = shard.settings.shard,
          .incarnation_low_bits = shard.settings.incarnation_low_bits};
}

// One for each CPU of the XDP program, and then one for each worker. Only that one writes it.
struct alignas(kCacheLineSize) CpuEntry {
  std::array<uint64_t, std::bit_ceil(size_t{ToNumber(Counter::kCount)})> counters;
  bool has_counted_datagram;  // An echo skips the CPUs that serve no receive queue.
  alignas(kCacheLineSize) std::array<tunnel::RoundCounters, kMaxRouterCount> paths;
};

inline void CountOutcome(CpuEntry& cpu, Counter outcome) {
  uint64_t& counter = tunnel::GetElement(cpu.counters, ToNumber(outcome));
  tunnel::StoreShared(counter, counter + 1);
}

// Counts a datagram for the echoes on its path. If `is_left_to_worker`, it is lost with its worker
// until that reports progress.
inline void CountDatagram(const ShardEntry& shard, CpuEntry& cpu, const tunnel::HopHeader& hop,
                          bool is_left_to_worker) {
  const uint64_t path = tunnel::GetRouterNumber(hop.path);
  if (path < kMaxRouterCount &&
      tunnel::IsCurrentRound(hop.round,
                             tunnel::LoadShared(tunnel::GetElement(shard.probed_rounds, path)))) {
    tunnel::StoreShared(cpu.has_counted_datagram, true);
    tunnel::GetElement(cpu.paths, path).CountDatagram(hop, is_left_to_worker);
  }
}

}  // namespace shardnat::fastpath
