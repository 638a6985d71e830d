#pragma once

#include <bit>
#include <cstdint>

namespace shardnat::shard {

// Decides whether a path is lossy, from probes that are too infrequent for tunnel::PathQuality to
// measure a rate. A single outage of any length is one burst of losses, and so is not enough.
class LossDetector {
 public:
  void RecordProbe(bool is_lost) {
    losses_ = losses_ << 1 | uint32_t{is_lost};
    const int burst_count = std::popcount(losses_ & ~(losses_ << 1));
    is_lossy_ = burst_count >= kMinBurstCount || (is_lossy_ && HasRecentLoss());
  }
  bool HasRecentLoss() const { return losses_ != 0; }
  // It stays true until HasRecentLoss() is false.
  bool IsLossy() const { return is_lossy_; }

 private:
  static constexpr int kMinBurstCount = 3;

  uint32_t losses_ = 0;  // One bit for each of the last 32 probes.
  bool is_lossy_ = false;
};

}  // namespace shardnat::shard
