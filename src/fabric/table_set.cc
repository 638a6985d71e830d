#include "fabric/table_set.h"

#include <algorithm>
#include <atomic>
#include <numeric>

#include "base/check.h"

namespace shardnat::fabric {
namespace {

// An equal store would take the cache line from every CPU that forwards.
template <typename Value>
void StoreIfChanged(Value& destination, std::type_identity_t<Value> value) {
  if (destination != value) tunnel::StoreShared(destination, value);
}

}  // namespace

uint32_t GetChunkCount(const Settings& settings, uint32_t cpu_count) {
  return cpu_count + settings.copy_ring_bytes / sizeof(CopyChunk);
}

TableSet TableSet::Allocate(const Settings& settings, nat::Arena& arena, uint32_t cpu_count) {
  const TableSet tables{arena.AllocateArray<RouterEntry>(1).data(),
                        arena.AllocateArray<CpuEntry>(cpu_count + 1),
                        arena.AllocateArray<CopyChunk>(GetChunkCount(settings, cpu_count + 1))};
  tables.Initialize(settings);
  return tables;
}

void TableSet::Initialize(const Settings& settings) const {
  router->settings = {
      .max_age_us = static_cast<uint32_t>(settings.link.max_packet_age / 1us),
      .ring_chunk_count = static_cast<uint32_t>(chunks.size() - cpus.size()),
      .path = tunnel::GetRouterPath(settings.id),
      .tunnel_mtu = static_cast<uint16_t>(settings.link.underlay_mtu - tunnel::kMaxOverhead)};
  for (uint32_t index = 0; index < cpus.size(); ++index) cpus[index].chunk_index = index;
  std::iota(router->chunk_ring.begin(),
            router->chunk_ring.begin() + router->settings.ring_chunk_count, cpus.size());
}

void TableSet::SetDetour(Route route) const {
  StoreIfChanged(router->detour, std::bit_cast<uint64_t>(route));
}

void TableSet::SetRoute(SliceId slice, Route route) const {
  SHARDNAT_CHECK(slice != tunnel::kAnySlice);
  StoreIfChanged(router->routes[ToNumber(slice)], std::bit_cast<uint64_t>(route));
}

void TableSet::SetPrefixes(std::span<const SlicePrefix> prefixes) const {
  const size_t count = std::min<size_t>(prefixes.size(), kPrefixCapacity - 1);
  for (size_t index = 0; index < count; ++index) {
    const auto& [prefix, slice] = prefixes[count - 1 - index];
    const PrefixEntry entry{slice, static_cast<uint8_t>(32 - prefix.length), true, prefix.base};
    StoreIfChanged(router->prefixes[index], std::bit_cast<uint64_t>(entry));
  }
  for (size_t index = count; router->prefixes[index] != 0; ++index) {
    tunnel::StoreShared(router->prefixes[index], 0);
  }
}

void TableSet::SetFallbackSlices(std::span<const SliceId> slices) const {
  const size_t count = std::min<size_t>(slices.size(), kPrefixCapacity);
  for (size_t index = 0; index < count; ++index) {
    StoreIfChanged(router->fallback_slices[index], slices[index]);
  }
  StoreIfChanged(router->fallback_slice_count, count);
}

void TableSet::RequestWakeup() const { std::atomic_ref(router->needs_wakeup).exchange(1); }

uint32_t TableSet::CountDatagrams(NextHopIndex next_hop, tunnel::Round round) const {
  uint32_t total = 0;
  for (const CpuEntry& cpu : cpus) total += cpu.sent_counters[next_hop].GetCount(round);
  return total;
}

uint64_t TableSet::CountOutcomes(Outcome outcome) const {
  uint64_t total = 0;
  for (const CpuEntry& cpu : cpus) {
    total += tunnel::LoadShared(cpu.outcome_counts[ToNumber(outcome)]);
  }
  return total;
}

}  // namespace shardnat::fabric
