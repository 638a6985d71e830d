#pragma once

#include <cstdint>

#include "base/time.h"

namespace shardnat::tunnel {

// What has happened to a packet since it entered the gateway. Translation, relays, queues and
// replays all preserve it, so its bounds hold once for the whole path.
struct TransitHistory {
  bool IsExpired(Time now, Duration max_packet_age) const {
    return first_arrival_time <= now - max_packet_age;
  }

  Time first_arrival_time = kNever;  // On the local clock. kNever for a packet that is new.
  bool is_copy = false;              // The packet has been replayed, and never is again.
  uint8_t kept_copy_count = 0;       // See HopHeader::GetKeptCopyCount().
  Time arrival_time = kNever;        // At this shard, before any of its queues. It is not sent.
};

}  // namespace shardnat::tunnel
