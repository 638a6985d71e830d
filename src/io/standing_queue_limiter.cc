#include "io/standing_queue_limiter.h"

#include <algorithm>

namespace shardnat::io {
namespace {

// A router first sheds selectively, which needs the full buffer.
constexpr Duration kMinBacklog = 2s;
constexpr Duration kLimitDuration = 1s;
// Shorter backlogs are frequent, and cost no system call.
constexpr Duration kMinBacklogToMeasure = 100ms;
constexpr double kLongQueueUtilization = 0.25;

}  // namespace

void StandingQueueLimiter::RecordPoll(Time now, InputState input_state) {
  backlogged_since_ =
      input_state == InputState::kDrained ? kNever : std::min(backlogged_since_, now);
  if (backlogged_since_ <= now - kMinBacklog) limit_end_ = now + kLimitDuration;
  const bool needs_limit = now < limit_end_ && full_buffer_bytes_ > kLimitedBufferBytes;
  if (needs_limit == is_limited_) return;
  is_limited_ = needs_limit;
  socket_.SetReceiveBufferBytes(is_limited_ ? kLimitedBufferBytes : full_buffer_bytes_);
}

bool StandingQueueLimiter::IsQueueLong(Time now) const {
  return backlogged_since_ <= now - kMinBacklogToMeasure &&
         socket_.ReadReceiveBufferUtilization() >= kLongQueueUtilization;
}

}  // namespace shardnat::io
