#include "cluster/network.h"

#include <fcntl.h>

#include <span>

#include "base/status.h"
#include "cluster/namespace_processes.h"
#include "os/file.h"
#include "os/network_namespace.h"
#include "os/parallel.h"

namespace shardnat::cluster {
namespace {

using std::filesystem::path;

absl::Status RunIpCommands(const path& network_namespace, const std::string& commands) {
  return os::RunCommand({{"ip", "-batch", "-"}, network_namespace}, commands).status();
}

// Router solicitations would show up as dropped packets in the host agents' counters.
absl::Status DisableIpv6() {
  const path setting = "/proc/sys/net/ipv6/conf/default/disable_ipv6";
  if (!std::filesystem::exists(setting)) return absl::OkStatus();
  ASSIGN_OR_RETURN(const os::FileDescriptor file, os::OpenFile(setting, O_WRONLY));
  return os::WriteAll(file, "1", setting.native());
}

absl::Status CreateNamespaces(std::span<const path> namespaces) {
  std::string commands;
  for (const path& file : namespaces)
    commands += fmt::format("netns add {}\n", file.filename().native());
  RETURN_IF_ERROR(RunIpCommands({}, commands));
  return os::RunInParallel(namespaces.size(), [&](size_t index) {
    RETURN_IF_ERROR(os::RunInNetworkNamespace(namespaces[index], DisableIpv6));
    return RunIpCommands(namespaces[index], "link set lo up\n");
  });
}

std::string GetMacAddress(const Machine& machine) {
  const uint32_t number = machine.address.value - kUnderlayPrefix.base.value;
  return fmt::format("02:00:00:00:{:02x}:{:02x}", number >> 8, number & 0xff);
}

// To be run in the operator's namespace.
std::string FormatDeviceCommand(const Machine& machine) {
  return fmt::format(
      "link add link underlay name eth0 netns {} address {} type macvlan mode bridge\n",
      machine.network_namespace.filename().native(), GetMacAddress(machine));
}

// With static neighbors, no ARP delays a first packet or turns a silent fault into an error.
std::string FormatNeighborCommand(const Machine& neighbor) {
  return fmt::format("neighbor replace {} lladdr {} dev eth0 nud permanent\n",
                     ToString(neighbor.address), GetMacAddress(neighbor));
}

// Connects the machines from `first_new_index` on to each other and to the earlier ones.
absl::Status ConnectMachines(const Manifest& manifest, size_t first_new_index) {
  const std::vector<Machine>& machines = manifest.machines;
  std::string device_commands;
  // In reverse, because the name eth0 is taken in the parent's namespace once the operator has it.
  for (size_t index = machines.size(); index-- > first_new_index;) {
    device_commands += FormatDeviceCommand(machines[index]);
  }
  RETURN_IF_ERROR(RunIpCommands(manifest.GetOperatorNamespace(), device_commands));
  return os::RunInParallel(machines.size(), [&](size_t index) {
    const bool is_new = index >= first_new_index;
    std::string commands;
    if (is_new) {
      commands = fmt::format("address add {}/{} dev eth0\nlink set eth0 up\n",
                             ToString(machines[index].address), kUnderlayPrefix.length);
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

}  // namespace

absl::Status CreateNetwork(const Manifest& manifest) {
  RETURN_IF_ERROR(CreateNamespaces(manifest.GetNamespaces()));
  RETURN_IF_ERROR(RunIpCommands(
      manifest.GetOperatorNamespace(),
      fmt::format("link add underlay mtu {0} type veth peer name underlay-peer mtu {0}\n"
                  "link set underlay-peer arp off up\nlink set underlay arp off up\n",
                  manifest.options.underlay_mtu)));
  if (manifest.options.host_count > 0) RETURN_IF_ERROR(AddServerAddresses(manifest));
  return ConnectMachines(manifest, 0);
}

absl::Status ConnectLastMachine(const Manifest& manifest) {
  RETURN_IF_ERROR(CreateNamespaces({&manifest.machines.back().network_namespace, 1}));
  return ConnectMachines(manifest, manifest.machines.size() - 1);
}

absl::Status ConfigureInternetDevice(const Manifest& manifest) {
  if (manifest.options.host_count == 0) return absl::OkStatus();
  const Ipv4Address address{kServerPrefix.base.value + 1};
  return RunIpCommands(manifest.GetNamespacePath(kInternetName),
                       fmt::format("address add {}/32 dev eth0\n", ToString(address)));
}

absl::Status DestroyNetwork(const Manifest& manifest) {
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
