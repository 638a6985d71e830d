#pragma once

// Without the privilege for these priorities, a run is merely more likely to be reported as
// invalid.

#include <algorithm>
#include <cmath>

#include "os/scheduling.h"

namespace shardnat::load {

// The default priority of the gateway's nodes.
inline constexpr int kNodeNice = -10;

inline void RaiseThreadPriority() { os::SetThreadNice(kNodeNice).IgnoreError(); }

// The threads of a session share its weight. This gives each of `thread_count` that of one node.
inline void RaiseSessionPriority(int thread_count) {
  constexpr double kWeightRatioPerNiceStep = 1.25;
  constexpr int kMinNice = -20;
  const auto step_count =
      static_cast<int>(std::log(thread_count) / std::log(kWeightRatioPerNiceStep));
  os::SetSessionNice(getpid(), std::max(kMinNice, kNodeNice - step_count)).IgnoreError();
}

}  // namespace shardnat::load
