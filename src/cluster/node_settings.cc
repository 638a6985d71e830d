#include "cluster/node_settings.h"

#include "base/status.h"
#include "config/host_config.h"
#include "config/router_config.h"
#include "config/shard_config.h"

namespace shardnat::cluster {
namespace {

struct ScopedSetting {
  std::string scope;  // A kind of node, a node, or empty for all nodes.
  std::string assignment;

  bool AppliesTo(const Machine& machine) const {
    return machine.RunsShardnat() &&
           (scope.empty() || scope == machine.name || scope == GetName(machine.kind));
  }
};

ScopedSetting SplitScope(const std::string& setting) {
  const size_t separator = setting.find_first_of(":=");
  if (separator == std::string::npos || setting[separator] == '=') return {"", setting};
  return {setting.substr(0, separator), setting.substr(separator + 1)};
}

absl::Status CheckConfig(MachineKind kind, const config::Source& source) {
  if (kind == MachineKind::kShard) return config::LoadShardConfig(source).status();
  if (kind == MachineKind::kRouter) return config::LoadRouterConfig(source).status();
  return config::LoadHostConfig(source).status();
}

absl::Status CheckKeyIsKnown(const Manifest& manifest, const Machine& machine,
                             const ScopedSetting& setting) {
  const absl::Status status =
      CheckConfig(machine.kind, {manifest.GetConfigPath(machine), {setting.assignment}});
  return absl::IsNotFound(status) ? status : absl::OkStatus();
}

absl::Status CheckSettingReachesNode(const Manifest& manifest, const ScopedSetting& setting) {
  absl::Status error = MakeInvalidArgument(
      "the setting '{}' is for '{}', which is neither a node nor a kind of node",
      setting.assignment, setting.scope);
  for (const Machine& machine : manifest.machines) {
    if (!setting.AppliesTo(machine)) continue;
    absl::Status status = CheckKeyIsKnown(manifest, machine, setting);
    if (status.ok()) return status;
    // The error lists the keys of one kind of node, and a shard's are the most relevant.
    if (!absl::IsNotFound(error) || machine.kind == MachineKind::kShard) error = std::move(status);
  }
  return error;
}

}  // namespace

std::vector<std::string> GetNodeSettings(const Manifest& manifest, const Machine& machine) {
  std::vector<std::string> assignments;
  for (const std::string& text : manifest.options.settings) {
    const ScopedSetting setting = SplitScope(text);
    if (setting.AppliesTo(machine) && CheckKeyIsKnown(manifest, machine, setting).ok()) {
      assignments.push_back(setting.assignment);
    }
  }
  return assignments;
}

absl::Status CheckSettings(const Manifest& manifest) {
  for (const std::string& text : manifest.options.settings) {
    ScopedSetting setting = SplitScope(text);
    // A spare shard joins the manifest later.
    const int shard_count = manifest.options.shard_count + manifest.options.spare_shard_count;
    if (const auto shard = ParseShardId(setting.scope);
        shard.ok() && ToNumber(*shard) < shard_count) {
      setting.scope = GetName(MachineKind::kShard);
    }
    RETURN_IF_ERROR(CheckSettingReachesNode(manifest, setting));
  }
  for (const Machine& machine : manifest.machines) {
    if (!machine.RunsShardnat()) continue;
    RETURN_IF_ERROR(CheckConfig(
        machine.kind, {manifest.GetConfigPath(machine), GetNodeSettings(manifest, machine)}));
  }
  return absl::OkStatus();
}

}  // namespace shardnat::cluster
