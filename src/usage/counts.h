#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

#include "absl/container/btree_map.h"
#include "base/id_types.h"

namespace shardnat::usage {

// Minutes since the Unix epoch.
using Minute = uint32_t;
inline constexpr Minute kMinutesPerHour = 60;
inline constexpr Minute kMinutesPerDay = 24 * kMinutesPerHour;

// `time` must not precede the Unix epoch.
template <typename Unit>
constexpr Minute ToMinute(std::chrono::sys_time<Unit> time) {
  return static_cast<Minute>(time.time_since_epoch() / std::chrono::minutes(1));
}

constexpr std::chrono::sys_time<std::chrono::minutes> GetStartTime(Minute minute) {
  return std::chrono::sys_time<std::chrono::minutes>(std::chrono::minutes(minute));
}

// Excludes `end`.
struct Period {
  Minute start = 0;
  Minute end = 0;

  bool Contains(Period other) const { return start <= other.start && other.end <= end; }
  bool Overlaps(Period other) const { return start < other.end && other.start < end; }
  auto operator<=>(const Period&) const = default;
};

struct VmKey {
  TenantId tenant{};
  VmId vm{};

  auto operator<=>(const VmKey&) const = default;
};

// Of whole inner IP packets.
struct Counts {
  uint64_t outbound_bytes = 0;
  uint64_t inbound_bytes = 0;
  uint64_t outbound_packets = 0;
  uint64_t inbound_packets = 0;

  Counts& operator+=(const Counts& other) {
    outbound_bytes += other.outbound_bytes;
    inbound_bytes += other.inbound_bytes;
    outbound_packets += other.outbound_packets;
    inbound_packets += other.inbound_packets;
    return *this;
  }
  // Modulo 2^64, so that a sum may be negative until all its terms have been added.
  Counts operator-() const {
    return {-outbound_bytes, -inbound_bytes, -outbound_packets, -inbound_packets};
  }
  bool operator==(const Counts&) const = default;
};

// The counts of one period.
using Table = absl::btree_map<VmKey, Counts>;

}  // namespace shardnat::usage
