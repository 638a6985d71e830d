#pragma once

#include "io/scheduling.h"

namespace shardnat::load {

// Gives the calling thread the default priority of the gateway's nodes. Without the privilege for
// that, a run is merely more likely to be reported as invalid.
inline void RaiseThreadPriority() {
  constexpr int kNice = -10;
  io::SetThreadNice(kNice).IgnoreError();
}

}  // namespace shardnat::load
