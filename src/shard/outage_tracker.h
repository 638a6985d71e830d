#pragma once

#include <algorithm>

#include "base/time.h"

namespace shardnat::shard {

// While a slice's packets do not reach its owner, busy sessions appear idle. This decides for how
// long the owner expires none: during the outage and for as long again, because senders back off.
class OutageTracker {
 public:
  // A fault that persists, such as one very slow link, must not use up the ports.
  static constexpr Duration kMaxSuspension = 60s;

  // Symptoms that are less than `margin` apart belong to one outage.
  explicit OutageTracker(Duration margin) : margin_(margin) {}

  // Records that packets are being lost, and returns the time at which expiry may resume.
  Time RecordSymptom(Time now) {
    if (now >= recovery_time_) start_time_ = now;
    recovery_time_ = now + std::min(now - start_time_ + margin_, kMaxSuspension);
    return std::min(recovery_time_, start_time_ + kMaxSuspension);
  }

 private:
  const Duration margin_;
  Time start_time_;
  Time recovery_time_ = Time::min();
};

}  // namespace shardnat::shard
