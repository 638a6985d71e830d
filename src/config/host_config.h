#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "config/node_config.h"
#include "host/host_agent.h"
#include "wire/attachment.h"

namespace shardnat::config {

struct VmConfig {
  wire::Attachment attachment;
  DeviceLocation device;

  bool operator==(const VmConfig&) const = default;
};

struct HostConfig {
  NodeSettings node;
  host::HostConfig core;
  std::vector<VmConfig> vms;
  std::filesystem::path vm_changes_file;  // In `state_directory`; empty without one.
};

// Reads and validates the configuration and the key file. Has no side effects.
absl::StatusOr<HostConfig> LoadHostConfig(const Source& source);

VmConfig ReadVm(TomlReader& reader, const std::string& key_prefix);

// Requires distinct ids and devices, and attachments that name `host`.
absl::Status ValidateVms(HostId host, const std::vector<VmConfig>& vms);

}  // namespace shardnat::config
