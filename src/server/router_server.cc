#include "server/router_server.h"

#include <systemd/sd-daemon.h>

#include "os/clock.h"
#include "os/network_namespace.h"
#include "server/uplink_check.h"
#include "wire/frame.h"

namespace shardnat::server {
namespace {

// Exceeds what RouterWorker::BeginShutdown() needs.
constexpr Duration kMinShutdownDelay = 1s;

// The kernel would deliver a tenant's packet for one of these addresses to local services.
absl::StatusOr<std::set<Ipv4Address>> ListAddressesBehindUplink(
    const config::DeviceLocation& uplink) {
  std::set<Ipv4Address> addresses;
  if (uplink.name.empty()) return addresses;
  RETURN_IF_ERROR(os::RunInNetworkNamespace(uplink.network_namespace, [&] {
    ASSIGN_OR_RETURN(addresses, io::ListLocalAddresses());
    return absl::OkStatus();
  }));
  return addresses;
}

router::RouterConfig BlockAddresses(router::RouterConfig config,
                                    const std::set<Ipv4Address>& addresses) {
  for (const Ipv4Address address : addresses) config.blocked_destinations.push_back({address});
  return config;
}

}  // namespace

absl::StatusOr<std::unique_ptr<RouterServer>> RouterServer::Start(const config::Source& source) {
  ASSIGN_OR_RETURN(const config::RouterConfig config, config::LoadRouterConfig(source));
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
  core_config_ = config.core;
  ASSIGN_OR_RETURN(local_addresses_, ListAddressesBehindUplink(config.uplink));
  for (int index = 0; index < config.node.worker_count; ++index) {
    ASSIGN_OR_RETURN(Worker* const worker, AddWorker(kSocketsPerWorker));
    // Heartbeats to shards, on the primary socket, must not wait for a second thread.
    ConfigureEdgeSocket(*worker, SocketIndex::kSecondary, config.core.link.max_packet_age);
    worker->ObserveEdgeQueue(
        [this, index](bool is_long) { GetCore(index).SetEdgeQueueLong(is_long); });
    ASSIGN_OR_RETURN(DatagramSender* const sender, xdp_edges_.ConnectUnderlay(*worker));
    ASSIGN_OR_RETURN(PacketSink* const uplink, ConnectUplink(*worker));
    auto core = std::make_unique<router::RouterWorker>(
        BlockAddresses(core_config_, local_addresses_), index, Random::CreateFromEntropy(), *sender,
        GetEventSink(), uplink);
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
      [this, index](Time now, const packet::LargePacket& packet) {
        return GetCore(index).TryReceiveLargeFromUplink(now, packet);
      },
      [this](const absl::Status& error) { ReportFatalError(error); }};
  RETURN_IF_ERROR(worker.AddDevice(uplink_->GetQueue(index), handler));
  return xdp_edges_.ConnectUplink(worker, uplink_->GetQueue(index), handler);
}

absl::StatusOr<config::NodeSettings> RouterServer::ApplyConfig(const config::Source& source) {
  ASSIGN_OR_RETURN(const config::RouterConfig config, config::LoadRouterConfig(source));
  RETURN_IF_ERROR(config::ValidateReload(GetConfig().node, config.node));
  const std::lock_guard lock(config_mutex_);
  RETURN_IF_ERROR(ReloadWorkers(config.core, local_addresses_));
  return config.node;
}

absl::Status RouterServer::ReloadWorkers(const router::RouterConfig& config,
                                         std::set<Ipv4Address> addresses) {
  RETURN_IF_ERROR(
      PostToWorkers([worker_config = BlockAddresses(config, addresses)](
                        router::RouterWorker& core, Time) { core.Reload(worker_config); }));
  core_config_ = config;
  local_addresses_ = std::move(addresses);
  return absl::OkStatus();
}

absl::Status RouterServer::UpdateBlockedAddresses() {
  ASSIGN_OR_RETURN(const std::set<Ipv4Address> addresses,
                   ListAddressesBehindUplink(GetConfig().uplink));
  const std::lock_guard lock(config_mutex_);
  return addresses == local_addresses_ ? absl::OkStatus() : ReloadWorkers(core_config_, addresses);
}

absl::Status RouterServer::AddDeviceDropCounters(CounterMap& total) const {
  return uplink_ ? uplink_->AddDropCounters(total) : absl::OkStatus();
}

absl::StatusOr<RouterServer::Routes> RouterServer::CollectRoutes() {
  Routes routes;
  for (int index = 0; index < GetWorkerCount(); ++index) {
    std::vector<Ipv4Prefix> prefixes;
    RETURN_IF_ERROR(RunOnWorker(index, [&](router::RouterWorker& core, Time) {
      prefixes = core.GetRoutedPrefixes();
      routes.is_exported |= core.ShouldExportRoutes();
    }));
    routes.prefixes.insert(prefixes.begin(), prefixes.end());
  }
  return routes;
}

absl::Status RouterServer::UpdateRoutes(const Routes& routes) {
  if (!uplink_) return absl::OkStatus();
  absl::Status status = uplink_->SetRoutes(routes.prefixes, routes.is_exported);
  if (routes.is_exported && !routes.prefixes.empty()) {
    export_start_time_ = std::min(export_start_time_.load(), os::ReadClock());
  } else {
    export_start_time_ = kNever;
  }
  status.Update(xdp_edges_.SetPublicPrefixes(routes.prefixes));
  status.Update(UpdateUplinkStatus(routes.prefixes));
  return status;
}

absl::Status RouterServer::UpdateUplinkStatus(const std::set<Ipv4Prefix>& prefixes) {
  const config::RouterConfig& config = GetConfig();
  const absl::Status status = os::RunInNetworkNamespace(config.uplink.network_namespace, [&] {
    return CheckUplink(config,
                       prefixes.empty() ? std::nullopt : std::optional(prefixes.begin()->base));
  });
  if (status == GetUplinkStatus()) return absl::OkStatus();
  RETURN_IF_ERROR(PostToWorkers([is_usable = status.ok()](router::RouterWorker& core, Time) {
    core.SetUplinkDeviceUsable(is_usable);
  }));
  GetEventSink().ReportEvent(
      status.ok() ? Event{Event::Severity::kInfo, "uplink_up", "the uplink works again"}
                  : Event{Event::Severity::kWarning, "uplink_down", std::string(status.message())});
  const std::lock_guard lock(uplink_status_mutex_);
  uplink_status_ = status;
  return absl::OkStatus();
}

absl::Status RouterServer::GetUplinkStatus() const {
  const std::lock_guard lock(uplink_status_mutex_);
  return uplink_status_;
}

Duration RouterServer::GetExportDuration() const {
  const Time now = os::ReadClock();
  return now - std::min(now, export_start_time_.load());
}

void RouterServer::RunMaintenance() {
  const absl::StatusOr<Routes> routes = CollectRoutes();
  // A stalled router would keep its routes and lose its share of the replies, so systemd ends it.
  if (routes.ok()) sd_notify(/*unset_environment=*/0, "READY=1\nWATCHDOG=1");
  absl::Status status = routes.ok() ? UpdateRoutes(*routes) : routes.status();
  status.Update(UpdateBlockedAddresses());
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
  const config::RouterConfig& config = GetConfig();
  // Upstream sends replies here until the withdrawal of the routes has reached it.
  const Duration withdrawal_delay =
      uplink_ ? std::min(config.uplink_route_propagation, config.node.process.shutdown_timeout)
              : 0s;
  return shutdown_duration >= std::max(kMinShutdownDelay, withdrawal_delay);
}

}  // namespace shardnat::server
