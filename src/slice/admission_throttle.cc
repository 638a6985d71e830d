#include "slice/admission_throttle.h"

#include <algorithm>

namespace shardnat::slice {
namespace {

// The later packets of so few flows are a small part of one iteration's input, so a backlog ends.
constexpr int kOverloadedBudget = 4;
// A burst, or a failover's snapshots, make the queue grow for less than this and lose no packet.
constexpr Duration kMinExhaustionToStartSaturation = 500ms;
constexpr Duration kMinExhaustionToExtendSaturation = 5ms;
constexpr Duration kSaturationDuration = 250ms;

}  // namespace

int AdmissionThrottle::StartPoll(Time now, InputState input_state) {
  backlog_start_time_ =
      input_state == InputState::kDrained ? kNever : std::min(backlog_start_time_, now);
  is_saturated_ = now < saturation_end_time_;
  is_overloaded_ = backlog_start_time_ <= now - (is_saturated_ ? 0s : overload_threshold_);
  return is_overloaded_ ? kOverloadedBudget : kMaxBudget;
}

void AdmissionThrottle::FinishPoll(Time now, bool is_budget_exhausted, size_t waiting_count) {
  // A queue that shrinks needs no shedding, however long that takes.
  if (exhaustion_start_time_ == kNever ||
      (!is_saturated_ && waiting_count < initial_waiting_count_)) {
    exhaustion_start_time_ = now;
    initial_waiting_count_ = waiting_count;
  }
  if (!is_budget_exhausted) exhaustion_start_time_ = kNever;
  const Duration min_exhaustion =
      is_saturated_ ? kMinExhaustionToExtendSaturation : kMinExhaustionToStartSaturation;
  if (exhaustion_start_time_ <= now - min_exhaustion) {
    saturation_end_time_ = now + kSaturationDuration;
  }
}

}  // namespace shardnat::slice
