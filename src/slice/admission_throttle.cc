#include "slice/admission_throttle.h"

#include <algorithm>

namespace shardnat::slice {
namespace {

// The later packets of so few flows are a small part of one iteration's input, so a backlog ends.
constexpr int kOverloadedBudget = 4;
// A burst, or the backlog of a failover, is admitted within this time and loses no packet.
constexpr Duration kMinExhaustionToStartSaturation = 250ms;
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

void AdmissionThrottle::FinishPoll(Time now, bool is_budget_exhausted) {
  exhaustion_start_time_ = is_budget_exhausted ? std::min(exhaustion_start_time_, now) : kNever;
  const Duration min_exhaustion =
      is_saturated_ ? kMinExhaustionToExtendSaturation : kMinExhaustionToStartSaturation;
  if (exhaustion_start_time_ <= now - min_exhaustion) {
    saturation_end_time_ = now + kSaturationDuration;
  }
}

}  // namespace shardnat::slice
