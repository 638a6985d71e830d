#include "wire/worker_monitor.h"

#include <algorithm>

namespace shardnat::wire {
namespace {

// A socket queue that is drained within this time was not full.
constexpr Duration kMinOverloadBacklog = 2ms;
constexpr Duration kOverloadHoldTime = 100ms;
// Longer than the backlog of a burst, and no longer than the interval of the probes to a host.
constexpr Duration kMinSaturationBacklog = 100ms;

}  // namespace

WorkerMonitor::WorkerMonitor(const LinkSettings& settings)
    : min_stall_(settings.shard_heartbeat.interval / 2) {}

void WorkerMonitor::RecordActivity(Time now) {
  if (now > deadline_ && now - deadline_ > min_stall_) last_stall_end_ = now;
  deadline_ = std::max(deadline_, now);
}

void WorkerMonitor::RecordPoll(Time now, InputState input_state) {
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

bool WorkerMonitor::MayHaveMissedInput(Time now, SocketIndex socket,
                                       Duration heartbeat_interval) const {
  const bool is_drained =
      input_state_ == InputState::kDrained ||
      (input_state_ == InputState::kPrimaryDrained && socket == SocketIndex::kPrimary);
  return !is_drained || now < last_stall_end_ + 2 * heartbeat_interval;
}

}  // namespace shardnat::wire
