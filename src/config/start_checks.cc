#include "config/start_checks.h"

#include <sys/socket.h>

#include "config/vm_changes.h"
#include "io/network_interface.h"
#include "io/route_lookup.h"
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

absl::Status CheckNamespace(std::string_view key, const DeviceLocation& device) {
  return AddKey(key, os::RunInNetworkNamespace(device.network_namespace, absl::OkStatus));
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
  std::string name = config.uplink.interface;
  if (name.empty()) {
    ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
    const absl::StatusOr<io::Route> route = io::FindRoute(netlink, config.uplink.lookup_address);
    if (!route.ok()) return absl::OkStatus();  // A shard may start before it has the route.
    name = route->GetInterfaceName();
  }
  return CheckInterface("uplink.interface", name, config.core.slice.nat.tunnel_mtu);
}

absl::Status CheckNode(const NodeSettings& node, size_t underlay_mtu) {
  RETURN_IF_ERROR(CheckLocalAddress("listen", node.listen));
  // An address such as 0.0.0.0 has no interface.
  if (const auto name = io::FindInterfaceOfAddress(node.listen.address); name.ok())
    RETURN_IF_ERROR(CheckInterface("listen", *name, underlay_mtu));
  if (node.admin.listen) RETURN_IF_ERROR(CheckLocalAddress("admin.listen", *node.admin.listen));
  // A service manager creates the socket's directory only while the node runs.
  RETURN_IF_ERROR(CheckDirectory("admin.socket", node.admin.socket.parent_path()));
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

absl::Status CheckMachine(const ShardConfig& config) {
  RETURN_IF_ERROR(CheckNode(config.node, config.core.link.underlay_mtu));
  RETURN_IF_ERROR(CheckShardUplink(config));
  for (const auto& [key, path] : {std::pair("etcd.ca_file", config.etcd.ca_file),
                                  std::pair("etcd.certificate_file", config.etcd.certificate_file),
                                  std::pair("etcd.key_file", config.etcd.key_file)}) {
    if (!path.empty()) RETURN_IF_ERROR(AddKey(key, os::ReadFile(path).status()));
  }
  return CheckDirectory("flow_log.directory", config.flow_log.directory);
}

absl::Status CheckMachine(const RouterConfig& config) {
  RETURN_IF_ERROR(CheckNode(config.node, config.fabric.link.underlay_mtu));
  if (const std::string& name = config.uplink_route.interface; !name.empty())
    RETURN_IF_ERROR(CheckInterface("uplink.interface", name, /*min_mtu=*/0));
  return CheckNamespace("uplink.network_namespace", config.uplink);
}

absl::Status CheckMachine(const HostConfig& config) {
  RETURN_IF_ERROR(CheckNode(config.node, config.core.link.underlay_mtu));
  ASSIGN_OR_RETURN(const VmChanges changes, VmChanges::Load(config.vm_changes_file));
  // A VM's missing network namespace is no error: the agent starts without that device.
  return ValidateVms(config.core.id, changes.ApplyTo(config.vms));
}

}  // namespace shardnat::config
