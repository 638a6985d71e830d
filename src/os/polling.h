#pragma once

#include <functional>

#include "absl/status/status.h"
#include "base/time.h"

namespace shardnat::os {

inline constexpr Duration kNoTimeout = Duration::max();

// Calls `attempt` every `interval` and returns its first result that is not kUnavailable. After
// `timeout`, returns kDeadlineExceeded with the last message.
absl::Status RetryWhileUnavailable(Duration timeout, Duration interval,
                                   const std::function<absl::Status()>& attempt);

}  // namespace shardnat::os
