#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <set>

#include "config/router_config.h"
#include "router/router_worker.h"
#include "server/gateway_device.h"
#include "server/node_server.h"
#include "server/xdp_edges.h"

namespace shardnat::server {

// Runs a router. With an uplink device it keeps kernel routes for each routed prefix, and tells the
// workers whether the kernel has a route to the internet.
class RouterServer final : public CoreServer<router::RouterWorker, config::RouterConfig> {
 public:
  static absl::StatusOr<std::unique_ptr<RouterServer>> Start(const config::Source& source);
  ~RouterServer() override { StopWorkers(); }

  // Returns why packets written to the uplink device do not reach the internet, or OK. Thread-safe.
  absl::Status GetUplinkStatus() const;
  // For how long the routes have been offered to the routing daemon without interruption.
  Duration GetExportDuration() const;

 private:
  struct Routes {
    std::set<Ipv4Prefix> prefixes;
    bool is_exported = false;
  };

  using CoreServer::CoreServer;

  absl::Status StartWorkers();
  // Returns null if the router has no uplink device.
  absl::StatusOr<PacketSink*> ConnectUplink(Worker& worker);
  // Fails if a worker does not respond.
  absl::StatusOr<Routes> CollectRoutes();
  absl::Status UpdateRoutes(const Routes& routes);
  // `prefixes` are those that the kernel routes into the uplink device.
  absl::Status UpdateUplinkStatus(const std::set<Ipv4Prefix>& prefixes);
  // Applies `config` to the workers, and blocks the machine's current addresses too. Requires
  // `config_mutex_`.
  absl::Status ReloadWorkers(const router::RouterConfig& config, std::set<Ipv4Address> addresses);
  absl::Status UpdateBlockedAddresses();
  absl::StatusOr<config::NodeSettings> ApplyConfig(const config::Source& source) override;
  absl::Status AddDeviceDropCounters(CounterMap& total) const override;
  void RunMaintenance() override;
  absl::Status BeginShutdown() override;
  bool ContinueShutdown(Duration shutdown_duration) override;

  std::optional<GatewayDevice> uplink_;
  XdpEdges xdp_edges_;
  std::mutex config_mutex_;  // Guards the next two members once the workers run.
  router::RouterConfig core_config_;
  std::set<Ipv4Address> local_addresses_;
  std::atomic<Time> export_start_time_ = kNever;
  absl::Status route_status_;  // Of the last update, so that an error is logged once.
  mutable std::mutex uplink_status_mutex_;
  absl::Status uplink_status_;  // Only the main thread writes it.
};

}  // namespace shardnat::server
