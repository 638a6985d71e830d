#include "config/start_checks.h"

#include <linux/if_tun.h>
#include <linux/magic.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>

#include "config/vm_changes.h"
#include "io/netlink_socket.h"
#include "io/network_interface.h"
#include "io/socket_address.h"
#include "os/file.h"
#include "os/network_namespace.h"
#include "os/parallel.h"
#include "os/scheduling.h"
#include "os/system_error.h"

namespace shardnat::config {
namespace {

absl::Status AddKey(std::string_view key, const absl::Status& status) {
  if (status.ok()) return status;
  return MakeError(status.code(), "{}: {}", key, std::string(status.message()));
}

// Requires that the device `name`, if it exists, is a single-queue TUN device.
absl::Status CheckTunDevice(const std::string& name) {
  if (name.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
  mnl_attr_put_strz(netlink.BeginRequest(RTM_GETLINK, 0, ifinfomsg{}), IFLA_IFNAME, name.c_str());
  bool is_usable = true;
  const auto read_type = [&](const nlmsghdr& reply) {
    const Bytes info =
        io::FindAttribute(io::GetAttributes(reply, sizeof(ifinfomsg)), IFLA_LINKINFO);
    const Bytes data = io::FindAttribute(info, IFLA_INFO_DATA);
    is_usable = std::ranges::equal(io::FindAttribute(info, IFLA_INFO_KIND), "tun") &&
                std::ranges::equal(io::FindAttribute(data, IFLA_TUN_TYPE), std::array{IFF_TUN}) &&
                std::ranges::count(io::FindAttribute(data, IFLA_TUN_MULTI_QUEUE), 1) == 0;
  };
  netlink.SendRequest(name, read_type).IgnoreError();  // The start creates a missing device.
  if (is_usable) return absl::OkStatus();
  return MakeFailedPrecondition("uplink.device: {} exists and is not a single-queue TUN device",
                                name);
}

// A start replaces only a socket.
absl::Status CheckSocketPath(const std::filesystem::path& path) {
  std::error_code error;
  if (!exists(symlink_status(path, error)) || is_socket(path, error)) return absl::OkStatus();
  return MakeFailedPrecondition("admin.socket: {} exists and is not a socket", path.native());
}

// Requires that `path` is, or can become, a directory that this process may write.
absl::Status CheckDirectory(std::string_view key, const std::filesystem::path& path) {
  if (path.empty()) return absl::OkStatus();
  const std::filesystem::path ancestor = FindExistingAncestor(path);
  return os::CheckSystemCall(access((ancestor / ".").c_str(), W_OK), "{}: cannot write to {}", key,
                             ancestor.native());
}

// Requires that the interface `name`, which `key` selects, exists and has at least `min_mtu`.
absl::Status CheckInterface(std::string_view key, const std::string& name, size_t min_mtu) {
  ASSIGN_OR_RETURN(const auto interface, io::NetworkInterface::Open(name));
  const absl::StatusOr<size_t> mtu = interface.GetMtu();
  if (!mtu.ok() || *mtu >= min_mtu) return AddKey(key, mtu.status());
  return MakeFailedPrecondition("{}: device {} has an MTU of {}, but underlay.mtu requires {}", key,
                                name, *mtu, min_mtu);
}

// A shard neither fragments nor answers a VM's packet that exceeds the MTU of its uplink.
absl::Status CheckShardUplink(const ShardConfig& config) {
  const std::string name = FindUplinkInterface(config.uplink);
  if (name.empty()) return absl::OkStatus();  // A shard may start before it has the route.
  return CheckInterface("uplink.interface", name, config.core.slice.nat.tunnel_mtu);
}

absl::StatusOr<Warnings> CheckXdp(const NodeSettings& node, const UplinkSettings& uplink) {
  const absl::StatusOr<std::string> underlay_name = io::FindInterfaceOfAddress(node.listen.address);
  if (!underlay_name.ok()) return Warnings();
  ASSIGN_OR_RETURN(Warnings warnings, CheckXdpInterfaces(*underlay_name, uplink.interface));
  if (const std::string name = FindUplinkInterface(uplink);
      uplink.interface.empty() && !name.empty() && name != *underlay_name) {
    warnings.push_back(fmt::format(
        "the route to the internet uses {}, on which XDP runs only if it is uplink.interface",
        name));
  }
  return warnings;
}

absl::Status CheckNode(const NodeSettings& node, size_t underlay_mtu) {
  RETURN_IF_ERROR(CheckLocalAddress("listen", node.listen));
  // An address such as 0.0.0.0 has no interface.
  if (const auto name = io::FindInterfaceOfAddress(node.listen.address); name.ok())
    RETURN_IF_ERROR(CheckInterface("listen", *name, underlay_mtu));
  if (node.admin.listen) RETURN_IF_ERROR(CheckLocalAddress("admin.listen", *node.admin.listen));
  // A service manager creates the socket's directory only while the node runs.
  RETURN_IF_ERROR(CheckDirectory("admin.socket", node.admin.socket.parent_path()));
  RETURN_IF_ERROR(CheckSocketPath(node.admin.socket));
  const std::vector<int>& cpus = node.process.cpus;
  const auto pin_thread = [&](size_t index) { return os::PinThreadToCpu(cpus[index]); };
  const size_t used_cpu_count = std::min<size_t>(cpus.size(), node.worker_count);
  return AddKey("process.cpus", os::RunInParallel(used_cpu_count, pin_thread));
}

}  // namespace

std::filesystem::path FindExistingAncestor(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::path ancestor = std::filesystem::absolute(path, error);
  while (ancestor.has_relative_path() && !std::filesystem::exists(ancestor, error)) {
    ancestor = ancestor.parent_path();
  }
  return ancestor;
}

absl::Status CheckLocalAddress(std::string_view key, Endpoint endpoint) {
  const os::FileDescriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address = io::ToSocketAddress({endpoint.address, 0});
  return os::CheckSystemCall(
      bind(probe.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      "{}: {} is not an address of this machine", key, ToString(endpoint.address));
}

absl::StatusOr<Warnings> CheckMachine(const ShardConfig& config) {
  RETURN_IF_ERROR(CheckNode(config.node, config.core.link.underlay_mtu));
  RETURN_IF_ERROR(CheckShardUplink(config));
  for (const auto& [key, path] : {std::pair("etcd.ca_file", config.etcd.ca_file),
                                  std::pair("etcd.certificate_file", config.etcd.certificate_file),
                                  std::pair("etcd.key_file", config.etcd.key_file)}) {
    if (!path.empty()) RETURN_IF_ERROR(AddKey(key, os::ReadFile(path).status()));
  }
  RETURN_IF_ERROR(CheckDirectory("flow_log.directory", config.flow_log.directory));
  RETURN_IF_ERROR(CheckDirectory("usage.directory", config.usage.directory));
  return CheckXdp(config.node, config.uplink);
}

absl::StatusOr<Warnings> CheckMachine(const RouterConfig& config) {
  RETURN_IF_ERROR(CheckNode(config.node, config.fabric.link.underlay_mtu));
  if (const std::string& name = config.uplink_route.interface; !name.empty())
    RETURN_IF_ERROR(CheckInterface("uplink.interface", name, /*min_mtu=*/0));
  const auto& network_namespace = config.uplink.network_namespace;
  RETURN_IF_ERROR(AddKey("uplink.network_namespace",
                         os::RunInNetworkNamespace(network_namespace, absl::OkStatus)));
  RETURN_IF_ERROR(os::RunInNetworkNamespace(network_namespace,
                                            [&] { return CheckTunDevice(config.uplink.name); }));
  return CheckXdp(config.node, config.uplink_route);
}

absl::StatusOr<Warnings> CheckMachine(const HostConfig& config) {
  RETURN_IF_ERROR(CheckNode(config.node, config.core.link.underlay_mtu));
  ASSIGN_OR_RETURN(const VmChanges changes, VmChanges::Load(config.vm_changes_file));
  // A VM's missing network namespace is no error: the agent starts without that device.
  RETURN_IF_ERROR(ValidateVms(config.core.id, changes.ApplyTo(config.vms)));
  // A service manager may create a missing one at the start.
  const std::filesystem::path& directory = config.node.bpf_directory;
  struct statfs file_system {};
  if (statfs(directory.c_str(), &file_system) != 0 || file_system.f_type == BPF_FS_MAGIC) {
    return Warnings();
  }
  return Warnings{fmt::format(
      "bpf_directory: {} is not in a BPF file system, so each start loses the flow table",
      directory.native())};
}

}  // namespace shardnat::config
