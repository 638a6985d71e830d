#pragma once

#include <vector>

#include "absl/status/status.h"
#include "base/ids.h"
#include "tunnel/next_hop_monitor.h"
#include "wire/keys.h"
#include "wire/link_settings.h"
#include "wire/peer.h"

namespace shardnat::fabric {

struct Settings {
  RouterId id{};
  std::vector<wire::RouterAddress> routers;  // May include this one.
  wire::KeyRing cluster_keys;
  wire::LinkSettings link;
  Duration probe_interval = tunnel::NextHopMonitor::Settings().probe_interval;
  int probe_miss_count = tunnel::NextHopMonitor::Settings().miss_count;
  // How long a slice's prefix and epoch are remembered while no shard announces them.
  Duration route_retention = 15s;
  // It must hold what all CPUs forward until a pause is detected. This is 107 ms at 5 Gbit/s.
  size_t copy_ring_bytes = size_t{64} << 20;
  // The bound on the datagrams that wait for a route, and separately on the copies that do.
  size_t hold_queue_bytes = size_t{64} << 20;
};

absl::Status ValidateSettings(const Settings& settings);

}  // namespace shardnat::fabric
