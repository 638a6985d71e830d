#pragma once

// The memory that a shard's workers share with its fast path. Each table is an array that starts as
// zero bytes. Workers write it through the writer classes. BPF programs include this.

#include <array>
#include <bit>
#include <cstdint>

#include "fastpath/account.h"
#include "fastpath/counter.h"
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

// Distinguishes the tables of one slice on this shard, such as the current one and a snapshot that
// is arriving. 0 means none.
using TableGeneration = uint16_t;

// Indexed by SliceId.
struct alignas(32) SliceEntry {
  uint64_t lease_end_ns;  // On CLOCK_BOOTTIME. No packet is translated from then on.
  Ipv4Address prefix_base;
  uint32_t address_count;
  TableGeneration generation;  // Sessions of other generations are ignored.
  bool is_complete;      // Every session of `generation` is in the index, so a miss is unsolicited.
  uint8_t ip_id_parity;  // 0 or 1, and different on the two replicas.
  bool has_missing_sessions;        // Some sessions of `generation` did not fit in the tables.
  TableGeneration last_generation;  // Only for the worker.
  CoarseTime last_packet_time;      // Of any session.
  // Under this map version, or none if it is 0, no other slice has a session of this slice's
  // buckets.
  MapVersion sole_holder_version;
};

// The part of a session that never changes.
struct Binding {
  TenantId tenant{};
  Ipv4Address inside_address;
  Ipv4Address remote_address;
  Ipv4Address public_address;
  uint16_t inside_port = 0;
  uint16_t remote_port = 0;
  uint16_t public_port = 0;
  SliceId slice{};
  uint32_t vm_index = 0;
  TableGeneration generation = 0;  // 0 in an unused entry.
  packet::Protocol protocol = packet::Protocol::kTcp;
  uint8_t reserved = 0;

  Endpoint GetInsideEndpoint() const { return {inside_address, inside_port}; }
  Endpoint GetRemoteEndpoint() const { return {remote_address, remote_port}; }
  Endpoint GetPublicEndpoint() const { return {public_address, public_port}; }
};

enum class SessionMode : uint8_t {
  kPassToWorker,  // For a session whose packets may have to wait for the log, or be dropped.
  kTranslate,
};

// One word that can be read atomically. Two numbers of one move counter, or with one counter, never
// have the same fingerprint.
constexpr uint64_t GetFingerprint(tunnel::ConnectionNumber number) {
  return number.GetCounter() ^ uint64_t { number.move_counter } << 32;
}

struct alignas(kCacheLineSize) Session {
  Versioned<Binding> binding;
  CoarseTime last_packet_time;  // On CLOCK_BOOTTIME.
  uint64_t commit_time_ns;      // Unless the session is TCP. See CanTranslateDatagramCopy().
  uint64_t number_fingerprint;  // Of the committed number. The worker gets packets with any other.
  SessionMode mode;
  // Only for the worker. `mode` is `requested_mode` unless the remote address is blocked.
  SessionMode requested_mode;
  bool is_blocked;
};
static_assert(sizeof(Session) == kCacheLineSize);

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
};
static_assert(sizeof(VmEntry) == 2 * kCacheLineSize);

// A part of the one hash index. See fastpath/index.h.
struct alignas(kCacheLineSize) Bucket {
  std::array<uint32_t, 16> entries;
};

struct alignas(kCacheLineSize) WorkerEntry {
  // The worker has finished every packet that arrived before this time.
  uint64_t finished_time_ns;
  // It has read every packet that arrived before this time, but may still hold some.
  uint64_t read_time_ns;
  // From this time on, echoes report a stopped worker.
  uint64_t heartbeat_end_ns;
};

// Constant while the fast path runs.
struct Settings {
  std::array<uint64_t, 2> hash_key{};
  uint64_t max_packet_age_ns = 0;
  // The token bucket of each account: the time for one token, and for all that it holds.
  uint64_t worker_packet_interval_ns = 0;
  uint64_t worker_burst_ns = 0;
  uint32_t bucket_count = 0;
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
  uint64_t pinned_session;    // An index plus 1, or 0. See PinSession().
  alignas(kCacheLineSize) std::array<tunnel::RoundCounters, kMaxRouterCount> paths;
};

// A hazard pointer. If the session at `index` is found unchanged after this call, no other session
// gets its entry until UnpinSession(). The exchange is also the necessary memory barrier.
inline void PinSession(CpuEntry& cpu, uint32_t index) {
  __sync_lock_test_and_set(&cpu.pinned_session, uint64_t{index} + 1);
}
inline void UnpinSession(CpuEntry& cpu) { tunnel::StoreShared(cpu.pinned_session, 0); }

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
