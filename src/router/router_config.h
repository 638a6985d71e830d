#pragma once

#include <vector>

#include "absl/status/status.h"
#include "base/address.h"
#include "wire/keys.h"
#include "wire/link_settings.h"
#include "wire/peer.h"

namespace shardnat::router {

struct RouterConfig {
  RouterId id{};
  std::vector<wire::RouterAddress> routers;  // Every router, including this one.
  wire::KeyRing cluster_keys;
  wire::LinkSettings link;

  // The underlay and admin networks. Tenant packets reach neither these, nor the addresses in
  // `routers`, nor special-purpose addresses.
  std::vector<Ipv4Prefix> blocked_destinations;

  // How long packets of a slice's previous epoch still pass the fence. At most 1 s, and it must be
  // far shorter than the port quarantine.
  Duration fence_grace = 250ms;
  // How long a slice's prefix and epoch are remembered while no reachable shard announces them.
  Duration route_retention = 15s;
  // Announcements and withdrawals take effect after this delay. Load tests set it to model a fabric
  // with slower route propagation.
  Duration route_delay = 0s;
  // The bound on the frames that wait for a next hop, for each worker.
  size_t hold_queue_bytes = size_t{64} << 20;
  // The bound on the payloads that each worker keeps while shards translate their headers. Beyond
  // it, and so always with 0, shards get whole packets.
  size_t payload_store_bytes = size_t{32} << 20;
};

absl::Status ValidateRouterConfig(const RouterConfig& config);

}  // namespace shardnat::router
