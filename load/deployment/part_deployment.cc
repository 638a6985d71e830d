#include "load/deployment/part_deployment.h"

#include <atomic>
#include <csignal>
#include <mutex>

#include "base/status.h"
#include "config/node_config.h"
#include "load/deployment/gateway_settings.h"
#include "load/deployment/kernel_drops.h"
#include "load/deployment/node_network.h"
#include "os/scheduling.h"

namespace shardnat::load {
namespace {

constexpr Duration kExitTimeout = 60s;

absl::Status EndProcess(os::ProcessIdentity process, int signal_number) {
  if (!os::IsAlive(process)) return absl::OkStatus();
  RETURN_IF_ERROR(os::SendSignal(process, signal_number));
  if (os::WaitForExit(process, kExitTimeout)) return absl::OkStatus();
  return MakeError(absl::StatusCode::kDeadlineExceeded, "process {} has not exited after {}",
                   process.pid, FormatDuration(kExitTimeout));
}

absl::Status RunNft(const std::string& script) {
  return os::RunCommand({{"nft", "-f", "-"}}, script).status();
}

// Hosts need the routers' link settings, also those on a router's command line.
config::Source GetRouterConfigSource(const Layout& layout) {
  constexpr std::string_view kSetOption = "--set=";
  config::Source source{layout.router_config};
  for (const LayoutPart& part : layout.parts) {
    for (const LayoutNode& node : part.nodes) {
      if (node.node.role != Role::kRouter) continue;
      for (const std::string& argument : node.command) {
        if (argument.starts_with(kSetOption))
          source.overrides.push_back(argument.substr(kSetOption.size()));
      }
      return source;
    }
  }
  return source;
}

class PartDeployment final : public Deployment {
 public:
  PartDeployment(const Workload& workload, const Layout& layout, size_t part_index,
                 std::filesystem::path state_directory)
      : part_(layout.parts[part_index]),
        part_index_(part_index),
        state_directory_(std::move(state_directory)) {
    for (size_t index = 0; index < layout.parts.size(); ++index) {
      for (LayoutNode node : layout.parts[index].nodes) {
        if (node.node.role != Role::kControlPlane) {
          for (const std::string& setting : GetGatewaySettings(workload)) {
            node.command.push_back("--set=" + setting);
          }
        }
        nodes_[node.node] = {node, index};
      }
    }
  }

  ~PartDeployment() override {
    for (const auto& [node, process] : processes_) EndProcess(process, SIGKILL).IgnoreError();
  }

  absl::Status StartNodes(const Topology& topology, const Layout& layout) {
    ASSIGN_OR_RETURN(fabric_, LoadFabricAccess(GetRouterConfigSource(layout)));
    fabric_.host_address = part_.address;
    ASSIGN_OR_RETURN(operator_, operations::OperatorClient::Open(state_directory_));
    for (const auto& [node, entry] : nodes_) {
      const bool is_spare = node.role == Role::kShard && node.index >= topology.shard_count;
      if (ControlsNode(node) && !is_spare) RETURN_IF_ERROR(StartNode(node));
    }
    return absl::OkStatus();
  }

  const FabricAccess& GetFabric() const override { return fabric_; }
  operations::OperatorClient& GetOperator() override { return *operator_; }
  bool IsCoordinator() const override { return part_index_ == 0; }

  std::vector<Node> ListNodes() const override {
    std::vector<Node> nodes;
    nodes.reserve(nodes_.size());
    for (const auto& [node, entry] : nodes_) nodes.push_back(node);
    return nodes;
  }

  bool ControlsNode(Node node) const override { return FindPart(node) == part_index_; }
  bool ShareMachine(Node first, Node second) const override {
    return FindPart(first) == FindPart(second);
  }

  std::map<Node, os::ProcessIdentity> GetProcesses() const override {
    const std::lock_guard lock(mutex_);
    return processes_;
  }

  std::optional<Ipv4Address> FindDeliveryAddress(Node shard) const override {
    const auto entry = nodes_.find(shard);
    return entry == nodes_.end() ? std::nullopt : std::optional(entry->second.layout.address);
  }

  absl::StatusOr<CounterMap> ReadKernelDrops() const override {
    ASSIGN_OR_RETURN(CounterMap drops, ReadNamespaceDrops({}));
    ASSIGN_OR_RETURN(drops["backlog"], ReadBacklogDropCount());
    CounterMap total;
    for (const auto& [name, count] : drops)
      total[fmt::format("part-{}.{}", part_index_, name)] = count;
    for (const auto& [node, network] : GetNetworks()) {
      ASSIGN_OR_RETURN(drops, ReadNamespaceDrops(network->GetNamespacePath()));
      for (const auto& [name, count] : drops) total[node.GetName() + "." + name] = count;
    }
    return total;
  }

  absl::Status StartNode(Node node) override {
    RETURN_IF_ERROR(EndProcess(GetProcesses()[node], SIGKILL));
    const LayoutNode& layout = nodes_.at(node).layout;
    std::shared_ptr<NodeNetwork> network = GetNetworks()[node];
    if (network == nullptr) {
      ASSIGN_OR_RETURN(network, NodeNetwork::Create(part_, layout));
    }
    ASSIGN_OR_RETURN(const os::ProcessIdentity process,
                     os::StartDaemon({layout.command, network->GetNamespacePath()},
                                     state_directory_ / (node.GetName() + ".log")));
    if (node.role == Role::kControlPlane) {
      // The other nodes raise their own sessions' priority, and would starve etcd.
      os::SetSessionNice(process.pid, config::ProcessSettings().nice).IgnoreError();
    }
    const std::lock_guard lock(mutex_);
    processes_[node] = process;
    networks_[node] = std::move(network);
    return absl::OkStatus();
  }

  // A silent crash is the loss of the node's machine, with its XDP program.
  absl::Status CrashNode(Node node, bool is_silent) override {
    if (is_silent) {
      RETURN_IF_ERROR(GetNetworks().at(node)->Disconnect());
      const std::lock_guard lock(mutex_);
      networks_.erase(node);
    }
    return os::SendSignal(GetProcesses()[node], SIGKILL);
  }

  absl::Status StopNode(Node node) override { return EndProcess(GetProcesses()[node], SIGTERM); }

  absl::StatusOr<RevertAction> CutLinks(std::span<const NodeLink> links) override {
    std::string rules;
    for (const auto& [source, destination] : links) {
      if (!ControlsNode(destination)) continue;
      rules +=
          fmt::format("ip saddr {} ip daddr {} drop\n", ToString(nodes_.at(source).layout.address),
                      ToString(nodes_.at(destination).layout.address));
    }
    if (rules.empty()) return RevertAction(absl::OkStatus);
    // Parts may share a machine, and so a firewall.
    const std::string table = fmt::format("table ip shardnat_cut_{}_{}", part_index_, ++cut_count_);
    RETURN_IF_ERROR(RunNft(
        fmt::format("{} {{\nchain cut {{\ntype filter hook prerouting priority raw\n{}}}\n}}\n",
                    table, rules)));
    return RevertAction([table] { return RunNft(fmt::format("delete {}\n", table)); });
  }

  absl::StatusOr<RevertAction> ImpairLinks(std::span<const NodeLink>, const LinkImpairment&,
                                           RandomStream) override {
    return absl::UnimplementedError("on several machines, only the links of hosts can be degraded");
  }

 private:
  struct NodeEntry {
    LayoutNode layout;
    size_t part_index = 0;
  };

  std::optional<size_t> FindPart(Node node) const {
    const auto entry = nodes_.find(node);
    return entry == nodes_.end() ? std::nullopt : std::optional(entry->second.part_index);
  }

  std::map<Node, std::shared_ptr<NodeNetwork>> GetNetworks() const {
    const std::lock_guard lock(mutex_);
    return networks_;
  }

  const LayoutPart part_;
  const size_t part_index_;
  const std::filesystem::path state_directory_;
  std::map<Node, NodeEntry> nodes_;
  FabricAccess fabric_;
  std::unique_ptr<operations::OperatorClient> operator_;
  std::atomic<uint32_t> cut_count_ = 0;
  mutable std::mutex mutex_;
  std::map<Node, os::ProcessIdentity> processes_;          // Guarded by mutex_.
  std::map<Node, std::shared_ptr<NodeNetwork>> networks_;  // Guarded by mutex_.
};

}  // namespace

absl::StatusOr<std::unique_ptr<Deployment>> StartPartDeployment(
    const Workload& workload, const Layout& layout, size_t part_index,
    const std::filesystem::path& state_directory) {
  if (part_index >= layout.parts.size()) {
    return MakeInvalidArgument("part {} does not exist; the layout has {} parts, numbered from 0",
                               part_index, layout.parts.size());
  }
  if (workload.topology.route_propagation > 0s) {
    return MakeInvalidArgument("with --layout, topology.route_propagation_ms must be 0");
  }
  auto deployment = std::make_unique<PartDeployment>(workload, layout, part_index, state_directory);
  RETURN_IF_ERROR(deployment->StartNodes(workload.topology, layout));
  return deployment;
}

}  // namespace shardnat::load
