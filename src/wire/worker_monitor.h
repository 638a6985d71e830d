#pragma once

#include <array>

#include "base/node_core.h"
#include "wire/link_settings.h"

namespace shardnat::wire {

// Observes the scheduling and the load of the local worker, so that its own delays are not
// attributed to its peers.
class WorkerMonitor {
 public:
  static constexpr int kMaxSlowdown = 4;

  explicit WorkerMonitor(const LinkSettings& settings);

  // Must be called with the time of every call into the core.
  void RecordActivity(Time now);
  void RecordPoll(Time now, InputState input_state);
  // The worker is stalled if it does not run by `deadline`.
  void SetDeadline(Time deadline) { poll_deadline_ = deadline_ = deadline; }

  // Whether a peer's silence may be due to unread input or to a recent stall, which may have
  // stopped the peer too. `socket` and `heartbeat_interval` are those of the peer's link.
  bool MayHaveMissedInput(Time now, SocketIndex socket, Duration heartbeat_interval) const;
  // Whether input has recently arrived faster than the worker reads it.
  bool IsOverloaded(Time now) const { return now < overloaded_until_; }
  // Whether input has been waiting for so long without a break that its queues may overflow.
  bool IsSaturated(Time now) const;
  // 1, plus the heartbeat intervals by which the worker's polls have recently and repeatedly been
  // late, up to kMaxSlowdown. It multiplies the worker's heartbeat timeout, so that lateness is not
  // silence.
  int GetSlowdown(Time now) const;

 private:
  Duration heartbeat_interval_;
  Time deadline_ = kNever;  // Each call into the core advances it.
  Time poll_deadline_ = kNever;
  Time last_late_poll_time_ = Time::min();
  // Until the time at `index`, the slowdown is at least `index` + 2.
  std::array<Time, kMaxSlowdown - 1> slowdown_end_times_;
  Time last_stall_end_ = Time::min();
  InputState input_state_ = InputState::kDrained;
  Time backlogged_since_ = kNever;
  Time overloaded_until_ = Time::min();
};

}  // namespace shardnat::wire
