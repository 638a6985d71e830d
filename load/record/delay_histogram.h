#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

#include "load/workload/run_time.h"

namespace shardnat::load {

// Counts delays in buckets that are at most 1/16 as wide as their lower bounds.
class DelayHistogram {
 public:
  // A negative `delay` counts as 0, and one above kMaxDelay as that.
  void AddDelay(Micros delay) {
    const uint64_t value = std::clamp<Micros>(delay, 0s, kMaxDelay).count();
    const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - kPrecisionBits - 1);
    ++counts_[(shift << kPrecisionBits) + (value >> shift)];
  }

  // The lower bound in microseconds and the count of each bucket that is not empty, ascending.
  std::vector<std::pair<uint32_t, uint32_t>> ListBuckets() const {
    std::vector<std::pair<uint32_t, uint32_t>> buckets;
    for (int index = 0; index < std::ssize(counts_); ++index) {
      const int shift = std::max(0, (index >> kPrecisionBits) - 1);
      if (counts_[index] > 0)
        buckets.emplace_back((index - (shift << kPrecisionBits)) << shift, counts_[index]);
    }
    return buckets;
  }

  DelayHistogram& operator+=(const DelayHistogram& other) {
    for (size_t index = 0; index < counts_.size(); ++index) counts_[index] += other.counts_[index];
    return *this;
  }

 private:
  static constexpr int kPrecisionBits = 4;
  static constexpr int kMaxDelayBits = 24;
  static constexpr Micros kMaxDelay{(1 << kMaxDelayBits) - 1};

  std::array<uint32_t, (kMaxDelayBits - kPrecisionBits + 1) << kPrecisionBits> counts_{};
};

}  // namespace shardnat::load
