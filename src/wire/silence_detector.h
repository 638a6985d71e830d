#pragma once

#include <algorithm>

#include "base/time.h"

namespace shardnat::wire {

// Decides whether a link hears its peer.
//
// The peer is silent after `miss_count` heartbeat intervals, or up to 4 times that if it has
// reported that its iterations are late. A worker that has itself stalled waits up to 5 times that.
class SilenceDetector {
 public:
  SilenceDetector(Time now, Duration timeout) : timeout_(timeout), last_receive_time_(now) {}

  bool HearsPeer() const { return hears_peer_; }
  Time GetLastReceiveTime() const { return last_receive_time_; }

  void RecordDatagram(Time now) {
    hears_peer_ = true;
    last_receive_time_ = now;
    overdue_since_ = kNever;
  }
  // Multiplies the timeout. See WorkerMonitor::GetSlowdown().
  void SetSlowdown(int slowdown) { slowdown_ = slowdown; }
  void ForgetPeer() { hears_peer_ = false; }

  // Returns the time of the next call. See WorkerMonitor for `may_have_missed_input`.
  Time Poll(Time now, bool may_have_missed_input) {
    if (!hears_peer_) return kNever;
    if (now < last_receive_time_ + timeout_) return last_receive_time_ + timeout_;
    overdue_since_ = std::min(overdue_since_, now);
    if (const Time end = last_receive_time_ + slowdown_ * timeout_; now < end) return end;
    hears_peer_ =
        may_have_missed_input && now - overdue_since_ < kMaxDeferredTimeoutCount * timeout_;
    return hears_peer_ ? now + kRecheckInterval : kNever;
  }

 private:
  // While the worker may have missed input, the check is repeated at this interval, for at most
  // this many further timeouts.
  static constexpr Duration kRecheckInterval = 1ms;
  static constexpr int kMaxDeferredTimeoutCount = 4;

  const Duration timeout_;
  int slowdown_ = 1;
  bool hears_peer_ = false;
  Time last_receive_time_;
  Time overdue_since_ = kNever;
};

}  // namespace shardnat::wire
