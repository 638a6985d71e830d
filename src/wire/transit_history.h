#pragma once

#include <cstdint>

#include "base/time.h"

namespace shardnat::wire {

// What has happened to a forwarded frame since it entered the gateway. Translation, relays, queues
// and replays all preserve it, so its bounds hold once for the whole path.
struct TransitHistory {
  bool IsExpired(Time now, Duration max_packet_age) const {
    return first_arrival_time <= now - max_packet_age;
  }

  // On the local clock, and never later than the true time. kNever for a frame that is new.
  Time first_arrival_time = kNever;
  bool is_replayed = false;  // The frame is a copy, which no link replays again.
};

}  // namespace shardnat::wire
