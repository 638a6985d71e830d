#pragma once

#include "wire/link_settings.h"

namespace shardnat::wire {

// Inert. It remains only until sim/cluster.cc no longer refers to it.
struct ProcessHeartbeat {
  explicit ProcessHeartbeat(HeartbeatSettings /*settings*/) {}
  void RunTick(auto /*send*/) {}
  Duration GetTickInterval() const { return 1h; }
};

}  // namespace shardnat::wire
