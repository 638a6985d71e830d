#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace shardnat::router {

enum class Share : uint8_t { kBelowAverage, kAtLeastAverage, kMajority };

// Estimates each account's share of the recent frames. Accounts are hashed into a fixed table.
class ShareEstimator {
 public:
  // Counts one frame of `account`, and returns the account's share.
  Share CountFrame(uint64_t account);

 private:
  static constexpr int kIndexBitCount = 10;

  std::array<uint16_t, size_t{1} << kIndexBitCount> frame_counts_{};
  uint32_t total_frame_count_ = 0;
  uint32_t active_account_count_ = 0;
};

}  // namespace shardnat::router
