#pragma once

#include <cerrno>
#include <utility>

#include "base/status.h"

namespace shardnat::os {

// Returns OK if `result` of a system call is not negative, and otherwise the error
// "<formatted text>: <description of errno>". Evaluating `arguments` must not change errno.
template <typename... Arguments>
absl::Status CheckSystemCall(int64_t result, fmt::format_string<Arguments...> format,
                             Arguments&&... arguments) {
  if (result >= 0) return absl::OkStatus();
  const int error_number = errno;
  return absl::ErrnoToStatus(error_number,
                             fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace shardnat::os
