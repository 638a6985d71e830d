#pragma once

#include <string>
#include <vector>

#include "config/node_config.h"

namespace shardnat::config {

// A TUN device, which the host agent creates, or the hypervisor's Ethernet device.
struct VmDeviceConfig : DeviceLocation {
  bool is_tap = false;
  std::vector<Ipv4Prefix> local_prefixes;  // The destinations that a TAP device's switch serves.

  const DeviceLocation& location() const { return *this; }
  bool operator==(const VmDeviceConfig&) const = default;
};

// A VmDeviceConfig as files, commands and requests have it. An absent field is empty.
struct VmDeviceFields {
  std::string device;
  std::string tap;
  std::string network_namespace;
  std::vector<std::string> local_prefixes;
};

absl::StatusOr<VmDeviceConfig> ParseVmDevice(const VmDeviceFields& fields);
VmDeviceFields FormatVmDevice(const VmDeviceConfig& device);
// Reads the fields under `key_prefix`.
VmDeviceConfig ReadVmDevice(TomlReader& reader, const std::string& key_prefix);

}  // namespace shardnat::config
