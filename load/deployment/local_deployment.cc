#include "load/deployment/local_deployment.h"

#include <algorithm>
#include <bit>
#include <cstdio>
#include <mutex>

#include "base/status.h"
#include "cluster/local_cluster.h"
#include "cluster/node_settings.h"
#include "load/deployment/gateway_settings.h"
#include "load/deployment/kernel_drops.h"
#include "load/deployment/link_relay.h"
#include "load/deployment/overlay.h"
#include "load/deployment/part_cluster.h"
#include "os/parallel.h"

namespace shardnat::load {
namespace {

using cluster::MachineKind;

LocalUnderlay DescribeUnderlay(const cluster::Manifest& manifest, const cluster::Machine& guest) {
  const cluster::Machine border = manifest.GetMachines(MachineKind::kBorder).front();
  LocalUnderlay underlay{.switch_namespace = manifest.GetOperatorNamespace(),
                         .server_namespace = (manifest.IsPart() ? guest : border).network_namespace,
                         .host_mac_address = guest.GetMacAddressBytes()};
  for (const cluster::Machine& router : manifest.GetMachines(MachineKind::kRouter)) {
    underlay.routers.push_back(
        {router.address, router.GetMacAddressBytes(), manifest.GetSwitchInterfaceIndex(router)});
  }
  return underlay;
}

class LocalDeployment final : public Deployment {
 public:
  LocalDeployment(cluster::LocalCluster cluster, bool owns_cluster)
      : cluster_(std::move(cluster)), owns_cluster_(owns_cluster) {}

  ~LocalDeployment() override {
    operator_.reset();
    announcement_relays_.clear();
    overlay_.reset();
    border_routes_.reset();
    if (!owns_cluster_) return;
    if (const absl::Status status = cluster_.Destroy(); !status.ok()) {
      fmt::print(stderr, "shardnat: cannot remove the cluster: {}\n",
                 static_cast<std::string>(status.message()));
    }
  }

  absl::Status Connect(const Topology& topology, const std::string& guest_name) {
    ASSIGN_OR_RETURN(const cluster::Manifest manifest, cluster_.GetManifest());
    const cluster::ClusterOptions& options = manifest.options;
    if (options.shard_count < topology.shard_count) {
      return MakeFailedPrecondition("the workload needs {} shards, but the cluster in {} has {}",
                                    topology.shard_count, manifest.state_directory.native(),
                                    options.shard_count);
    }
    AddNodes(Role::kShard,
             std::max(options.shard_count, topology.shard_count + topology.spare_shard_count));
    AddNodes(Role::kRouter, options.router_count);
    AddNodes(Role::kControlPlane, options.etcd_member_count);
    const cluster::Machine router = manifest.GetMachines(MachineKind::kRouter).front();
    ASSIGN_OR_RETURN(fabric_, LoadFabricAccess({manifest.GetConfigPath(router),
                                                cluster::GetNodeSettings(manifest, router)}));
    ASSIGN_OR_RETURN(const cluster::Machine guest, cluster_.AddGuestMachine(guest_name));
    fabric_.network_namespace = guest.network_namespace;
    ASSIGN_OR_RETURN(operator_, operations::OperatorClient::Open(manifest.state_directory));
    const cluster::Machine border = manifest.GetMachines(MachineKind::kBorder).front();
    fabric_.host_address = guest.address;
    fabric_.underlay = DescribeUnderlay(manifest, guest);
    fabric_.underlay.border_routes = &border_routes_.emplace(fabric_.underlay);
    // Among many routers, few are preferred for all prefixes. The others have a detour for the
    // rest.
    const double min_prefix_fraction = manifest.IsPart() ? 0.5 : 1;
    if (!border.is_remote)
      RETURN_IF_ERROR(
          border_routes_->FollowKernelRoutes(border.network_namespace, min_prefix_fraction));
    public_peers_ = {border.name, guest.name};
    for (const cluster::Machine& other : manifest.GetMachines(MachineKind::kGuest)) {
      if (other.is_remote) public_peers_.push_back(other.name);
    }
    route_propagation_ = topology.route_propagation;
    return DelayAnnouncements(manifest);
  }

  // After Connect().
  absl::Status StartPart(const Topology& topology, const Layout& layout, PartGroup& parts) {
    layout_ = layout;
    part_index_ = parts.GetIndex();
    ASSIGN_OR_RETURN(const cluster::Manifest manifest, cluster_.GetManifest());
    ASSIGN_OR_RETURN(overlay_, Overlay::Start(*layout_, part_index_, manifest, fabric_.underlay,
                                              *border_routes_));
    RETURN_IF_ERROR(parts.WaitForAllParts());
    RETURN_IF_ERROR(os::RunInParallel(manifest.machines.size(), [&](size_t index) {
      const cluster::Machine& machine = manifest.machines[index];
      const bool is_spare =
          machine.kind == MachineKind::kShard && machine.index >= topology.shard_count;
      if (machine.is_remote || !machine.RunsNode() || is_spare) return absl::OkStatus();
      return cluster_.StartNode(machine.name);
    }));
    return parts.WaitForAllParts();
  }

  const FabricAccess& GetFabric() const override { return fabric_; }
  operations::OperatorClient& GetOperator() override { return *operator_; }
  absl::Status CheckBorderRoutes() const override {
    const size_t router_count = std::popcount(border_routes_->GetRouterMask());
    if (!layout_ || 2 * router_count > fabric_.routers.size()) return absl::OkStatus();
    return MakeError(absl::StatusCode::kUnavailable, "the border router uses {} of {} routers",
                     router_count, fabric_.routers.size());
  }
  std::vector<Node> ListNodes() const override { return nodes_; }
  bool ControlsNode(Node node) const override {
    return !layout_ || layout_->FindPart(node) == part_index_;
  }
  bool ShareFailureDomain(Node first, Node second) const override {
    const auto get_domain = [this](Node node) {
      return layout_->parts[layout_->FindPart(node)].failure_domain;
    };
    return first == second || (layout_ && get_domain(first) == get_domain(second));
  }

  std::map<Node, os::ProcessIdentity> GetProcesses() const override {
    std::map<Node, os::ProcessIdentity> processes;
    const absl::StatusOr<cluster::Manifest> manifest = cluster_.GetManifest();
    if (!manifest.ok()) return processes;
    for (const Node node : nodes_) {
      if (const auto machine = manifest->FindMachine(node.GetName());
          machine.ok() && !machine->is_remote) {
        processes[node] = machine->process;
      }
    }
    return processes;
  }

  std::optional<Ipv4Address> FindDeliveryAddress(Node shard) const override {
    const absl::StatusOr<cluster::Manifest> manifest = cluster_.GetManifest();
    if (!manifest.ok()) return std::nullopt;
    const absl::StatusOr<cluster::Machine> machine = manifest->FindMachine(shard.GetName());
    return machine.ok() ? std::optional(machine->address) : std::nullopt;
  }

  absl::StatusOr<CounterMap> ReadKernelDrops() const override {
    ASSIGN_OR_RETURN(const cluster::Manifest manifest, cluster_.GetManifest());
    CounterMap total;
    for (const cluster::Machine& machine : manifest.machines) {
      if (machine.is_remote) continue;
      ASSIGN_OR_RETURN(const CounterMap drops, ReadNamespaceDrops(machine.network_namespace));
      for (const auto& [name, count] : drops) total[machine.name + "." + name] = count;
    }
    ASSIGN_OR_RETURN(total["backlog"], ReadBacklogDropCount());
    return total;
  }

  absl::StatusOr<CounterMap> ReadOverlayDrops() const override {
    if (!overlay_) return CounterMap();
    ASSIGN_OR_RETURN(const CounterMap switch_drops,
                     ReadNamespaceDrops(fabric_.underlay.switch_namespace));
    CounterMap drops = overlay_->GetDropCounters();
    for (const auto& [name, count] : switch_drops) drops["frames at " + name] = count;
    return drops;
  }

  absl::Status StartNode(Node node) override {
    // The cluster numbers its spare shards in the order of their start.
    std::unique_lock lock(spare_shard_mutex_);
    while (!GetProcesses().contains(node)) RETURN_IF_ERROR(cluster_.StartSpareShard().status());
    ASSIGN_OR_RETURN(const cluster::Manifest manifest, cluster_.GetManifest());
    RETURN_IF_ERROR(DelayAnnouncements(manifest));
    lock.unlock();
    return os::IsAlive(GetProcesses()[node]) ? absl::OkStatus()
                                             : cluster_.StartNode(node.GetName());
  }

  absl::Status CrashNode(Node node, bool is_silent) override {
    return cluster_.CrashNode(node.GetName(), is_silent);
  }

  absl::Status StopNode(Node node) override { return cluster_.StopNode(node.GetName()); }

  absl::Status SetMachineStalled(Node node, bool is_stalled) override {
    if (!overlay_) return MakeFailedPrecondition("`machine = true` needs --layout");
    if (ControlsNode(node)) overlay_->SetStalled(is_stalled);
    return absl::OkStatus();
  }

  absl::StatusOr<RevertAction> CutLinks(std::span<const NodeLink> links) override {
    ASSIGN_OR_RETURN(const cluster::CutId cut, cluster_.CutLinks(ListMachineLinks(links)));
    return RevertAction([this, cut] { return cluster_.RestoreLinks(cut); });
  }

  absl::StatusOr<RevertAction> ImpairLinks(std::span<const NodeLink> links,
                                           const LinkImpairment& impairment,
                                           RandomStream random) override {
    ASSIGN_OR_RETURN(const std::shared_ptr<LinkRelay> relay,
                     LinkRelay::Start(cluster_, ListMachineLinks(links), impairment, random));
    return RevertAction([relay] { return relay->RestoreLinks(); });
  }

 private:
  void AddNodes(Role role, int count) {
    for (int index = 0; index < count; ++index) nodes_.push_back({role, index});
  }

  // Delays the control links to the routers, of each shard that has no relay yet.
  absl::Status DelayAnnouncements(const cluster::Manifest& manifest) {
    if (route_propagation_ == 0s) return absl::OkStatus();
    for (const cluster::Machine& shard : manifest.GetMachines(MachineKind::kShard)) {
      if (shard.is_remote) continue;
      std::unique_ptr<LinkRelay>& relay = announcement_relays_[shard.name];
      if (relay != nullptr) continue;
      std::vector<cluster::Link> links;
      for (const cluster::Machine& router : manifest.GetMachines(MachineKind::kRouter)) {
        links.push_back(
            {.source = shard.name, .destination = router.name, .excludes_tunnel = true});
      }
      ASSIGN_OR_RETURN(
          relay, LinkRelay::Start(cluster_, links, {.delay = route_propagation_}, RandomStream()));
    }
    return absl::OkStatus();
  }

  // A fault from a shard to the whole fabric covers its public traffic, which bypasses the routers.
  std::vector<cluster::Link> ListMachineLinks(std::span<const NodeLink> links) const {
    std::vector<cluster::Link> machine_links;
    std::map<Node, size_t> router_counts;
    for (const auto& [source, destination] : links) {
      machine_links.push_back({source.GetName(), destination.GetName()});
      if (source.role != Role::kShard || destination.role != Role::kRouter) continue;
      if (++router_counts[source] != fabric_.routers.size()) continue;
      for (const std::string& peer : public_peers_)
        machine_links.push_back({source.GetName(), peer});
    }
    return machine_links;
  }

  const cluster::LocalCluster cluster_;
  const bool owns_cluster_;
  std::vector<Node> nodes_;
  FabricAccess fabric_;
  std::unique_ptr<operations::OperatorClient> operator_;
  std::optional<BorderRoutes> border_routes_;
  std::vector<std::string> public_peers_;  // The machines to which shards send translated packets.
  // These three are only for a part of a cluster on several machines.
  std::optional<Layout> layout_;
  size_t part_index_ = 0;
  std::unique_ptr<Overlay> overlay_;
  Micros route_propagation_{};
  std::mutex spare_shard_mutex_;
  // By the shard's name. Guarded by spare_shard_mutex_.
  std::map<std::string, std::unique_ptr<LinkRelay>> announcement_relays_;
};

absl::StatusOr<std::unique_ptr<Deployment>> ConnectToCluster(
    const Workload& workload, const absl::StatusOr<cluster::LocalCluster>& cluster,
    bool owns_cluster) {
  RETURN_IF_ERROR(cluster.status());
  auto deployment = std::make_unique<LocalDeployment>(*cluster, owns_cluster);
  RETURN_IF_ERROR(deployment->Connect(workload.topology, "load"));
  return deployment;
}

cluster::ClusterOptions AddWorkloadOptions(const Workload& workload,
                                           cluster::ClusterOptions options) {
  options.shard_count = workload.topology.shard_count;
  options.spare_shard_count = workload.topology.spare_shard_count;
  options.router_count = workload.topology.router_count;
  options.addresses_per_shard = workload.topology.public_addresses_per_shard;
  options.host_count = 0;
  // The cluster gives each node the keys that it knows.
  const std::vector<std::string> settings = GetGatewaySettings(workload);
  options.settings.insert(options.settings.begin(), settings.begin(), settings.end());
  return options;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Deployment>> CreateLocalDeployment(
    const Workload& workload, const std::filesystem::path& state_directory,
    cluster::ClusterOptions options) {
  options = AddWorkloadOptions(workload, std::move(options));
  return ConnectToCluster(workload, cluster::LocalCluster::Create(state_directory, options), true);
}

absl::StatusOr<std::unique_ptr<Deployment>> CreatePartDeployment(
    const Workload& workload, const std::filesystem::path& state_directory,
    cluster::ClusterOptions options, const Layout& layout, PartGroup& parts) {
  options = AddWorkloadOptions(workload, std::move(options));
  options.shard_count += std::exchange(options.spare_shard_count, 0);
  ASSIGN_OR_RETURN(const cluster::LocalCluster cluster,
                   CreatePartCluster(layout, parts, state_directory, options));
  auto deployment = std::make_unique<LocalDeployment>(cluster, /*owns_cluster=*/true);
  RETURN_IF_ERROR(deployment->Connect(workload.topology, GetGuestName(parts.GetIndex())));
  RETURN_IF_ERROR(deployment->StartPart(workload.topology, layout, parts));
  return deployment;
}

absl::StatusOr<std::unique_ptr<Deployment>> OpenLocalDeployment(
    const Workload& workload, const std::filesystem::path& state_directory) {
  return ConnectToCluster(workload, cluster::LocalCluster::Open(state_directory), false);
}

}  // namespace shardnat::load
