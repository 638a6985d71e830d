#include "wire/worker_monitor.h"

#include <algorithm>

namespace shardnat::wire {
namespace {

// A socket queue that is drained within this time was not full.
constexpr Duration kMinOverloadBacklog = 2ms;
constexpr Duration kOverloadHoldTime = 100ms;
constexpr Duration kStarvationPeriod = 500ms;
constexpr Duration kMaxStallPerPeriod = 200ms;
// The driver may have observed the first empty queue before the stall, so a second one is needed.
constexpr int kDrainCountAfterStall = 2;
// Bounds the discarding when input never pauses. Reading a full TUN queue of 64 KB packets, 512
// MiB, takes a fraction of this time.
constexpr Duration kMaxDiscardTime = 1s;

}  // namespace

WorkerMonitor::WorkerMonitor(const LinkSettings& settings)
    : min_stall_(settings.shard_heartbeat.interval / 2), max_packet_age_(settings.max_packet_age) {}

void WorkerMonitor::RecordActivity(Time now) {
  if (now == last_activity_) return;
  if (now > deadline_ && now - deadline_ > min_stall_) {
    last_stall_end_ = now;
    stalled_in_period_ += now - deadline_;
    if (now - last_activity_ > max_packet_age_ || IsDeviceInputStale(last_activity_)) {
      pending_drain_count_ = kDrainCountAfterStall;
      stale_input_deadline_ = now + kMaxDiscardTime;
    }
  }
  last_activity_ = now;
  deadline_ = std::max(deadline_, now);
  if (now >= period_end_) {
    starved_period_count_ = stalled_in_period_ > kMaxStallPerPeriod ? starved_period_count_ + 1 : 0;
    stalled_in_period_ = {};
    period_end_ = now + kStarvationPeriod;
  }
}

void WorkerMonitor::RecordPoll(Time now, InputState input_state) {
  input_state_ = input_state;
  if (input_state == InputState::kDrained) {
    backlogged_since_ = kNever;
    pending_drain_count_ = std::max(0, pending_drain_count_ - 1);
    return;
  }
  backlogged_since_ = std::min(backlogged_since_, now);
  if (now - backlogged_since_ >= kMinOverloadBacklog) overloaded_until_ = now + kOverloadHoldTime;
}

bool WorkerMonitor::MayHaveMissedInput(Time now, SocketIndex socket,
                                       Duration heartbeat_interval) const {
  const bool is_drained =
      input_state_ == InputState::kDrained ||
      (input_state_ == InputState::kPrimaryDrained && socket == SocketIndex::kPrimary);
  return !is_drained || now < last_stall_end_ + 2 * heartbeat_interval;
}

}  // namespace shardnat::wire
