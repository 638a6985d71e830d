#pragma once

#include <bit>
#include <cstdint>

namespace shardnat::shard {

// Decides whether a path is lossy, from probes that are too infrequent for tunnel::PathQuality to
// measure a rate. A single outage of any length is one burst of losses, and so is not enough.
class LossDetector {
 public:
  LossDetector() = default;
  // A path becomes lossy only if at least `min_loss_count` of the last 32 probes were lost.
  explicit LossDetector(int min_loss_count) : min_loss_count_(min_loss_count) {}

  void RecordProbe(bool is_lost) {
    losses_ = losses_ << 1 | uint32_t{is_lost};
    const int burst_count = std::popcount(losses_ & ~(losses_ << 1));
    is_lossy_ = (burst_count >= kMinBurstCount && std::popcount(losses_) >= min_loss_count_) ||
                (is_lossy_ && HasRecentLoss());
  }
  bool HasRecentLoss() const { return losses_ != 0; }
  // It stays true until HasRecentLoss() is false.
  bool IsLossy() const { return is_lossy_; }

 private:
  static constexpr int kMinBurstCount = 3;

  int min_loss_count_ = 0;
  uint32_t losses_ = 0;  // One bit for each of the last 32 probes.
  bool is_lossy_ = false;
};

}  // namespace shardnat::shard
