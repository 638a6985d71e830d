#pragma once

#include <chrono>

#include "base/time.h"

namespace shardnat::io {

inline Time ReadClock() { return std::chrono::steady_clock::now(); }

}  // namespace shardnat::io
