#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"

namespace shardnat::bench {

// The traffic of one thread.
struct LaneSettings {
  // Returns how many packets are due after `elapsed_time`.
  uint64_t GetDueCount(Duration elapsed_time) const {
    return rate == 0 ? UINT64_MAX : static_cast<uint64_t>(ToSeconds(elapsed_time) * rate) + 1;
  }

  std::string server_namespace;  // A path.
  Ipv4Address vm_address;
  Ipv4Prefix server_prefix;
  Duration duration{};
  double rate = 0;  // The VM's packets per second, or 0 for as many as possible.
  uint32_t flow_count = 1;
  bool opens_flows_first = true;  // Before `duration` begins.
  uint16_t packet_size = 0;       // Of an IP packet, or 0 for a mean of 871 bytes.
  uint16_t index = 0;             // Lanes with different indexes have different flows.
};

struct LaneResult {
  uint64_t sent_count = 0;
  uint64_t returned_count = 0;
  std::vector<Duration> round_trips;
};

inline constexpr size_t kLaneBatchSize = 16;

}  // namespace shardnat::bench
