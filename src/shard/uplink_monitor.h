#pragma once

#include <utility>

#include "absl/status/status.h"
#include "base/time.h"

namespace shardnat::shard {

// Decides from periodic probes whether a shard's uplink works. It counts probes and measures no
// time, so a pause of the process is no failure.
class UplinkMonitor {
 public:
  // Shards notice a common outage at most this far apart. That is less than the time for which an
  // owner must be less healthy than its buddy before it hands over, so such an outage moves no
  // slice.
  static constexpr Duration kProbeInterval = 100ms;

  // `result` is OK if the probe was answered. Returns whether status() has changed.
  bool RecordProbe(const absl::Status& result) {
    contrary_count_ = result.ok() == status_.ok() ? 0 : contrary_count_ + 1;
    if (contrary_count_ > 0 && contrary_count_ < kThreshold) return false;
    contrary_count_ = 0;
    return std::exchange(status_, result) != result;
  }
  const absl::Status& status() const { return status_; }

 private:
  static constexpr int kThreshold = 5;

  absl::Status status_;
  int contrary_count_ = 0;  // Consecutive results that contradict `status_`.
};

}  // namespace shardnat::shard
