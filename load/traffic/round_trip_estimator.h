#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "load/workload/run_time.h"

namespace shardnat::load {

// The retransmission timeout of one TCP sender, by RFC 6298. As in Linux, the minimum applies to
// the margin above the smoothed round trip. One segment at a time is timed.
class RoundTripEstimator {
 public:
  void StartSample(Micros now) { send_time_ = now; }
  // The acknowledgment of a retransmitted segment is ambiguous.
  void CancelSample() { send_time_ = kNoTime; }
  void FinishSample(Micros now) {
    const Micros send_time = std::exchange(send_time_, kNoTime);
    if (send_time == kNoTime) return;
    const auto sample = std::chrono::duration_cast<ShortMicros>(now - send_time);
    if (smoothed_ == 0us) {
      smoothed_ = sample;
      deviation_ = sample / 2;
      return;
    }
    deviation_ += (std::chrono::abs(sample - smoothed_) - deviation_) / 4;
    smoothed_ += (sample - smoothed_) / 8;
  }

  // `min_round_trip` also stands in for the samples of a sender that has none.
  Micros GetTimeout(Micros min_round_trip) const {
    return std::max<Micros>(smoothed_, min_round_trip) +
           std::max<Micros>(kMinMargin, 4 * deviation_);
  }

 private:
  using ShortMicros = std::chrono::duration<int32_t, std::micro>;

  static constexpr Micros kMinMargin = 200ms;

  Micros send_time_ = kNoTime;
  ShortMicros smoothed_{};
  ShortMicros deviation_{};
};

}  // namespace shardnat::load
