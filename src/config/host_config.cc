#include "config/host_config.h"

#include <algorithm>
#include <bit>
#include <map>
#include <set>

#include "config/cluster_settings.h"
#include "host/datapath/tables.h"

namespace shardnat::config {
namespace {

constexpr uint32_t kMinFlowCapacity = 1024;

}  // namespace

absl::StatusOr<HostConfig> LoadHostConfig(const Source& source) {
  ASSIGN_OR_RETURN(TomlReader reader, TomlReader::Load(source));
  HostConfig config = {.node = ReadNodeSettings(reader)};
  host::HostConfig& core = config.core;
  reader.Read(reader.Require("id"), core.id, ParseHostId);
  config.node.name = ToString(core.id);
  config.node.listen = ReadListenEndpoint(reader, 1);
  core.slice_addresses = ReadSliceAddresses(reader);
  if (!core.slice_addresses) core.routers = ReadRouters(reader);
  const ClusterSettings cluster = ReadClusterSettings(reader);
  core.link = cluster.link;
  reader.Read("vm_limits.packet_rate", core.vm_limits.packet_rate);
  reader.Read("vm_limits.first_packet_rate", core.vm_limits.first_packet_rate);
  reader.Read("vm_limits.flow_count", core.vm_limits.flow_count);
  // One VM gets at most half of the table.
  config.flow_capacity =
      std::clamp(2 * core.vm_limits.flow_count, 2'000'000U, host::kMaxFlowCapacity);
  reader.Read("flow_capacity", config.flow_capacity,
              MakeNumberParser(kMinFlowCapacity, host::kMaxFlowCapacity));
  config.flow_capacity = std::bit_ceil(config.flow_capacity);
  reader.Read("underlay.xdp", config.uses_xdp);
  reader.Read("placement.map_delay", core.map_delay);
  std::filesystem::path state_directory;
  reader.Read("state_directory", state_directory);
  if (!state_directory.empty()) {
    config.vm_changes_file = state_directory / (config.node.name + "-vms.toml");
    config.send_clock_file = state_directory / (config.node.name + "-clock");
  }
  for (const std::string& prefix : reader.ListTables("vms"))
    config.vms.push_back(ReadVm(reader, prefix));
  reader.ReadArray("api.endpoints", config.api.endpoints, ParseEndpoint);
  reader.Read("api.token_file", config.api.token_file);
  reader.Read("api.ca_file", config.api.ca_file);
  if (!config.api.endpoints.empty()) {
    for (const char* key : {"api.token_file", "admin.listen", "admin.token_file"})
      reader.Require(key);
  }
  core.host_keys = ReadKeys(reader);
  RETURN_IF_ERROR(reader.Finish());
  RETURN_IF_ERROR(host::ValidateHostConfig(core));
  RETURN_IF_ERROR(ValidateVms(core.id, config.vms));
  config.node.shared = ListSharedSettings(core);
  return config;
}

VmConfig ReadVm(TomlReader& reader, const std::string& key_prefix) {
  VmConfig vm = {.device = ReadVmDevice(reader, key_prefix)};
  reader.Read(reader.Require(key_prefix + "attachment"), vm.attachment, tunnel::ParseToken);
  return vm;
}

absl::Status ValidateVms(HostId host, const std::vector<VmConfig>& vms) {
  std::set<VmId> ids;
  std::map<std::pair<std::string, std::string>, VmId> device_users;
  for (const auto& [attachment, device] : vms) {
    const uint64_t id = ToNumber(attachment.vm);
    if (attachment.host != host) {
      return MakeInvalidArgument("the attachment of VM {} is for {}, but this is {}", id,
                                 ToString(attachment.host), ToString(host));
    }
    if (!ids.insert(attachment.vm).second) return MakeInvalidArgument("VM {} is listed twice", id);
    const auto [user, is_new] =
        device_users.insert({{device.network_namespace, device.name}, attachment.vm});
    if (!is_new) {
      return MakeInvalidArgument("VM {} and VM {} both use device {}", ToNumber(user->second), id,
                                 device.name);
    }
  }
  return absl::OkStatus();
}

}  // namespace shardnat::config
