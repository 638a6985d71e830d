#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace shardnat::wire {

// How far a worker has sent the output of the frames that it received.
struct OutputProgress {
  uint64_t flush_count = 0;
  Time oldest_held_arrival = kNever;  // As of the last flush.
};

// Computes the counter that a shard acknowledges on one link: the highest one below every bundle
// whose output may not have been sent.
class AckTracker {
 public:
  // Records the arrival of a bundle with frames that its sender retains.
  void RecordBundle(uint64_t counter, Time now, const OutputProgress& progress) {
    const bool is_new_iteration =
        receipts_.empty() || receipts_.back().flush_count != progress.flush_count;
    if (is_new_iteration && receipts_.size() < kMaxReceiptCount) receipts_.push_back({counter});
    receipts_.back() = {std::min(receipts_.back().first_counter, counter), progress.flush_count,
                        now};
  }

  uint64_t ComputeAck(uint64_t highest_received, const OutputProgress& progress) {
    while (!receipts_.empty() && receipts_.front().flush_count < progress.flush_count &&
           receipts_.front().last_arrival < progress.oldest_held_arrival) {
      receipts_.erase(receipts_.begin());
    }
    return receipts_.empty() ? highest_received : receipts_.front().first_counter - 1;
  }

 private:
  // Beyond this count, bundles join the newest receipt, which only delays their acknowledgment.
  static constexpr size_t kMaxReceiptCount = 8;

  // Consecutive bundles that are acknowledged together.
  struct Receipt {
    uint64_t first_counter = 0;
    uint64_t flush_count = 0;
    Time last_arrival;
  };

  std::vector<Receipt> receipts_;
};

}  // namespace shardnat::wire
