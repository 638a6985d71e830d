#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace shardnat::router {

// Chooses which frames to drop while their next hop is congested: those of the accounts that
// recently offered at least the average number of frames. Accounts are hashed into a fixed table.
class FairDropper {
 public:
  // Counts one frame of `account`, and returns whether to drop it.
  bool ShouldDrop(uint64_t account);

 private:
  static constexpr int kIndexBitCount = 10;

  std::array<uint16_t, size_t{1} << kIndexBitCount> frame_counts_{};
  uint32_t total_frame_count_ = 0;
  uint32_t active_account_count_ = 0;
};

}  // namespace shardnat::router
