#include "server/router_server.h"

#include <linux/rtnetlink.h>
#include <systemd/sd-daemon.h>

#include "io/network_interface.h"
#include "os/clock.h"
#include "os/network_namespace.h"
#include "server/uplink_check.h"
#include "server/uplink_prober.h"

namespace shardnat::server {

absl::StatusOr<std::unique_ptr<RouterServer>> RouterServer::Start(const config::Source& source) {
  ASSIGN_OR_RETURN(const config::RouterConfig config, config::LoadRouterConfig(source));
  std::optional<RouteWatchdog> watchdog;
  if (!config.uplink.name.empty()) {
    ASSIGN_OR_RETURN(watchdog, RouteWatchdog::Start(config.uplink));
  }
  std::unique_ptr<RouterServer> server(new RouterServer(source, config));
  server->watchdog_ = std::move(watchdog);
  RETURN_IF_ERROR(server->StartRouter());
  return server;
}

absl::Status RouterServer::StartRouter() {
  const config::RouterConfig& config = GetConfig();
  // The sockets come first, so that a second process cannot replace the running router's program.
  ASSIGN_OR_RETURN(Worker* const worker, AddWorker(kSocketsPerWorker));
  ASSIGN_OR_RETURN(fast_path_, RouterFastPath::Load(config));
  const fabric::TableSet& tables = fast_path_->tables();
  if (!config.uplink.name.empty()) {
    ASSIGN_OR_RETURN(uplink_,
                     GatewayDevice::Open(config.uplink, tables.router->settings.tunnel_mtu));
    RETURN_IF_ERROR(worker->AddDevice(
        uplink_->GetQueue(), {[this](Time now, std::span<const Bytes> packets) {
                                GetCore(0).ReceivePlainPackets(now, now, packets);
                              },
                              [this](const absl::Status& error) { ReportFatalError(error); }}));
  }
  auto core = std::make_unique<fabric::Router>(config.fabric, tables, Random::CreateFromEntropy(),
                                               worker->GetSender(), GetEventSink(),
                                               uplink_ ? &uplink_->GetQueue() : nullptr);
  RETURN_IF_ERROR(fast_path_->ConnectWorker(*worker, *core));
  RETURN_IF_ERROR(StartWorker(0, std::move(core)));
  if (uplink_) RETURN_IF_ERROR(StartUplinkProbes());
  return fast_path_->AttachProgram();
}

absl::Status RouterServer::StartUplinkProbes() {
  const auto handle_result = [this](const absl::Status& result, int answer_count,
                                    shard::ExtraPings) {
    const bool is_answered = result.ok() || absl::IsDataLoss(result);  // By any gateway.
    failed_probe_count_ = is_answered ? 0 : failed_probe_count_ + 1;
    RunOnWorker(0, [&](fabric::Router& core, Time now) {
      core.RecordUplinkProbe(now, is_answered ? answer_count : 0);
    }).IgnoreError();  // The worker is stalled.
    return 0;
  };
  // The thread inherits the namespace.
  return os::RunInNetworkNamespace(GetConfig().uplink.network_namespace, [&] {
    ASSIGN_OR_RETURN(
        uplink_prober_,
        StartUplinkProber(
            GetConfig().uplink_route, fast_path_->tables().router->settings.tunnel_mtu,
            fabric::Router::kUplinkProbeInterval,
            fabric::Router::GetUplinkProbeTimeout(GetConfig().fabric.link.health_period),
            [this] { return public_address_.load(); }, handle_result));
    return absl::OkStatus();
  });
}

absl::StatusOr<config::NodeSettings> RouterServer::ApplyConfig(const config::Source& source) {
  ASSIGN_OR_RETURN(const config::RouterConfig config, config::LoadRouterConfig(source));
  RETURN_IF_ERROR(config::ValidateReload(GetConfig().node, config.node));
  RETURN_IF_ERROR(PostToWorkers([settings = config.fabric](fabric::Router& core, Time) {
    core.SetKeys(settings.cluster_keys);
    core.SetRouters(settings.routers);
  }));
  return config.node;
}

absl::Status RouterServer::GetProgramStatus() const {
  absl::Status status = fast_path_->GetProgramStatus();
  status.Update(fast_path_->GetRedirectStatus());
  return status;
}

absl::Status RouterServer::AddDeviceDropCounters(CounterMap& total) const {
  fast_path_->AddDropCounters(total);
  return uplink_ ? uplink_->AddDropCounters(total) : absl::OkStatus();
}

void RouterServer::RunMaintenance() {
  fast_path_->RestoreProgram();
  const absl::Status status = UpdateKernelTables();
  if (!status.ok() && status != update_status_) {
    GetEventSink().ReportEvent(
        {Event::Severity::kError, "route_update_failed", std::string(status.message())});
  }
  update_status_ = status;
}

absl::Status RouterServer::UpdateKernelTables() {
  if (uplink_) UpdateUplinkStatus();
  std::set<Ipv4Address> next_hop_addresses;
  RETURN_IF_ERROR(RunOnWorker(0, [&](fabric::Router& core, Time) {
    prefixes_ = core.GetRoutedPrefixes();
    for (const fabric::NextHopStatus& next_hop : core.GetNextHops()) {
      next_hop_addresses.insert(next_hop.identity.endpoint.address);
    }
  }));
  if (!prefixes_.empty()) public_address_ = prefixes_.front().prefix.base;
  // A stalled router would flip no route, so systemd ends it.
  sd_notify(/*unset_environment=*/0, "READY=1\nWATCHDOG=1");
  if (watchdog_) watchdog_->SendHeartbeat();
  absl::Status status = fast_path_->RefreshNextHops(next_hop_addresses);
  status.Update(ExportRoutes());
  return status;
}

absl::Status RouterServer::ExportRoutes() {
  using enum io::ExportLevel;
  if (!uplink_) return absl::OkStatus();
  const bool has_uplink = GetUplinkStatus().ok();
  std::map<Ipv4Prefix, io::ExportLevel> levels;
  for (const auto& [prefix, is_healthy] : prefixes_) {
    const io::ExportLevel level = is_healthy && has_uplink ? kPreferred : kLastResort;
    levels[prefix] = is_shutting_down_ ? kForwarded : level;
  }
  absl::Status status = uplink_->SetRoutes(levels);
  const bool is_exporting = status.ok() && !prefixes_.empty() && !is_shutting_down_;
  export_start_time_ = is_exporting ? std::min(export_start_time_.load(), os::ReadClock()) : kNever;
  return status;
}

bool RouterServer::HasPendingRoutes() const {
  return uplink_ &&
         export_start_time_.load() > os::ReadClock() - GetConfig().uplink_route_propagation;
}

absl::Status RouterServer::CheckBgpSession() {
  absl::Status status = bgp_session_.CheckSession(os::ReadClock());
  if (status.ok() || bgp_session_.HasSeenSession()) return status;
  // Without a route from a BGP daemon either, upstream is taken to have static routes.
  ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
  const absl::StatusOr<io::RouteEntry> route =
      io::FindRouteEntry(netlink, GetConfig().uplink_route.lookup_address);
  const bool uses_bgp =
      route.ok() && (route->protocol == RTPROT_BIRD || route->protocol == RTPROT_BGP);
  return uses_bgp ? status : absl::OkStatus();
}

void RouterServer::UpdateUplinkStatus() {
  const config::RouterConfig& config = GetConfig();
  absl::Status status = os::RunInNetworkNamespace(config.uplink.network_namespace, [&] {
    RETURN_IF_ERROR(CheckUplink(
        config, prefixes_.empty() ? std::nullopt : std::optional(prefixes_.front().prefix.base)));
    return CheckBgpSession();
  });
  // The route outlasts a silent cut by the BGP hold time.
  constexpr Duration kMaxSilence = 400ms;
  if (failed_probe_count_ >= kMaxSilence / fabric::Router::kUplinkProbeInterval) {
    status.Update(
        MakeFailedPrecondition("no reply to ICMP echo requests; see uplink.probe_address"));
  }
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
  is_shutting_down_ = true;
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
