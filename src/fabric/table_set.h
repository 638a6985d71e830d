#pragma once

#include <span>
#include <vector>

#include "base/address.h"
#include "fabric/settings.h"
#include "fabric/tables.h"
#include "nat/arena.h"

namespace shardnat::fabric {

struct SlicePrefix {
  Ipv4Prefix prefix;
  SliceId slice{};
};

// Those of the ring, and one for each of `cpu_count` CpuEntries.
uint32_t GetChunkCount(const Settings& settings, uint32_t cpu_count);

// The worker's view of the tables, in the kernel's memory or in an arena. Copies share the tables.
struct TableSet {
  // For the worker and `cpu_count` other CPUs.
  static TableSet Allocate(const Settings& settings, nat::Arena& arena, uint32_t cpu_count = 0);

  // Call it once, on tables of zero bytes. `settings` must be valid.
  void Initialize(const Settings& settings) const;

  uint32_t GetWorkerCpuIndex() const { return cpus.size() - 1; }

  void SetRoute(SliceId slice, Route route) const;
  void SetDetour(Route route) const;
  // `prefixes` are disjoint and ascending. Of both lists, what exceeds the capacity is left out.
  void SetPrefixes(std::span<const SlicePrefix> prefixes) const;
  void SetFallbackSlices(std::span<const SliceId> slices) const;

  // Makes the next datagram that starts a round wake the worker. Count the datagrams after it.
  void RequestWakeup() const;
  // These two return the sum over all CPUs.
  uint32_t CountDatagrams(NextHopIndex next_hop, tunnel::Round round) const;
  uint64_t CountOutcomes(Outcome outcome) const;

  RouterEntry* router = nullptr;
  std::span<CpuEntry> cpus;
  std::span<CopyChunk> chunks;
};

}  // namespace shardnat::fabric
