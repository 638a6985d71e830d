#pragma once

#include "absl/status/status.h"
#include "base/ids.h"
#include "tunnel/next_hop_monitor.h"
#include "wire/keys.h"
#include "wire/link_settings.h"

namespace shardnat::fabric {

struct Settings {
  RouterId id{};  // Below 256.
  wire::KeyRing cluster_keys;
  wire::LinkSettings link;
  Duration probe_interval = tunnel::NextHopMonitor::Settings().probe_interval;
  int probe_miss_count = tunnel::NextHopMonitor::Settings().miss_count;
  // How long a slice's prefix and record version are remembered while no shard announces them.
  Duration route_retention = 15s;
  // Of each CPU. It must hold what the CPU forwards until a failure is detected.
  size_t copy_ring_bytes = size_t{8} << 20;
  // The bound on the datagrams that wait for a route, and separately on the copies that do.
  size_t hold_queue_bytes = size_t{64} << 20;
};

absl::Status ValidateSettings(const Settings& settings);

}  // namespace shardnat::fabric
