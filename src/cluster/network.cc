#include "cluster/network.h"

#include <sys/mount.h>
#include <unistd.h>

#include <span>

#include "base/status.h"
#include "cluster/border_router.h"
#include "cluster/namespace_processes.h"
#include "cluster/network_commands.h"
#include "cluster/underlay_switch.h"
#include "host/kernel/kernel_data_path.h"
#include "os/file.h"
#include "os/network_namespace.h"
#include "os/parallel.h"
#include "os/system_error.h"

namespace shardnat::cluster {
namespace {

using std::filesystem::path;

absl::Status CreateNamespaces(std::span<const path> namespaces) {
  std::string commands;
  for (const path& file : namespaces)
    commands += fmt::format("netns add {}\n", file.filename().native());
  RETURN_IF_ERROR(RunIpCommands({}, commands));
  return os::RunInParallel(namespaces.size(), [&](size_t index) {
    // Router solicitations would show up as dropped packets in the host agents' counters.
    RETURN_IF_ERROR(SetNetworkParameter(namespaces[index], "ipv6/conf/default/disable_ipv6", "1"));
    return RunIpCommands(namespaces[index], "link set lo up\n");
  });
}

// With static neighbors, no ARP delays a first packet or turns a silent fault into an error.
std::string FormatNeighborCommand(const Machine& neighbor) {
  return fmt::format("neighbor replace {} lladdr {} dev eth0 nud permanent\n",
                     ToString(neighbor.address), neighbor.GetMacAddress());
}

// Connects the machines from `first_new_index` on to each other and to the earlier ones.
absl::Status ConnectMachines(const Manifest& manifest, size_t first_new_index) {
  const std::vector<Machine>& machines = manifest.machines;
  ASSIGN_OR_RETURN(const UnderlaySwitch underlay,
                   UnderlaySwitch::Open(manifest, /*loads_programs=*/true));
  const std::vector<Machine> borders = manifest.GetMachines(MachineKind::kBorder);
  return os::RunInParallel(machines.size(), [&](size_t index) {
    const bool is_new = index >= first_new_index;
    std::string commands;
    if (is_new) RETURN_IF_ERROR(underlay.ConnectMachine(machines[index]));
    if (machines[index].is_remote) return absl::OkStatus();
    if (is_new) {
      commands = fmt::format("address add {}/{} dev eth0\n", ToString(machines[index].address),
                             kUnderlayPrefix.length);
      if (machines[index].kind == MachineKind::kShard) {
        commands += fmt::format("route add default via {}\n", ToString(borders[0].address));
      } else if (manifest.options.uses_bgp_fabric && machines[index].kind != MachineKind::kBorder) {
        commands += fmt::format("route add {} via {}\n", ToString(kTunnelPrefix),
                                ToString(borders[0].address));
      }
    }
    for (size_t other = is_new ? 0 : first_new_index; other < machines.size(); ++other) {
      if (other != index) commands += FormatNeighborCommand(machines[other]);
    }
    return RunIpCommands(machines[index].network_namespace, commands);
  });
}

// Unlike a local route, addresses are visible to servers that enumerate the interfaces.
absl::Status AddServerAddresses(const Manifest& manifest) {
  constexpr auto kAddressCount = static_cast<uint32_t>(kServerPrefix.GetAddressCount());
  std::string commands;
  // Offset 0 comes last, because the first address becomes the default source.
  for (uint32_t offset = 1; offset <= kAddressCount; ++offset) {
    commands +=
        fmt::format("address add {}/32 dev lo\n",
                    ToString(Ipv4Address{kServerPrefix.base.value + offset % kAddressCount}));
  }
  return RunIpCommands(manifest.GetNamespacePath(kInternetName), commands);
}

absl::Status PrepareRouter(const Machine& router) {
  RETURN_IF_ERROR(SetNetworkParameter(router.network_namespace, "ipv4/ip_forward", "1"));
  // An ICMP error for a reply that arrives after its route has gone would end the connection.
  return RunIpCommands(router.network_namespace,
                       fmt::format("route add blackhole {}\n", ToString(kPublicPrefix)));
}

absl::Status MountFileSystem(const char* type, const path& directory) {
  RETURN_IF_ERROR(os::CreateDirectories(directory));
  return os::CheckSystemCall(mount(type, directory.c_str(), type, 0, "mode=0700"),
                             "cannot mount a {} file system on {}", type, directory.native());
}

}  // namespace

path GetRuntimeDirectory(const Manifest& manifest) {
  return fmt::format("/run/{}runtime", manifest.namespace_prefix);
}

path GetBpfDirectory(const Manifest& manifest) { return GetRuntimeDirectory(manifest) / "bpf"; }

absl::Status CreateNetwork(const Manifest& manifest) {
  RETURN_IF_ERROR(MountFileSystem("tmpfs", GetRuntimeDirectory(manifest)));
  RETURN_IF_ERROR(MountFileSystem("bpf", GetBpfDirectory(manifest)));
  RETURN_IF_ERROR(CreateNamespaces(manifest.GetNamespaces()));
  if (manifest.options.host_count > 0) RETURN_IF_ERROR(AddServerAddresses(manifest));
  RETURN_IF_ERROR(ConnectMachines(manifest, 0));
  for (const Machine& router : manifest.GetMachines(MachineKind::kRouter)) {
    if (!router.is_remote) RETURN_IF_ERROR(PrepareRouter(router));
  }
  for (const Machine& border : manifest.GetMachines(MachineKind::kBorder)) {
    if (!border.is_remote) RETURN_IF_ERROR(ConnectBorderRouter(manifest, border));
  }
  return absl::OkStatus();
}

absl::Status ConnectLastMachine(const Manifest& manifest) {
  RETURN_IF_ERROR(CreateNamespaces({&manifest.machines.back().network_namespace, 1}));
  return ConnectMachines(manifest, manifest.machines.size() - 1);
}

absl::Status ConfigureInternetDevice(const Manifest& manifest) {
  if (manifest.options.host_count == 0) return absl::OkStatus();
  return RunIpCommands(manifest.GetNamespacePath(kInternetName),
                       fmt::format("address add {}/32 dev eth0\n", ToString(kFirstServerAddress)));
}

absl::Status ResetMachine(const Manifest& manifest, const Machine& machine) {
  RETURN_IF_ERROR(KillProcessesInNamespaces({&machine.network_namespace, 1}));
  const path pins = GetBpfDirectory(manifest) / machine.name;
  if (machine.kind == MachineKind::kHost) {
    RETURN_IF_ERROR(os::RunInNetworkNamespace(machine.network_namespace, [&] {
      return host::KernelDataPath::Unload(pins, static_cast<HostId>(machine.index));
    }));
  }
  std::error_code error;
  remove_all(pins, error);
  return RunIpCommands(machine.network_namespace,
                       "link set eth0 xdp off\nroute flush proto bird\n"
                       "route flush table all proto static dev lo\n");
}

absl::Status DestroyNetwork(const Manifest& manifest) {
  // Another mount namespace may keep the file system, and with it the pinned memory.
  std::error_code removal_error;
  remove_all(GetBpfDirectory(manifest), removal_error);
  umount2(GetRuntimeDirectory(manifest).c_str(), MNT_DETACH);
  rmdir(GetRuntimeDirectory(manifest).c_str());
  std::vector<path> namespaces;
  std::string commands;
  for (const path& file : manifest.GetNamespaces()) {
    if (std::error_code error; !std::filesystem::exists(file, error)) continue;
    namespaces.push_back(file);
    commands += fmt::format("netns delete {}\n", file.filename().native());
  }
  if (namespaces.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(KillProcessesInNamespaces(namespaces));
  return RunIpCommands({}, commands);
}

}  // namespace shardnat::cluster
