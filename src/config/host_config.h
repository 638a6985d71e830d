#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "config/node_config.h"
#include "config/vm_device.h"
#include "host/host_config.h"
#include "tunnel/attachment_token.h"

namespace shardnat::config {

struct VmConfig {
  tunnel::AttachmentToken attachment;
  VmDeviceConfig device;

  bool operator==(const VmConfig&) const = default;
};

// Where a host agent registers itself.
struct ApiSettings {
  std::vector<Endpoint> endpoints;  // If there are any, the admin API has a `listen` and a token.
  std::filesystem::path token_file;
  std::filesystem::path ca_file;  // Empty for no TLS.
};

struct HostConfig {
  NodeSettings node;
  host::HostConfig core;
  std::vector<VmConfig> vms;
  ApiSettings api;
  uint32_t flow_capacity = 0;  // A power of two.
  bool uses_xdp = true;
  // In `state_directory`; empty without one.
  std::filesystem::path vm_changes_file;
  std::filesystem::path send_clock_file;
};

// Reads and validates the configuration and the key file. Has no side effects.
absl::StatusOr<HostConfig> LoadHostConfig(const Source& source);

VmConfig ReadVm(TomlReader& reader, const std::string& key_prefix);

// Requires distinct ids and devices, and attachments that name `host`.
absl::Status ValidateVms(HostId host, const std::vector<VmConfig>& vms);

}  // namespace shardnat::config
