#pragma once

#include "config/vm_device.h"

namespace shardnat::server {

// Returns the interface index of the hypervisor's `device`. Fails if attaching it would cut the
// host off, or let the VM reach `underlay_address`.
absl::StatusOr<uint32_t> FindTapDevice(const config::VmDeviceConfig& device,
                                       Ipv4Address underlay_address);

}  // namespace shardnat::server
