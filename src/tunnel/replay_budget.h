#pragma once

#include <algorithm>

#include "base/time.h"

namespace shardnat::tunnel {

// Limits a sender's copies to 3% of its recent datagrams. In a congested network many next
// hops seem to fail, and their copies would sustain the congestion. A real failure needs the copies
// of some milliseconds, and the budget holds those of 300 ms. See journal/limits-of-scale.md.
class ReplayBudget {
 public:
  void RecordDatagrams(Time now, int datagram_count) {
    balance_ *= 1 - ToSeconds(now - std::max(update_time_, now - kWindow)) / ToSeconds(kWindow);
    update_time_ = now;
    balance_ += kMaxCopyFraction * datagram_count;
  }

  // Returns whether `copy_count` copies may be sent, and then charges them.
  bool TryCharge(int copy_count) {
    if (balance_ <= -kAllowedCopyCount) return false;
    balance_ -= copy_count;
    return true;
  }

 private:
  static constexpr double kMaxCopyFraction = 0.03;
  static constexpr Duration kWindow = 10s;
  // In each window, for a sender that has only just become busy.
  static constexpr double kAllowedCopyCount = 1024;

  double balance_ = 0;  // It decays with the time constant kWindow.
  Time update_time_ = Time::min();
};

}  // namespace shardnat::tunnel
