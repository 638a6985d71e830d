#pragma once

// The types of base/ids.h without their text forms, so that BPF programs can include them.

#include <cstdint>
#include <type_traits>

namespace shardnat {

enum class ShardId : uint16_t {};   // Written "shard-N".
enum class RouterId : uint16_t {};  // Written "router-N".
enum class HostId : uint32_t {};    // Written "host-N".
enum class SliceId : uint16_t {};   // Unique in the cluster. A shard's slices have consecutive ids.
enum class TenantId : uint32_t {};
enum class VmId : uint64_t {};  // Never reused for another VM.

// Identifies one run of a process. A later run of a shard has a greater value; 0 means none.
using Incarnation = uint64_t;
// Counts the owners of a slice, from 1.
using Epoch = uint32_t;
// Counts the placement maps, from 1; 0 means that there is no map yet.
using MapVersion = uint32_t;

template <typename Enum>
constexpr std::underlying_type_t<Enum> ToNumber(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

// Found by nlohmann::json, which would write an enum as a signed number.
template <typename Json>
void to_json(Json& json, VmId id) {  // NOLINT(readability-identifier-naming)
  json = ToNumber(id);
}

// The worker thread that serves `slice` on a shard with `worker_count` workers, in any role.
constexpr int GetWorkerIndex(SliceId slice, int worker_count) {
  return ToNumber(slice) % worker_count;
}

inline constexpr uint32_t kMaxRouterCount = 256;  // Router ids are below this value.

}  // namespace shardnat
