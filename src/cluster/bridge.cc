#include "cluster/bridge.h"

#include "base/status.h"
#include "cluster/network_commands.h"
#include "os/parallel.h"

namespace shardnat::cluster {
namespace {

constexpr int kPortQueueLength = 10'000;

// Both ends must be up, or the kernel does not offer the port as a target of redirects.
absl::Status PrepareForXdp(const Manifest& manifest, const Machine& machine) {
  const std::string port = GetBridgePort(machine);
  const std::filesystem::path bridge_namespace = manifest.GetOperatorNamespace();
  // A veth device discards its peer's XDP frames unless it has GRO. Without transmit offloads, the
  // program sees single packets with complete checksums.
  RETURN_IF_ERROR(
      os::RunCommand({{"ethtool", "-K", port, "gro", "on", "tx", "off"}, bridge_namespace})
          .status());
  // Without TSO, the packets of the machine's sockets share one ring with its XDP frames, in order.
  RETURN_IF_ERROR(
      os::RunCommand({{"ethtool", "-K", "eth0", "tx", "off"}, machine.network_namespace}).status());
  // The ring to the program has only 256 entries.
  return RunBatch("tc", bridge_namespace,
                  fmt::format("qdisc add dev {} root pfifo limit {}\n", port, kPortQueueLength));
}

}  // namespace

absl::Status CreateBridge(const Manifest& manifest) {
  const std::filesystem::path bridge_namespace = manifest.GetOperatorNamespace();
  RETURN_IF_ERROR(SetNetworkParameter(bridge_namespace, "bridge/bridge-nf-call-iptables", "0"));
  return RunIpCommands(bridge_namespace, "link add underlay arp off up type bridge\n");
}

absl::Status AddBridgePorts(const Manifest& manifest, std::span<const Machine> machines) {
  std::string link_commands;
  std::string forwarding_commands;
  for (const Machine& machine : machines) {
    link_commands += fmt::format(
        "link add {0} mtu {1} numrxqueues 1 numtxqueues 1 master underlay up type veth peer name "
        "eth0 mtu {1} numrxqueues 1 numtxqueues 1 address {2} netns {3}\n",
        GetBridgePort(machine), manifest.options.underlay_mtu, machine.GetMacAddress(),
        machine.network_namespace.filename().native());
    forwarding_commands +=
        fmt::format("link set dev {0} learning off flood off\nfdb add {1} dev {0} master static\n",
                    GetBridgePort(machine), machine.GetMacAddress());
  }
  RETURN_IF_ERROR(RunIpCommands(manifest.GetOperatorNamespace(), link_commands));
  RETURN_IF_ERROR(RunBatch("bridge", manifest.GetOperatorNamespace(), forwarding_commands));
  return os::RunInParallel(machines.size(), [&](size_t index) {
    const Machine& machine = machines[index];
    RETURN_IF_ERROR(RunIpCommands(machine.network_namespace, "link set eth0 up\n"));
    return machine.CanRunXdp() ? PrepareForXdp(manifest, machine) : absl::OkStatus();
  });
}

std::string GetBridgePort(const Machine& machine) {
  return fmt::format("port-{}", machine.GetUnderlayNumber());
}

}  // namespace shardnat::cluster
