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
  for (int index = 0; index < config.node.worker_count; ++index) {
    ASSIGN_OR_RETURN(Worker* const worker, AddWorker(kSocketsPerWorker));
    io::PacketDevice* const queue = uplink_ ? &uplink_->GetQueue(index) : nullptr;
    auto core =
        std::make_unique<router::RouterWorker>(config.core, index, Random::CreateFromEntropy(),
                                               worker->GetSender(), GetEventSink(), queue);
    if (queue != nullptr) {
      RETURN_IF_ERROR(worker->AddDevice(
          *queue, {std::bind_front(&router::RouterWorker::ReceiveFromUplink, core.get()),
                   [this](const absl::Status& error) { ReportFatalError(error); }}));
    }
    RETURN_IF_ERROR(StartWorker(index, std::move(core)));
  }
  return absl::OkStatus();
}

absl::StatusOr<config::NodeSettings> RouterServer::ApplyConfig(const config::Source& source) {
  ASSIGN_OR_RETURN(const config::RouterConfig config, LoadConfigAndBlockLocalAddresses(source));
  RETURN_IF_ERROR(config::ValidateReload(GetConfig().node, config.node));
  RETURN_IF_ERROR(
      PostToWorkers([config](router::RouterWorker& core, Time) { core.Reload(config.core); }));
  return config.node;
}

void RouterServer::RunMaintenance() {
  if (!uplink_) return;
  std::set<Ipv4Prefix> prefixes;
  absl::Status status;
  for (int index = 0; index < GetWorkerCount(); ++index) {
    status.Update(RunOnWorker(index, [&](router::RouterWorker& core, Time) {
      for (const Ipv4Prefix prefix : core.GetRoutedPrefixes()) prefixes.insert(prefix);
    }));
  }
  if (status.ok()) status = uplink_->SetRoutes(prefixes);
  if (!status.ok() && status != route_status_) {
    GetEventSink().ReportEvent(
        {Event::Severity::kError, "route_update_failed", std::string(status.message())});
  }
  route_status_ = status;
}

absl::Status RouterServer::BeginShutdown() {
  return PostToWorkers([](router::RouterWorker& core, Time) { core.BeginShutdown(); });
}

bool RouterServer::IsReadyToExit(Duration shutdown_duration) {
  return shutdown_duration >= kShutdownDelay;
}

}  // namespace shardnat::server
