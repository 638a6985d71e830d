#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "wire/keys.h"
#include "wire/link_settings.h"
#include "wire/peer.h"

namespace shardnat::load {

// The simulated tenants and hosts are numbered from here, so that they do not
// collide with the real ones of a running cluster.
inline constexpr uint32_t kFirstSimulatedId = 1'000'000;

inline TenantId GetTenantId(uint32_t tenant_index) {
  return TenantId{kFirstSimulatedId + tenant_index};
}

// What the simulated hosts and servers need to join a cluster's fabric.
struct FabricAccess {
  std::vector<wire::RouterAddress> routers;
  wire::KeyRing cluster_keys;
  wire::LinkSettings link;
  std::string network_namespace;  // In which to open their sockets; empty for the caller's.
  Ipv4Address host_address;       // Of `network_namespace`.
  std::string border_namespace;
};

}  // namespace shardnat::load
