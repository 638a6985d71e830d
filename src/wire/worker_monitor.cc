#include "wire/worker_monitor.h"

#include <algorithm>
#include <utility>

namespace shardnat::wire {
namespace {

// A socket queue that is drained within this time was not full.
constexpr Duration kMinOverloadBacklog = 2ms;
constexpr Duration kOverloadHoldTime = 100ms;
// Longer than the backlog of a burst, and no longer than the interval of the probes to a host.
constexpr Duration kMinSaturationBacklog = 100ms;
constexpr Duration kSlowdownHoldTime = 1s;

}  // namespace

WorkerMonitor::WorkerMonitor(const LinkSettings& settings)
    : heartbeat_interval_(settings.shard_heartbeat.interval) {
  slowdown_end_times_.fill(Time::min());
}

void WorkerMonitor::RecordActivity(Time now) {
  if (now > deadline_ && now - deadline_ > heartbeat_interval_ / 2) last_stall_end_ = now;
  deadline_ = std::max(deadline_, now);
}

void WorkerMonitor::RecordPoll(Time now, InputState input_state) {
  // One late poll alone must not delay the detection of a failure that follows it.
  if (now - heartbeat_interval_ / 2 > poll_deadline_ &&
      std::exchange(last_late_poll_time_, now) > now - kSlowdownHoldTime) {
    const int64_t late_interval_count = (now - poll_deadline_) / heartbeat_interval_;
    std::fill_n(slowdown_end_times_.begin(),
                std::min(late_interval_count, std::ssize(slowdown_end_times_)),
                now + kSlowdownHoldTime);
  }
  input_state_ = input_state;
  if (input_state == InputState::kDrained) {
    backlogged_since_ = kNever;
    return;
  }
  backlogged_since_ = std::min(backlogged_since_, now);
  if (now - backlogged_since_ >= kMinOverloadBacklog) overloaded_until_ = now + kOverloadHoldTime;
}

bool WorkerMonitor::IsSaturated(Time now) const {
  return backlogged_since_ <= now - kMinSaturationBacklog;
}

int WorkerMonitor::GetSlowdown(Time now) const {
  return 1 + std::ranges::count_if(slowdown_end_times_, [&](Time end) { return now < end; });
}

bool WorkerMonitor::MayHaveMissedInput(Time now, SocketIndex socket,
                                       Duration heartbeat_interval) const {
  const bool is_drained =
      input_state_ == InputState::kDrained ||
      (input_state_ == InputState::kPrimaryDrained && socket == SocketIndex::kPrimary);
  return !is_drained || now < last_stall_end_ + 2 * heartbeat_interval;
}

}  // namespace shardnat::wire
