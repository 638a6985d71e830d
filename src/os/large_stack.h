#pragma once

#include <cstddef>
#include <functional>

#include "absl/status/status.h"

namespace shardnat::os {

// Calls `function` on a new thread with a stack of `stack_bytes`, and returns its result.
absl::Status RunWithStackSize(size_t stack_bytes, const std::function<absl::Status()>& function);

}  // namespace shardnat::os
