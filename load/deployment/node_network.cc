#include "load/deployment/node_network.h"

#include <unistd.h>

#include "base/status.h"
#include "cluster/network_commands.h"
#include "os/network_namespace.h"

namespace shardnat::load {

absl::StatusOr<std::unique_ptr<NodeNetwork>> NodeNetwork::Create(const LayoutPart& part,
                                                                 const LayoutNode& node) {
  ASSIGN_OR_RETURN(os::FileDescriptor network_namespace, os::CreateNetworkNamespace());
  std::unique_ptr<NodeNetwork> network(
      new NodeNetwork(std::move(network_namespace), node.node.GetName()));
  RETURN_IF_ERROR(network->Connect(part, node.address));
  if (node.node.role == Role::kRouter) {
    RETURN_IF_ERROR(
        cluster::SetNetworkParameter(network->GetNamespacePath(), "ipv4/ip_forward", "1"));
  }
  return network;
}

absl::Status NodeNetwork::Disconnect() const {
  return cluster::RunIpCommands({}, fmt::format("link delete {}\n", port_name_));
}

std::filesystem::path NodeNetwork::GetNamespacePath() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), namespace_.Get());
}

absl::Status NodeNetwork::Connect(const LayoutPart& part, Ipv4Address address) const {
  const std::string mac_address =
      fmt::format("02:00:00:00:{:02x}:{:02x}", address.value >> 8 & 0xff, address.value & 0xff);
  // Without flooding, a lost node's frames reach no other node's XDP program. The neighbor entry
  // outlives the node, so that the machine sends no ICMP error.
  RETURN_IF_ERROR(cluster::RunIpCommands(
      {}, fmt::format("link add {0} mtu {1} master {2} up type veth "
                      "peer name eth0 mtu {1} address {3} netns {4}\n"
                      "link set {0} type bridge_slave flood off\n"
                      "neighbor replace {5} lladdr {3} dev {2} nud permanent\n",
                      port_name_, /*mtu=*/3000, part.bridge, mac_address,
                      GetNamespacePath().native(), ToString(address))));
  RETURN_IF_ERROR(cluster::RunIpCommands(GetNamespacePath(),
                                         fmt::format("link set lo up\nlink set eth0 up\n"
                                                     "address add {}/32 dev eth0\n"
                                                     "route add default via {} dev eth0 onlink\n",
                                                     ToString(address), ToString(part.address))));
  // XDP needs single packets with complete checksums, and a veth device takes its peer's XDP frames
  // only with GRO.
  RETURN_IF_ERROR(
      os::RunCommand({{"ethtool", "-K", port_name_, "tx", "off", "gro", "on"}}).status());
  return cluster::RunBatch("tc", {},
                           fmt::format("qdisc add dev {} root pfifo limit 10000\n", port_name_));
}

}  // namespace shardnat::load
