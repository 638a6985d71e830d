#pragma once

// The fields of a VM's device in the requests and replies of both APIs.

#include <nlohmann/json.hpp>

#include "config/vm_device.h"

namespace shardnat::admin {

inline absl::StatusOr<config::VmDeviceConfig> ParseVmDevice(const nlohmann::json& object) {
  return config::ParseVmDevice({object.value("device", ""), object.value("tap", ""),
                                object.value("network_namespace", ""),
                                object.value("local_prefixes", std::vector<std::string>())});
}

inline nlohmann::json AddVmDevice(nlohmann::json object, const config::VmDeviceConfig& device) {
  const config::VmDeviceFields fields = FormatVmDevice(device);
  object.update({{"device", fields.device},
                 {"tap", fields.tap},
                 {"network_namespace", fields.network_namespace},
                 {"local_prefixes", fields.local_prefixes}});
  return object;
}

}  // namespace shardnat::admin
