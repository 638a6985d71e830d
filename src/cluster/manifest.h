#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "cluster/cluster_options.h"
#include "os/process.h"

namespace shardnat::cluster {

inline constexpr uint16_t kFabricPort = 7400;  // The base UDP port of every node.
inline constexpr uint16_t kAdminPort = 7399;
inline constexpr uint16_t kApiPort = 7390;
inline constexpr uint16_t kEtcdClientPort = 2379;
inline constexpr uint16_t kEtcdPeerPort = 2380;
// The namespace of the servers. Its only device leads to the border router.
inline constexpr std::string_view kInternetName = "internet";

enum class MachineKind : uint8_t {
  kOperator,  // "operator": holds the underlay's switch; commands reach etcd from here.
  kEtcd,
  kRouter,
  kShard,
  kHost,
  kBorder,  // Connects the namespace `internet` to the underlay. Its node is BIRD.
  kGuest,   // Runs no process of the cluster's.
  kApi,
};
std::string_view GetName(MachineKind kind);

// A network namespace on the underlay, and the node in it.
struct Machine {
  std::string name;  // "shard-0", "etcd-2", "border-0".
  MachineKind kind = MachineKind::kGuest;
  int index = 0;  // The number in the name.
  Ipv4Address address;
  std::filesystem::path network_namespace;  // Its underlay device is eth0.
  os::ProcessIdentity process;              // The latest run of its node.
  os::ProcessIdentity routing_daemon;       // The latest run of BIRD beside the node.
  bool is_remote = false;  // Another part of the cluster has its namespace, or none has.

  uint32_t GetUnderlayNumber() const { return address.value - kUnderlayPrefix.base.value; }
  std::array<uint8_t, 6> GetMacAddressBytes() const;
  std::string GetMacAddress() const;
  Endpoint GetFabricEndpoint() const { return {address, kFabricPort}; }
  std::string GetUrl(uint16_t port) const { return "http://" + ToString(Endpoint{address, port}); }
  bool HasDerivedKeys() const { return kind == MachineKind::kHost; }
  bool RunsNode() const { return kind != MachineKind::kOperator && kind != MachineKind::kGuest; }
  // Whether it runs a node with keys and an admin API.
  bool RunsShardnat() const {
    return kind == MachineKind::kShard || kind == MachineKind::kRouter ||
           kind == MachineKind::kHost;
  }
};

// A network namespace whose only route is by a TUN device of a host agent.
struct Vm {
  std::string name;  // "vm-TENANT-HOST".
  VmId id{};         // Below 2^32.
  TenantId tenant{};
  HostId host{};
  Ipv4Address address;  // 10.0.0.2 on host-0, and so on.
  std::filesystem::path network_namespace;
};

// The description of a local cluster, as stored in its state directory.
struct Manifest {
  std::filesystem::path state_directory;  // Absolute.
  std::string namespace_prefix;           // Unique to this cluster.
  ClusterOptions options;
  std::vector<Machine> machines;
  uint32_t next_cut_number = 1;

  // Appends a machine with the next index and address. Only guests need a `name`.
  Machine& AddMachine(MachineKind kind, std::string_view name = "");
  // The error lists the valid names.
  absl::StatusOr<Machine> FindMachine(std::string_view name) const;
  std::vector<Machine> GetMachines(MachineKind kind) const;
  std::vector<Vm> GetVms() const;
  // Whether the cluster spans several switches, and this manifest belongs to one of them.
  bool IsPart() const;
  // Where the switch sends the frames for `machine`. A part's trunk also takes the border router's.
  uint32_t GetSwitchInterfaceIndex(const Machine& machine) const;
  // The machines that announce routes to the border router.
  MachineKind GetBgpSpeakerKind() const {
    return options.uses_bgp_fabric ? MachineKind::kShard : MachineKind::kRouter;
  }

  std::vector<std::filesystem::path> GetNamespaces() const;
  std::filesystem::path GetNamespacePath(std::string_view name) const;
  std::filesystem::path GetOperatorNamespace() const {
    return GetNamespacePath(GetName(MachineKind::kOperator));
  }
  // Where commands reach etcd and the nodes. The operators of all parts have the same address, so a
  // part uses its guest.
  std::filesystem::path GetCommandNamespace() const;
  // Like GetNamespacePath(), but fails unless `name` is a machine, a VM or kInternetName.
  absl::StatusOr<std::filesystem::path> FindNamespace(std::string_view name) const;

  std::filesystem::path GetClusterKeyPath() const { return GetNodesDirectory() / "cluster.key"; }
  std::filesystem::path GetAdminTokenPath() const { return GetNodesDirectory() / "admin.token"; }
  std::filesystem::path GetApiTokenPath() const { return GetNodesDirectory() / "api.token"; }
  std::filesystem::path GetMonitoringTokenPath() const {
    return GetNodesDirectory() / "monitoring.token";
  }
  std::filesystem::path GetNodesDirectory() const { return state_directory / "nodes"; }
  // Holds the node's configuration, admin socket and data.
  std::filesystem::path GetNodeDirectory(const Machine& machine) const {
    return GetNodesDirectory() / machine.name;
  }
  std::filesystem::path GetAdminSocketPath(const Machine& machine) const {
    return GetNodeDirectory(machine) / "admin.sock";
  }
  std::filesystem::path GetConfigPath(const Machine& machine) const {
    return GetNodeDirectory(machine) / "config.toml";
  }
  std::filesystem::path GetKeyPath(const Machine& machine) const {
    return machine.HasDerivedKeys() ? GetNodeDirectory(machine) / "node.key" : GetClusterKeyPath();
  }
  std::filesystem::path GetLogDirectory() const { return state_directory / "logs"; }
  std::filesystem::path GetLogPath(const Machine& machine) const {
    return GetLogDirectory() / (machine.name + ".log");
  }
};

// Lays out a new cluster. `options` must be valid.
Manifest CreateManifest(const std::filesystem::path& state_directory,
                        const ClusterOptions& options);

std::filesystem::path GetManifestPath(const std::filesystem::path& state_directory);
// Returns kNotFound if the directory holds no cluster.
absl::StatusOr<Manifest> LoadManifest(const std::filesystem::path& state_directory);
absl::Status SaveManifest(const Manifest& manifest);

}  // namespace shardnat::cluster
