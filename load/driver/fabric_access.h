#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "io/network_interface.h"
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

class BorderRoutes;

// A router on the switch of a local cluster.
struct RouterPort {
  Ipv4Address address;
  io::MacAddress mac_address{};
  uint32_t interface_index = 0;  // Of its switch port, or of the trunk.
};

// The network of a local cluster.
struct LocalUnderlay {
  std::string switch_namespace;
  std::string server_namespace;
  const BorderRoutes* border_routes = nullptr;
  io::MacAddress host_mac_address{};  // That of FabricAccess::host_address.
  std::vector<RouterPort> routers;
};

// What the simulated hosts and servers need to join a cluster's fabric.
struct FabricAccess {
  std::vector<wire::RouterAddress> routers;
  wire::KeyRing cluster_keys;
  wire::LinkSettings link;
  std::string network_namespace;  // In which to open their sockets; empty for the caller's.
  Ipv4Address host_address;       // Of `network_namespace`.
  LocalUnderlay underlay;
};

}  // namespace shardnat::load
