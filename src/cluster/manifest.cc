#include "cluster/manifest.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/json.h"
#include "base/random.h"
#include "base/status.h"
#include "cluster/switch_table.h"
#include "os/file.h"

template <>
struct nlohmann::adl_serializer<shardnat::Duration> {
  static void to_json(json& output, shardnat::Duration duration) { output = duration.count(); }
  static void from_json(const json& input, shardnat::Duration& duration) {
    duration = shardnat::Duration(input.get<int64_t>());
  }
};

namespace shardnat::cluster {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterOptions, uses_bgp_fabric, shard_count,
                                                host_count, router_count, tenant_count,
                                                etcd_member_count, addresses_per_shard,
                                                shard_worker_count, failure_domain_count,
                                                underlay_mtu, map_delay, bfd_interval, settings)

namespace {

constexpr int kFormatVersion = 1;
constexpr Ipv4Address kFirstVmAddress = Ipv4Address::FromOctets(10, 0, 0, 2);
constexpr uint64_t kVmIdsPerTenant = 1000;

void ReadManifestFields(const nlohmann::json& json, Manifest& manifest) {
  json.at("namespace_prefix").get_to(manifest.namespace_prefix);
  json.at("options").get_to(manifest.options);
  json.at("next_cut_number").get_to(manifest.next_cut_number);
  for (const nlohmann::json& entry : json.at("machines")) {
    Machine& machine = manifest.AddMachine(entry.at("kind"), entry.at("name").get<std::string>());
    machine.process = {entry.at("pid"), entry.at("start_ticks")};
    machine.routing_daemon = {entry.value("bird_pid", 0),
                              entry.value("bird_start_ticks", uint64_t{0})};
    machine.is_remote = entry.value("is_remote", false);
  }
}

// Returns text such as "etcd-0, shard-0 to shard-3".
std::string DescribeNodes(const Manifest& manifest) {
  std::vector<std::string> ranges;
  for (const MachineKind kind : {MachineKind::kShard, MachineKind::kHost, MachineKind::kRouter,
                                 MachineKind::kEtcd, MachineKind::kBorder, MachineKind::kApi}) {
    const std::vector<Machine> machines = manifest.GetMachines(kind);
    if (machines.empty()) continue;
    ranges.push_back(machines.front().name);
    if (machines.size() > 1) ranges.back() += " to " + machines.back().name;
  }
  return fmt::format("{}", fmt::join(ranges, ", "));
}

}  // namespace

std::string_view GetName(MachineKind kind) {
  constexpr std::array kNames = {"operator", "etcd",   "router", "shard",
                                 "host",     "border", "guest",  "api"};
  return kNames.at(ToNumber(kind));
}

std::array<uint8_t, 6> Machine::GetMacAddressBytes() const {
  const uint32_t number = GetUnderlayNumber();
  return {0x02, 0, 0, 0, static_cast<uint8_t>(number >> 8), static_cast<uint8_t>(number)};
}

std::string Machine::GetMacAddress() const {
  return fmt::format("{:02x}", fmt::join(GetMacAddressBytes(), ":"));
}

Machine& Manifest::AddMachine(MachineKind kind, std::string_view name) {
  Machine machine{.name = std::string(name), .kind = kind};
  for (const Machine& other : machines) machine.index += other.kind == kind ? 1 : 0;
  if (name.empty()) machine.name = fmt::format("{}-{}", GetName(kind), machine.index);
  machine.address = {kUnderlayPrefix.base.value + static_cast<uint32_t>(machines.size()) + 1};
  machine.network_namespace = GetNamespacePath(machine.name);
  return machines.emplace_back(std::move(machine));
}

absl::StatusOr<Machine> Manifest::FindMachine(std::string_view name) const {
  for (const Machine& machine : machines) {
    if (machine.name == name) return machine;
  }
  return MakeError(absl::StatusCode::kNotFound, "there is no node '{}'; the cluster has {}", name,
                   DescribeNodes(*this));
}

std::vector<Machine> Manifest::GetMachines(MachineKind kind) const {
  std::vector<Machine> matches;
  for (const Machine& machine : machines) {
    if (machine.kind == kind) matches.push_back(machine);
  }
  return matches;
}

std::vector<Vm> Manifest::GetVms() const {
  std::vector<Vm> vms;
  for (uint32_t tenant = 1; tenant <= static_cast<uint32_t>(options.tenant_count); ++tenant) {
    for (uint32_t host = 0; host < static_cast<uint32_t>(options.host_count); ++host) {
      const std::string name = fmt::format("vm-{}-{}", tenant, host);
      vms.push_back({name, VmId{tenant * kVmIdsPerTenant + host}, TenantId{tenant}, HostId{host},
                     Ipv4Address{kFirstVmAddress.value + host}, GetNamespacePath(name)});
    }
  }
  return vms;
}

bool Manifest::IsPart() const { return std::ranges::any_of(machines, &Machine::is_remote); }

uint32_t Manifest::GetSwitchInterfaceIndex(const Machine& machine) const {
  const bool is_behind_trunk =
      machine.is_remote || (machine.kind == MachineKind::kBorder && IsPart());
  return is_behind_trunk ? kTrunkInterfaceIndex
                         : GetPortInterfaceIndex(machine.GetUnderlayNumber());
}

std::filesystem::path Manifest::GetCommandNamespace() const {
  for (const Machine& guest : GetMachines(MachineKind::kGuest)) {
    if (IsPart() && !guest.is_remote) return guest.network_namespace;
  }
  return GetOperatorNamespace();
}

std::filesystem::path Manifest::GetNamespacePath(std::string_view name) const {
  return fmt::format("/run/netns/{}{}", namespace_prefix, name);
}

std::vector<std::filesystem::path> Manifest::GetNamespaces() const {
  std::vector<std::filesystem::path> paths;
  for (const Vm& vm : GetVms()) paths.push_back(vm.network_namespace);
  for (const Machine& machine : machines) {
    if (!machine.is_remote) paths.push_back(machine.network_namespace);
  }
  paths.push_back(GetNamespacePath(kInternetName));
  return paths;
}

absl::StatusOr<std::filesystem::path> Manifest::FindNamespace(std::string_view name) const {
  for (const std::filesystem::path& path : GetNamespaces()) {
    if (path == GetNamespacePath(name)) return path;
  }
  return MakeError(absl::StatusCode::kNotFound,
                   "there is no namespace '{}'; the cluster has vm-1-0 to vm-{}-{}, {}, {}", name,
                   options.tenant_count, options.host_count - 1, kInternetName,
                   DescribeNodes(*this));
}

Manifest CreateManifest(const std::filesystem::path& state_directory,
                        const ClusterOptions& options) {
  const auto cluster_number = static_cast<uint32_t>(Random::CreateFromEntropy()());
  Manifest manifest{.state_directory = std::filesystem::absolute(state_directory),
                    .namespace_prefix = fmt::format("shardnat-{:08x}-", cluster_number),
                    .options = options};
  const auto add_machines = [&](MachineKind kind, int count) {
    for (int index = 0; index < count; ++index) manifest.AddMachine(kind);
  };
  manifest.AddMachine(MachineKind::kOperator, GetName(MachineKind::kOperator));
  add_machines(MachineKind::kEtcd, options.etcd_member_count);
  if (!options.uses_bgp_fabric) add_machines(MachineKind::kRouter, options.router_count);
  add_machines(MachineKind::kShard, options.shard_count);
  add_machines(MachineKind::kHost, options.host_count);
  manifest.AddMachine(MachineKind::kBorder);
  manifest.AddMachine(MachineKind::kApi);
  return manifest;
}

std::filesystem::path GetManifestPath(const std::filesystem::path& state_directory) {
  return state_directory / "cluster.json";
}

absl::StatusOr<Manifest> LoadManifest(const std::filesystem::path& state_directory) {
  const std::filesystem::path path = GetManifestPath(state_directory);
  const absl::StatusOr<std::string> text = os::ReadFile(path);
  if (absl::IsNotFound(text.status())) {
    return MakeError(absl::StatusCode::kNotFound,
                     "there is no local cluster in {}; start one with `shardnat cluster up`",
                     state_directory.native());
  }
  RETURN_IF_ERROR(text.status());
  Manifest manifest{.state_directory = std::filesystem::absolute(state_directory)};
  try {
    const nlohmann::json json = nlohmann::json::parse(*text);
    if (json.at("format_version") != kFormatVersion) {
      return MakeFailedPrecondition("{} has format version {}, but this program reads version {}",
                                    path.native(), json.at("format_version").dump(),
                                    kFormatVersion);
    }
    ReadManifestFields(json, manifest);
  } catch (const nlohmann::json::exception& error) {
    return MakeInvalidArgument("{} is damaged: {}", path.native(), error.what());
  }
  return manifest;
}

absl::Status SaveManifest(const Manifest& manifest) {
  nlohmann::json json = {{"format_version", kFormatVersion},
                         {"namespace_prefix", manifest.namespace_prefix},
                         {"options", manifest.options},
                         {"next_cut_number", manifest.next_cut_number}};
  for (const Machine& machine : manifest.machines) {
    json["machines"].push_back({{"name", machine.name},
                                {"kind", machine.kind},
                                {"is_remote", machine.is_remote},
                                {"pid", machine.process.pid},
                                {"start_ticks", machine.process.start_ticks},
                                {"bird_pid", machine.routing_daemon.pid},
                                {"bird_start_ticks", machine.routing_daemon.start_ticks}});
  }
  return os::WriteFileAtomically(GetManifestPath(manifest.state_directory),
                                 admin::FormatJson(json, 2));
}

}  // namespace shardnat::cluster
