#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace shardnat::router {

enum class Share : uint8_t { kBelowAverage, kAtLeastAverage, kMajority };

// Estimates each account's share of the recent frames. Accounts are hashed into a fixed table.
class ShareEstimator {
 public:
  // Counts one frame of `account`, and returns the account's share. Every share is kBelowAverage
  // while all accounts together send under 2,500 frames/s.
  Share CountFrame(uint64_t account);
  // Returns the account's part of the recent frames, from 0 to 1.
  double GetFraction(uint64_t account) const;
  // Lets the counts decay. Call it at every poll; it needs no timer.
  void AdvanceTime(Time now);

 private:
  static constexpr int kIndexBitCount = 10;

  static size_t GetIndex(uint64_t account);
  void HalveCounts();

  std::array<uint16_t, size_t{1} << kIndexBitCount> frame_counts_{};
  uint32_t total_frame_count_ = 0;
  uint32_t active_account_count_ = 0;
  Time decay_time_;
};

}  // namespace shardnat::router
