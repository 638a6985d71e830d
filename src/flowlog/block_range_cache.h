#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <vector>

#include "flowlog/wall_time.h"

namespace shardnat::flowlog {

// Keeps the time ranges of the segments' full blocks of entries, which never change, so that a page
// of the history reads only its own blocks. Thread-safe.
class BlockRangeCache {
 public:
  std::vector<WallTimeRange> GetRanges(const std::filesystem::path& segment) {
    const std::lock_guard lock(mutex_);
    const auto entry = ranges_.find(segment);
    return entry == ranges_.end() ? std::vector<WallTimeRange>() : entry->second;
  }

  void SetRanges(const std::filesystem::path& segment, std::vector<WallTimeRange> ranges) {
    const std::lock_guard lock(mutex_);
    if (ranges_.size() >= kMaxSegmentCount) ranges_.clear();
    ranges_[segment] = std::move(ranges);
  }

 private:
  static constexpr size_t kMaxSegmentCount = 1024;  // Each takes up to 3 KiB.

  std::mutex mutex_;
  std::map<std::filesystem::path, std::vector<WallTimeRange>> ranges_;
};

}  // namespace shardnat::flowlog
