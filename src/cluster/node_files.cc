#include "cluster/node_files.h"

#include <toml++/toml.h>

#include <sstream>

#include "base/status.h"
#include "cluster/network.h"
#include "operations/key_files.h"
#include "operations/operator_config.h"
#include "os/file.h"

namespace shardnat::cluster {
namespace {

absl::Status WriteToml(const std::filesystem::path& path, const toml::table& table) {
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  return os::WriteFileAtomically(path, text.str());
}

toml::table MakeEtcdTable(const Manifest& manifest) {
  toml::array endpoints;
  for (const Machine& member : manifest.GetMachines(MachineKind::kEtcd)) {
    endpoints.push_back(member.GetUrl(kEtcdClientPort));
  }
  return toml::table{{"endpoints", endpoints}};
}

toml::array MakeRouterArray(const Manifest& manifest) {
  toml::array routers;
  for (const Machine& router : manifest.GetMachines(MachineKind::kRouter)) {
    routers.push_back(
        toml::table{{"id", router.name}, {"endpoint", ToString(router.GetFabricEndpoint())}});
  }
  return routers;
}

void AddShardSettings(const Manifest& manifest, const Machine& machine, toml::table& table) {
  const ClusterOptions& options = manifest.options;
  table.insert("workers", options.shard_worker_count);
  table.insert("prefix", ToString(GetShardPrefix(options, static_cast<ShardId>(machine.index))));
  const int domain_count = options.failure_domain_count;
  table.insert("failure_domain",
               domain_count > 0 ? fmt::format("domain-{}", machine.index % domain_count) : "");
  table.insert("etcd", MakeEtcdTable(manifest));
  table.insert("flow_log", toml::table{{"directory", "flow-log"}});
}

toml::table MakeNodeTable(const Manifest& manifest, const Machine& machine) {
  toml::table table{
      {"id", machine.name},
      {"key_file", manifest.GetKeyPath(machine).native()},
      {"bpf_directory", GetBpfDirectory(manifest).native()},
      {"underlay", toml::table{{"mtu", manifest.options.underlay_mtu}}},
      {"admin",
       toml::table{{"socket", manifest.GetAdminSocketPath(machine).native()},
                   {"listen", ToString(Endpoint{machine.address, kAdminPort})},
                   {"token_file", manifest.GetAdminTokenPath().native()},
                   {"monitoring_token_file", manifest.GetMonitoringTokenPath().native()}}}};
  if (manifest.options.uses_bgp_fabric) {
    table.insert("bgp", toml::table{{"tunnel_prefix", ToString(kTunnelPrefix)}});
  } else {
    table.insert("routers", MakeRouterArray(manifest));
  }
  if (machine.kind == MachineKind::kRouter) {
    table.insert("uplink", toml::table{{"device", "shardnat0"}, {"route_propagation", "500ms"}});
    return table;
  }
  table.insert("listen", ToString(machine.GetFabricEndpoint()));
  if (machine.kind == MachineKind::kShard) AddShardSettings(manifest, machine, table);
  if (machine.kind == MachineKind::kHost) {
    table.insert("state_directory", ".");
    // All hosts share this machine's memory.
    table.insert("flow_capacity", manifest.options.host_count > 4 ? 1 << 17 : 1 << 20);
    table.insert("placement",
                 toml::table{{"map_delay", FormatDuration(manifest.options.map_delay)}});
  }
  return table;
}

toml::table MakeOperatorTable(const Manifest& manifest, const toml::array& nodes) {
  return toml::table{{"admin_token_file", manifest.GetAdminTokenPath().native()},
                     {"host_admin_token_file", manifest.GetAdminTokenPath().native()},
                     {"cluster_key_file", manifest.GetClusterKeyPath().native()},
                     {"etcd", MakeEtcdTable(manifest)},
                     {"nodes", nodes}};
}

// Unlike a command, the API calls nodes over TCP from its own machine, as in a deployment.
absl::Status WriteApiFiles(const Manifest& manifest, const Machine& api) {
  toml::array nodes;
  for (const Machine& machine : manifest.machines) {
    if (!machine.RunsShardnat()) continue;
    nodes.push_back(toml::table{{"id", machine.name},
                                {"admin", ToString(Endpoint{machine.address, kAdminPort})}});
  }
  RETURN_IF_ERROR(os::CreateDirectories(manifest.GetNodeDirectory(api)));
  RETURN_IF_ERROR(WriteToml(operations::GetOperatorConfigPath(manifest.GetNodeDirectory(api)),
                            MakeOperatorTable(manifest, nodes)));
  return WriteToml(manifest.GetConfigPath(api),
                   toml::table{{"listen", ToString(Endpoint{api.address, kApiPort})},
                               {"audit_log", "audit.jsonl"}});
}

}  // namespace

absl::Status WriteNodeKeys(const Manifest& manifest, const Machine& machine) {
  if (!machine.HasDerivedKeys()) return absl::OkStatus();
  return operations::DeriveNodeKeyFile(manifest.GetClusterKeyPath(), machine.name,
                                       manifest.GetKeyPath(machine));
}

absl::Status WriteNodeFiles(const Manifest& manifest, const Machine& machine) {
  if (machine.kind == MachineKind::kApi) return WriteApiFiles(manifest, machine);
  if (!machine.RunsShardnat()) return absl::OkStatus();
  RETURN_IF_ERROR(os::CreateDirectories(manifest.GetNodeDirectory(machine)));
  RETURN_IF_ERROR(WriteNodeKeys(manifest, machine));
  return WriteToml(manifest.GetConfigPath(machine), MakeNodeTable(manifest, machine));
}

absl::Status WriteOperatorConfig(const Manifest& manifest) {
  toml::array nodes;
  for (const Machine& machine : manifest.machines) {
    if (!machine.RunsShardnat()) continue;
    const std::string address = machine.is_remote ? ToString(Endpoint{machine.address, kAdminPort})
                                                  : manifest.GetAdminSocketPath(machine).native();
    nodes.push_back(toml::table{{"id", machine.name}, {"admin", address}});
  }
  toml::table table = MakeOperatorTable(manifest, nodes);
  table.insert("network_namespace", manifest.GetCommandNamespace().native());
  return WriteToml(operations::GetOperatorConfigPath(manifest.state_directory), table);
}

}  // namespace shardnat::cluster
