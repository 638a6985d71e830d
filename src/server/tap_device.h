#pragma once

#include "config/vm_device.h"

namespace shardnat::server {

// Fails if attaching the hypervisor's `device`, which has `interface_index`, would cut the host
// off, or let the VM reach `underlay_address`.
absl::Status CheckTapDevice(const config::VmDeviceConfig& device, uint32_t interface_index,
                            Ipv4Address underlay_address);

}  // namespace shardnat::server
