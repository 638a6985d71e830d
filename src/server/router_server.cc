#include "server/router_server.h"

#include "io/network_namespace.h"
#include "wire/frame.h"

namespace shardnat::server {
namespace {

// Exceeds what RouterWorker::BeginShutdown() needs, to let a route withdrawal propagate upstream.
constexpr Duration kShutdownDelay = 1s;

// The kernel would deliver a tenant's packet for one of its own addresses to local services.
absl::StatusOr<config::RouterConfig> LoadConfigAndBlockLocalAddresses(
    const config::Source& source) {
  ASSIGN_OR_RETURN(config::RouterConfig config, config::LoadRouterConfig(source));
  if (config.uplink.name.empty()) return config;
  RETURN_IF_ERROR(io::RunInNetworkNamespace(config.uplink.network_namespace, [&] {
    ASSIGN_OR_RETURN(const std::vector<Ipv4Address> addresses, io::ListLocalAddresses());
    for (const Ipv4Address address : addresses)
      config.core.blocked_destinations.push_back({address});
    return absl::OkStatus();
  }));
  return config;
}

}  // namespace

absl::StatusOr<std::unique_ptr<RouterServer>> RouterServer::Start(const config::Source& source) {
  ASSIGN_OR_RETURN(const config::RouterConfig config, LoadConfigAndBlockLocalAddresses(source));
  std::unique_ptr<RouterServer> server(new RouterServer(source, config));
  RETURN_IF_ERROR(server->StartWorkers());
  return server;
}

absl::Status RouterServer::StartWorkers() {
  const config::RouterConfig& config = GetConfig();
  if (!config.uplink.name.empty()) {
    ASSIGN_OR_RETURN(uplink_,
                     GatewayDevice::Open(config.uplink, config.node.worker_count,
                                         wire::GetTunnelMtu(config.core.link.underlay_mtu)));
  }
  RETURN_IF_ERROR(xdp_edges_.Open(config));
  for (int index = 0; index < config.node.worker_count; ++index) {
    ASSIGN_OR_RETURN(Worker* const worker, AddWorker(kSocketsPerWorker));
    ASSIGN_OR_RETURN(DatagramSender* const sender, xdp_edges_.ConnectUnderlay(*worker));
    ASSIGN_OR_RETURN(PacketSink* const uplink, ConnectUplink(*worker));
    auto core = std::make_unique<router::RouterWorker>(
        config.core, index, Random::CreateFromEntropy(), *sender, GetEventSink(), uplink);
    RETURN_IF_ERROR(StartWorker(index, std::move(core)));
  }
  return absl::OkStatus();
}

absl::StatusOr<PacketSink*> RouterServer::ConnectUplink(Worker& worker) {
  if (!uplink_) return nullptr;
  const int index = worker.GetIndex();
  const Worker::DeviceHandler handler = {
      [this, index](Time now, std::span<const Bytes> packets) {
        GetCore(index).ReceiveFromUplink(now, packets);
      },
      [this](const absl::Status& error) { ReportFatalError(error); }};
  RETURN_IF_ERROR(worker.AddDevice(uplink_->GetQueue(index), handler));
  return xdp_edges_.ConnectUplink(worker, uplink_->GetQueue(index), handler);
}

absl::StatusOr<config::NodeSettings> RouterServer::ApplyConfig(const config::Source& source) {
  ASSIGN_OR_RETURN(const config::RouterConfig config, LoadConfigAndBlockLocalAddresses(source));
  RETURN_IF_ERROR(config::ValidateReload(GetConfig().node, config.node));
  RETURN_IF_ERROR(
      PostToWorkers([config](router::RouterWorker& core, Time) { core.Reload(config.core); }));
  return config.node;
}

absl::Status RouterServer::UpdateRoutes() {
  if (!uplink_) return absl::OkStatus();
  std::set<Ipv4Prefix> prefixes;
  for (int index = 0; index < GetWorkerCount(); ++index) {
    std::vector<Ipv4Prefix> routed;
    RETURN_IF_ERROR(RunOnWorker(
        index, [&](router::RouterWorker& core, Time) { routed = core.GetRoutedPrefixes(); }));
    prefixes.insert(routed.begin(), routed.end());
  }
  RETURN_IF_ERROR(uplink_->SetRoutes(prefixes));
  return xdp_edges_.SetPublicPrefixes(prefixes);
}

void RouterServer::RunMaintenance() {
  absl::Status status = UpdateRoutes();
  status.Update(xdp_edges_.RefreshNextHops());
  if (!status.ok() && status != route_status_) {
    GetEventSink().ReportEvent(
        {Event::Severity::kError, "route_update_failed", std::string(status.message())});
  }
  route_status_ = status;
}

absl::Status RouterServer::BeginShutdown() {
  return PostToWorkers([](router::RouterWorker& core, Time) { core.BeginShutdown(); });
}

bool RouterServer::ContinueShutdown(Duration shutdown_duration) {
  return shutdown_duration >= kShutdownDelay;
}

}  // namespace shardnat::server
