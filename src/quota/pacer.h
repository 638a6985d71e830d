#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace shardnat::quota {

// A token bucket for the entries of messages. It lets them leave in batches, which share datagrams.
class Pacer {
 public:
  static constexpr int64_t kMinBatchSize = 25;

  // `burst_size` is at least kMinBatchSize.
  Pacer(Duration entry_interval, int64_t burst_size)
      : entry_interval_(entry_interval), burst_size_(burst_size) {}

  Time GetDeadline() const { return full_time_ - (burst_size_ - kMinBatchSize) * entry_interval_; }
  // 0 before the deadline.
  size_t GetAllowance(Time now) const {
    if (now < GetDeadline()) return 0;
    return burst_size_ - (std::max(full_time_, now) - now) / entry_interval_;
  }
  // `count` may exceed the allowance.
  void RecordEntries(Time now, size_t count) {
    full_time_ = std::max(full_time_, now) + static_cast<int64_t>(count) * entry_interval_;
  }

 private:
  Duration entry_interval_;
  int64_t burst_size_;
  Time full_time_;
};

}  // namespace shardnat::quota
