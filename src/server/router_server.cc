#include "server/router_server.h"

#include <systemd/sd-daemon.h>

#include "os/network_namespace.h"
#include "server/uplink_check.h"

namespace shardnat::server {

absl::StatusOr<std::unique_ptr<RouterServer>> RouterServer::Start(const config::Source& source) {
  ASSIGN_OR_RETURN(const config::RouterConfig config, config::LoadRouterConfig(source));
  std::unique_ptr<RouterServer> server(new RouterServer(source, config));
  RETURN_IF_ERROR(server->StartRouter());
  return server;
}

absl::Status RouterServer::StartRouter() {
  const config::RouterConfig& config = GetConfig();
  // The sockets come first, so that a second process cannot replace the running router's program.
  ASSIGN_OR_RETURN(Worker* const worker, AddWorker(kSocketsPerWorker));
  if (!config.uses_xdp) worker->GetTransport().MeasureWaitTimes();
  ASSIGN_OR_RETURN(fast_path_, RouterFastPath::Load(config));
  const fabric::TableSet& tables = fast_path_->tables();
  if (!config.uplink.name.empty()) {
    ASSIGN_OR_RETURN(uplink_, GatewayDevice::Open(config.uplink, /*queue_count=*/1,
                                                  tables.router->settings.tunnel_mtu));
    RETURN_IF_ERROR(worker->AddDevice(
        uplink_->GetQueue(0), {[this](Time now, std::span<const Bytes> packets) {
                                 GetCore(0).ReceivePlainPackets(now, now, packets);
                               },
                               [](Time, const packet::LargePacket&) { return false; },
                               [this](const absl::Status& error) { ReportFatalError(error); }}));
  }
  auto core = std::make_unique<fabric::Router>(config.fabric, tables, Random::CreateFromEntropy(),
                                               worker->GetSender(), GetEventSink(),
                                               uplink_ ? &uplink_->GetQueue(0) : nullptr);
  RETURN_IF_ERROR(fast_path_->ConnectWorker(*worker, *core));
  RETURN_IF_ERROR(StartWorker(0, std::move(core)));
  return fast_path_->AttachProgram();
}

absl::StatusOr<config::NodeSettings> RouterServer::ApplyConfig(const config::Source& source) {
  ASSIGN_OR_RETURN(const config::RouterConfig config, config::LoadRouterConfig(source));
  RETURN_IF_ERROR(config::ValidateReload(GetConfig().node, config.node));
  RETURN_IF_ERROR(PostToWorkers(
      [keys = config.fabric.cluster_keys](fabric::Router& core, Time) { core.SetKeys(keys); }));
  return config.node;
}

absl::Status RouterServer::AddDeviceDropCounters(CounterMap& total) const {
  return uplink_ ? uplink_->AddDropCounters(total) : absl::OkStatus();
}

void RouterServer::RunMaintenance() {
  const absl::Status status = UpdateKernelTables();
  if (!status.ok() && status != update_status_) {
    GetEventSink().ReportEvent(
        {Event::Severity::kError, "route_update_failed", std::string(status.message())});
  }
  update_status_ = status;
}

absl::Status RouterServer::UpdateKernelTables() {
  std::set<Ipv4Prefix> prefixes;
  std::set<Ipv4Address> shard_addresses;
  bool is_shutting_down = false;
  RETURN_IF_ERROR(RunOnWorker(0, [&](fabric::Router& core, Time) {
    for (const Ipv4Prefix prefix : core.GetRoutedPrefixes()) prefixes.insert(prefix);
    for (const fabric::NextHopStatus& next_hop : core.GetNextHops()) {
      shard_addresses.insert(next_hop.identity.endpoint.address);
    }
    is_shutting_down = core.IsShuttingDown();
  }));
  // A stalled router would flip no route, so systemd ends it.
  sd_notify(/*unset_environment=*/0, "READY=1\nWATCHDOG=1");
  absl::Status status = fast_path_->RefreshNextHops(shard_addresses);
  if (!uplink_) return status;
  // Only without XDP do the replies depend on the kernel's forwarding.
  const bool can_forward = GetConfig().uses_xdp || GetUplinkStatus().ok();
  status.Update(uplink_->SetRoutes(prefixes, /*is_exported=*/can_forward && !is_shutting_down));
  UpdateUplinkStatus(prefixes);
  return status;
}

void RouterServer::UpdateUplinkStatus(const std::set<Ipv4Prefix>& prefixes) {
  const config::RouterConfig& config = GetConfig();
  const absl::Status status = os::RunInNetworkNamespace(config.uplink.network_namespace, [&] {
    return CheckUplink(config,
                       prefixes.empty() ? std::nullopt : std::optional(prefixes.begin()->base));
  });
  if (status == GetUplinkStatus()) return;
  GetEventSink().ReportEvent(
      status.ok() ? Event{Event::Severity::kInfo, "uplink_up", "the uplink works again"}
                  : Event{Event::Severity::kWarning, "uplink_down", std::string(status.message())});
  const std::lock_guard lock(uplink_status_mutex_);
  uplink_status_ = status;
}

absl::Status RouterServer::GetUplinkStatus() const {
  const std::lock_guard lock(uplink_status_mutex_);
  return uplink_status_;
}

absl::Status RouterServer::BeginShutdown() {
  return PostToWorkers([](fabric::Router& core, Time) { core.BeginShutdown(); });
}

bool RouterServer::ContinueShutdown(Duration shutdown_duration) {
  constexpr Duration kMinShutdownDelay = 1s;
  const config::RouterConfig& config = GetConfig();
  // Upstream sends replies here until the withdrawal of the routes has reached it.
  const Duration withdrawal_delay =
      uplink_ ? std::min(config.uplink_route_propagation, config.node.process.shutdown_timeout)
              : 0s;
  return shutdown_duration >= std::max(kMinShutdownDelay, withdrawal_delay);
}

}  // namespace shardnat::server
