#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>

namespace shardnat::wire {

// Accepts each datagram counter at most once, in any order within the last kSize counters.
class ReplayWindow {
 public:
  static constexpr uint64_t kSize = 2048;

  // Records `counter`. Returns false if it was recorded before or is below the window.
  bool Insert(uint64_t counter) {
    if (counter > highest_) {
      const uint64_t gap = std::min(counter - highest_, kSize);
      for (uint64_t offset = 1; offset < gap; ++offset) seen_[(counter - offset) % kSize] = false;
      highest_ = counter;
    } else if (highest_ - counter >= kSize || seen_[counter % kSize]) {
      return false;
    }
    seen_[counter % kSize] = true;
    return true;
  }

  uint64_t GetHighest() const { return highest_; }

 private:
  uint64_t highest_ = 0;
  std::bitset<kSize> seen_;
};

}  // namespace shardnat::wire
