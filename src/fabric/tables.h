#pragma once

// The memory that a router's worker shares with the forwarder. Zero bytes are its initial state.
// Whatever changes under a reader is one word, or has a version. BPF programs include this.

#include <array>
#include <bit>
#include <cstdint>

#include "fabric/outcome.h"
#include "tunnel/key_table.h"
#include "tunnel/path_health.h"
#include "tunnel/round_counters.h"
#include "tunnel/router_table.h"
#include "tunnel/shared_memory.h"

namespace shardnat::fabric {

using tunnel::PathHealth;

// One run of a shard, or another router. A removed next hop's index is used again.
using NextHopIndex = uint16_t;
inline constexpr uint32_t kMaxNextHopCount = 1024;
inline constexpr uint32_t kPrefixCapacity = 16'384;  // The last entry stays unused.
inline constexpr uint32_t kSliceIdCount = 0x10000;
inline constexpr uint32_t kPathCount = 0x10000;
inline constexpr uint32_t kMaxRingChunkCount = 8192;

struct alignas(uint64_t) Route {
  bool HasNextHop() const { return port != 0; }

  Ipv4Address address;  // With `port`, the shard worker that serves the slice, or a router.
  uint16_t port = 0;
  NextHopIndex next_hop : 14 = 0;
  PathHealth health : 2 {PathHealth::kDown};
};

struct alignas(uint64_t) PrefixEntry {
  bool Contains(Ipv4Address address) const {
    return is_used && uint64_t{address.value - base.value} >> (host_bit_count & 63) == 0;
  }

  SliceId slice{};
  uint8_t host_bit_count = 0;
  bool is_used = false;
  Ipv4Address base;
};

template <typename Value>
Value LoadWord(const uint64_t& word) {
  return std::bit_cast<Value>(tunnel::LoadShared(word));
}

// Constant while the forwarder runs.
struct ForwarderSettings {
  uint32_t max_age_us = 0;
  uint32_t ring_chunk_count = 0;  // 1 to kMaxRingChunkCount.
  tunnel::PathIndex path = tunnel::kNoPath;
  uint16_t tunnel_mtu = 0;
};

// The path from a host or another router. They are too many for counters on each CPU.
struct alignas(64) IncomingPath {
  tunnel::Round probed_round;
  tunnel::RoundCounters counters;
};

struct alignas(64) RouterEntry {
  ForwarderSettings settings;
  uint32_t fallback_slice_count = 0;
  // 0 while the router may not have heard every shard yet, so that an unknown slice may exist.
  uint32_t has_all_routes = 0;
  uint64_t detour = 0;  // The Route to another router, for each slice whose own is less healthy.
  tunnel::KeyTable keys;
  tunnel::RouterTable routers;
  // The XDP program passes every frame to the kernel from then on. The worker keeps extending it.
  alignas(64) uint64_t forwarding_end_ns = 0;
  // Probes are answered until then, so hosts leave a router whose worker has stopped.
  uint64_t heartbeat_end_ns = 0;
  uint16_t route_count = 0;  // For tunnel::Probe, as is `impairment`.
  uint8_t impairment = 0;
  // Set by the worker while it sends no probes, and cleared by the datagram that wakes it.
  alignas(64) uint64_t needs_wakeup = 0;
  alignas(64) std::array<tunnel::Round, kMaxNextHopCount> rounds;
  std::array<uint64_t, kSliceIdCount> routes;  // Routes, by slice id.
  // Disjoint PrefixEntries by descending base, and then zeros. A search during a change can miss,
  // and the kernel then routes the packet to the worker.
  std::array<uint64_t, kPrefixCapacity> prefixes;
  // The slices that get the datagrams of hosts that know no better destination.
  std::array<SliceId, kPrefixCapacity> fallback_slices;
  // The indexes of the full CopyChunks. A CPU exchanges its own for the oldest.
  alignas(64) uint64_t chunk_exchange_count = 0;
  std::array<uint64_t, kMaxRingChunkCount> chunk_ring;
  std::array<IncomingPath, kPathCount> incoming_paths;
};

// How many datagrams one CPU has sent to one next hop, in each of the last rounds.
class SentCounters {
 public:
  // Returns the new count.
  uint32_t AddDatagram(tunnel::Round round) {
    const uint32_t count = GetCount(round) + 1;
    tunnel::StoreShared(slots_[round % kSlotCount], uint64_t{round} << 32 | count);
    return count;
  }
  uint32_t GetCount(tunnel::Round round) const {
    const uint64_t slot = tunnel::LoadShared(slots_[round % kSlotCount]);
    return slot >> 32 == round ? static_cast<uint32_t>(slot) : 0;
  }

 private:
  static constexpr tunnel::Round kSlotCount = 4;

  std::array<uint64_t, kSlotCount> slots_;
};

// Only its CPU writes it. The last entry is the worker's.
struct alignas(64) CpuEntry {
  uint32_t chunk_index = 0;          // Of the CopyChunk that gets the next copy.
  uint64_t overwritten_time_ns = 0;  // The latest send time of a copy that it has overwritten.
  std::array<uint64_t, std::bit_ceil(size_t{ToNumber(Outcome::kCount)})> outcome_counts;
  alignas(64) std::array<SentCounters, kMaxNextHopCount> sent_counters;
};

inline void CountOutcome(CpuEntry& cpu, Outcome outcome) {
  uint64_t& count = tunnel::GetElement(cpu.outcome_counts, ToNumber(outcome));
  tunnel::StoreShared(count, count + 1);
}

// Precedes the body of a copy, which is all that follows a datagram's HopHeader.
struct CopyHeader {
  uint64_t GetRecordSize() const { return (sizeof(CopyHeader) + body_size + 7) & ~uint64_t{7}; }

  uint64_t send_time_ns = 0;
  tunnel::HopHeader hop;
  NextHopIndex next_hop = 0;
  uint16_t body_size = 0;
};

// Consecutive copies of one CPU. The writer never waits for the reader: it changes `number`
// before it overwrites the records, and the reader checks `number` after it has read them.
struct alignas(64) CopyChunk {
  static constexpr uint64_t kCapacity = (128 << 10) - 64;
  // The BPF verifier needs a constant bound on a copy's size, and this much room at its offset.
  static constexpr uint64_t kMaxXdpBodySize = 4096;
  static constexpr uint64_t kMaxOffset = kCapacity - sizeof(CopyHeader) - kMaxXdpBodySize;

  uint64_t number = 0;
  uint64_t used_byte_count = 0;
  uint64_t last_send_time_ns = 0;
  alignas(64) std::array<uint8_t, kCapacity> records;
};

}  // namespace shardnat::fabric
