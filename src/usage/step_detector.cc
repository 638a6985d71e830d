#include "usage/step_detector.h"

#include <algorithm>
#include <utility>

namespace shardnat::usage {

void StepDetector::AddReading(WallTime wall_time, Time now) {
  const Duration offset = GetOffset(wall_time, now);
  if (std::chrono::abs(offset - std::exchange(last_offset_, offset)) > kMaxIgnoredStep) {
    last_step_time_ = now;
  }
  const Duration step_size = std::chrono::abs(offset - confirmed_offset_);
  if (step_size <= kMaxIgnoredStep ||
      now - last_step_time_ >= std::min(step_size, kMaxConfirmationDelay)) {
    confirmed_offset_ = offset;
  }
  if (offset <= confirmed_offset_) {
    step_minute_.reset();
  } else if (!step_minute_) {
    step_minute_ = ToMinute(wall_time - step_size);
  }
}

}  // namespace shardnat::usage
