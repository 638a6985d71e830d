#pragma once

#include "base/node_core.h"

namespace shardnat::tunnel {

// Finds the input that has waited in the kernel's queues while the worker did not run for longer
// than `max_packet_age`. The worker must be polled much more often than that.
class StallDetector {
 public:
  explicit StallDetector(Duration max_packet_age) : max_packet_age_(max_packet_age) {}

  // Call it for all input.
  bool IsInputStale(Time now) {
    if (last_activity_time_ < now - max_packet_age_) {
      pending_drain_count_ = kDrainCount;
      discard_deadline_ = now + kMaxDiscardTime;
    }
    last_activity_time_ = now;
    return pending_drain_count_ > 0 && now < discard_deadline_;
  }

  // Returns whether the worker must be polled again at once.
  bool RecordPoll(Time now, InputState input_state) {
    if (!IsInputStale(now)) return false;
    if (input_state == InputState::kDrained) --pending_drain_count_;
    return pending_drain_count_ > 0;
  }

 private:
  // The driver may have seen the first empty queue before the stall.
  static constexpr int kDrainCount = 2;
  // For input that never pauses. Reading full queues takes a fraction of this time.
  static constexpr Duration kMaxDiscardTime = 1s;

  const Duration max_packet_age_;
  Time last_activity_time_ = kNever;
  int pending_drain_count_ = 0;
  Time discard_deadline_;
};

}  // namespace shardnat::tunnel
