#pragma once

#include <algorithm>

#include "base/time.h"
#include "replication/settings.h"

namespace shardnat::replication {

// A timer whose timeout doubles with each expiry. A new timer has already expired.
class RetransmissionTimer {
 public:
  explicit RetransmissionTimer(const Settings& settings) : settings_(settings) {}

  // Starts the timer with `timeout`, clamped to the configured bounds.
  void Restart(Time now, Duration timeout) {
    timeout_ = std::clamp(timeout, settings_.min_retransmission_timeout,
                          settings_.max_retransmission_timeout);
    deadline_ = now + timeout_;
  }

  // Returns the timer to the state of a new one.
  void Reset() {
    timeout_ = {};
    deadline_ = Time::min();
  }

  // Returns whether the timer has expired, and if so starts it again.
  bool ConsumeExpiry(Time now) {
    if (now < deadline_) return false;
    Restart(now, 2 * timeout_);
    return true;
  }

  Duration timeout() const { return timeout_; }
  Time deadline() const { return deadline_; }

 private:
  const Settings& settings_;
  Duration timeout_{};
  Time deadline_ = Time::min();
};

}  // namespace shardnat::replication
