#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "wire/keys.h"
#include "wire/link_settings.h"
#include "wire/peer.h"

namespace shardnat::load {

// The simulated tenants, hosts and upstream peers are numbered from here, so that they do not
// collide with the real ones of a running cluster.
inline constexpr uint32_t kFirstSimulatedId = 1'000'000;

inline TenantId GetTenantId(uint32_t tenant_index) {
  return TenantId{kFirstSimulatedId + tenant_index};
}

// What the simulated hosts and upstream peers need to join a cluster's fabric.
struct FabricAccess {
  std::vector<wire::RouterAddress> routers;
  wire::KeyRing cluster_keys;
  wire::LinkSettings link;
  std::string network_namespace;  // In which to open their sockets; empty for the caller's.
  // Routers that get no traffic, but must reach the servers in case a shard diverts packets to
  // them.
  std::vector<wire::RouterAddress> other_routers;

  bool is_routed = false;
  // Only for the routed data path.
  Ipv4Address host_address;  // Of `network_namespace`.
  std::string border_namespace;
};

}  // namespace shardnat::load
