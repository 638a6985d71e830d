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
// that may still arrive, or whose output may not have been sent.
class AckTracker {
 public:
  // Records the arrival of a bundle with frames that its sender retains.
  void RecordBundle(uint64_t counter, Time now, const OutputProgress& progress) {
    const bool is_new_iteration =
        receipts_.empty() || receipts_.back().flush_count != progress.flush_count;
    if (is_new_iteration && receipts_.size() < kMaxReceiptCount) receipts_.push_back({counter});
    Receipt& receipt = receipts_.back();
    receipt.first_counter = std::min(receipt.first_counter, counter);
    receipt.flush_count = progress.flush_count;
    receipt.last_arrival = now;
  }

  // Records that a later bundle has overtaken those from `first_counter`, which count as lost only
  // after `timeout`.
  void RecordGap(uint64_t first_counter, Time now, Duration timeout,
                 const OutputProgress& progress) {
    RecordBundle(first_counter, now, progress);
    receipts_.back().gap_deadline = now + timeout;
  }

  uint64_t ComputeAck(uint64_t highest_received, Time now, const OutputProgress& progress) {
    std::erase_if(receipts_, [&](const Receipt& receipt) {
      return receipt.flush_count < progress.flush_count &&
             receipt.last_arrival < progress.oldest_held_arrival && receipt.gap_deadline <= now;
    });
    uint64_t ack = highest_received;
    for (const Receipt& receipt : receipts_) ack = std::min(ack, receipt.first_counter - 1);
    return ack;
  }

 private:
  // Beyond this count, bundles join the newest receipt, which only delays their acknowledgment.
  static constexpr size_t kMaxReceiptCount = 8;

  // Consecutive bundles that are acknowledged together.
  struct Receipt {
    uint64_t first_counter = 0;
    uint64_t flush_count = 0;
    Time last_arrival;
    Time gap_deadline = Time::min();
  };

  std::vector<Receipt> receipts_;
};

}  // namespace shardnat::wire
