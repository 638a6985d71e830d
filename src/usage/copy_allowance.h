#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace shardnat::usage {

// The replayed copies of one host's outbound packets that one shard leaves unbilled. The host is
// not trusted, and could mark all its packets as copies.
class CopyAllowance {
 public:
  // Twice what the default rings of a host and a router hold together.
  static constexpr double kMaxBytes = 192 << 20;
  static constexpr double kBytesPerSecond = 10'000;
  static constexpr double kBytesPerBilledByte = 0.01;

  // Returns `original_bytes`, plus the part of `copied_bytes` that exceeds the allowance.
  uint64_t GetBilledBytes(Time now, uint64_t original_bytes, uint64_t copied_bytes) {
    const double earned_bytes = kBytesPerSecond * ToSeconds(now - std::min(now, update_time_)) +
                                kBytesPerBilledByte * static_cast<double>(original_bytes);
    update_time_ = now;
    bytes_ = std::min(kMaxBytes, bytes_ + earned_bytes);
    const uint64_t free_bytes = std::min(copied_bytes, static_cast<uint64_t>(bytes_));
    bytes_ -= static_cast<double>(free_bytes);
    return original_bytes + copied_bytes - free_bytes;
  }

 private:
  double bytes_ = kMaxBytes;
  Time update_time_ = kNever;
};

}  // namespace shardnat::usage
