#pragma once

// Comparisons of TCP sequence numbers, which wrap around.

#include <cstdint>

namespace shardnat::packet {

constexpr bool IsAfter(uint32_t sequence, uint32_t other) {
  return static_cast<int32_t>(sequence - other) > 0;
}

constexpr bool IsInRange(uint32_t sequence, uint32_t first, uint32_t last) {
  return sequence - first <= last - first;
}

// Distances in sequence space: of a few lost segments, and of a large window.
inline constexpr uint32_t kSmallGap = 1 << 15;
inline constexpr uint32_t kLargeGap = 1 << 24;

// A server with SYN cookies accepts a connection from a segment that starts up to this far after
// the SYN. Linux takes the difference for another MSS index.
inline constexpr uint32_t kMaxFirstDataOffset = 3;

constexpr bool IsNear(uint32_t sequence, uint32_t other, uint32_t distance) {
  return IsInRange(sequence, other - distance, other + distance);
}

// Whether a segment's numbers belong to another connection than the tracked ones. A transfer in one
// direction may move one of them by any distance.
constexpr bool AreNumbersDistant(uint32_t sequence, uint32_t ack, uint32_t tracked_sequence,
                                 uint32_t tracked_ack) {
  const auto count_near_numbers = [&](uint32_t distance) {
    return IsNear(sequence, tracked_sequence, distance) + IsNear(ack, tracked_ack, distance);
  };
  return count_near_numbers(kSmallGap) == 0 && count_near_numbers(kLargeGap) < 2;
}

}  // namespace shardnat::packet
