#include "wire/flap_damper.h"

#include <algorithm>
#include <utility>

namespace shardnat::wire {
namespace {

// In units of health_period.
constexpr int kFirstHoldDown = 5;
constexpr int kMaxHoldDown = 300;
constexpr int kRecurrenceWindow = 60;
constexpr int kRepeatedFailureWindow = 5;

constexpr int kHoldDownGrowthFactor = 6;

}  // namespace

void FlapDamper::RecordDegradation(Time now) {
  if (!IsHeldDown(now)) {
    const bool is_recurrence = now < hold_down_end_ + kRecurrenceWindow * unit_;
    hold_down_ = is_recurrence ? std::min(kHoldDownGrowthFactor * hold_down_, kMaxHoldDown * unit_)
                               : kFirstHoldDown * unit_;
  }
  hold_down_end_ = kNever;
}

void FlapDamper::RecordFailure(Time time) {
  if (time < failure_times_.front() + kRepeatedFailureWindow * unit_) RecordDegradation(time);
  failure_times_ = {failure_times_.back(), time};
  down_since_ = time;
}

Duration FlapDamper::RecordRecovery(Time now) {
  // A sudden long delay first appears as such a silence.
  if (std::exchange(down_since_, kNever) <= now - unit_ / 2) RecordDegradation(now);
  if (hold_down_end_ != kNever) return {};
  hold_down_end_ = now + hold_down_;
  return hold_down_;
}

}  // namespace shardnat::wire
