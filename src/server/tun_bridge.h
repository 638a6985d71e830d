#pragma once

// The host's programs take Ethernet frames, in the host's network namespace. So a veth pair joins
// them to a VM's TUN device, which may be in another namespace and keeps its addresses and routes.

#include <cstdint>

#include "absl/status/statusor.h"
#include "config/node_config.h"

namespace shardnat::server {

// Creates the pair unless it exists, and replaces that of another host. Returns the index of
// the host's end, which is down if it is new.
absl::StatusOr<uint32_t> OpenTunBridge(const config::DeviceLocation& tun, uint32_t tun_index);

// Takes that index. Does nothing if the pair is gone.
void DeleteTunBridge(uint32_t interface_index);

}  // namespace shardnat::server
