#include "load/deployment/part_deployment.h"

#include <atomic>
#include <csignal>
#include <mutex>

#include "base/status.h"
#include "config/node_config.h"
#include "load/deployment/gateway_settings.h"
#include "load/deployment/kernel_drops.h"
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

// Neither a signal nor the firewall stops an XDP program.
absl::Status CheckNoXdpProgram(std::string_view fault) {
  ASSIGN_OR_RETURN(const std::string devices, os::RunCommand({{"ip", "link", "show"}}));
  if (devices.find("prog/xdp") == std::string::npos) return absl::OkStatus();
  return MakeFailedPrecondition("with --layout, {} needs nodes with fast_path.xdp = false", fault);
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
      : part_index_(part_index), state_directory_(std::move(state_directory)) {
    for (size_t index = 0; index < layout.parts.size(); ++index) {
      for (LayoutNode node : layout.parts[index].nodes) {
        if (node.node.role != Role::kControlPlane) {
          for (const std::string& setting : GetGatewaySettings(workload)) {
            node.command.push_back("--set=" + setting);
          }
        }
        nodes_[node.node] = {node, index, layout.parts[index].address};
      }
    }
  }

  ~PartDeployment() override {
    for (const auto& [node, process] : processes_) EndProcess(process, SIGKILL).IgnoreError();
  }

  absl::Status StartNodes(const Topology& topology, const Layout& layout) {
    ASSIGN_OR_RETURN(fabric_, LoadFabricAccess(GetRouterConfigSource(layout)));
    fabric_.host_address = layout.parts[part_index_].address;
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
    return entry == nodes_.end() ? std::nullopt : std::optional(entry->second.address);
  }

  absl::StatusOr<CounterMap> ReadKernelDrops() const override {
    ASSIGN_OR_RETURN(CounterMap drops, ReadNamespaceDrops({}));
    ASSIGN_OR_RETURN(drops["backlog"], ReadBacklogDropCount());
    CounterMap total;
    for (const auto& [name, count] : drops)
      total[fmt::format("part-{}.{}", part_index_, name)] = count;
    return total;
  }

  absl::Status StartNode(Node node) override {
    RETURN_IF_ERROR(EndProcess(GetProcesses()[node], SIGKILL));  // Completes a silent crash.
    ASSIGN_OR_RETURN(const os::ProcessIdentity process,
                     os::StartDaemon({nodes_.at(node).layout.command},
                                     state_directory_ / (node.GetName() + ".log")));
    if (node.role == Role::kControlPlane) {
      // The other nodes raise their own sessions' priority, and would starve etcd.
      os::SetSessionNice(process.pid, config::ProcessSettings().nice).IgnoreError();
    }
    const std::lock_guard lock(mutex_);
    processes_[node] = process;
    return absl::OkStatus();
  }

  // A silently crashed process stays stopped until its restart, so that its sockets stay open.
  absl::Status CrashNode(Node node, bool is_silent) override {
    if (is_silent) RETURN_IF_ERROR(CheckNoXdpProgram("a silent crash"));
    return os::SendSignal(GetProcesses()[node], is_silent ? SIGSTOP : SIGKILL);
  }

  absl::Status StopNode(Node node) override { return EndProcess(GetProcesses()[node], SIGTERM); }

  absl::StatusOr<RevertAction> CutLinks(std::span<const NodeLink> links) override {
    std::string rules;
    for (const auto& [source, destination] : links) {
      if (!ControlsNode(destination)) continue;
      const cluster::PortRange source_ports = GetPorts(source, destination);
      const cluster::PortRange destination_ports = GetPorts(destination, source);
      rules += fmt::format(
          "ip saddr {} th sport >= {} th sport <= {} th dport >= {} th dport <= {} drop\n",
          ToString(nodes_.at(source).address), source_ports.first, source_ports.last,
          destination_ports.first, destination_ports.last);
    }
    if (rules.empty()) return RevertAction(absl::OkStatus);
    RETURN_IF_ERROR(CheckNoXdpProgram("a partition"));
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
    Ipv4Address address;
  };

  std::optional<size_t> FindPart(Node node) const {
    const auto entry = nodes_.find(node);
    return entry == nodes_.end() ? std::nullopt : std::optional(entry->second.part_index);
  }

  // The ports that `node` uses on its link with `peer`. Clients of etcd use any port.
  cluster::PortRange GetPorts(Node node, Node peer) const {
    const bool is_client = peer.role == Role::kControlPlane && node.role != Role::kControlPlane;
    return is_client ? cluster::PortRange() : nodes_.at(node).layout.ports;
  }

  const size_t part_index_;
  const std::filesystem::path state_directory_;
  std::map<Node, NodeEntry> nodes_;
  FabricAccess fabric_;
  std::unique_ptr<operations::OperatorClient> operator_;
  std::atomic<uint32_t> cut_count_ = 0;
  mutable std::mutex mutex_;
  std::map<Node, os::ProcessIdentity> processes_;  // Guarded by mutex_.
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
