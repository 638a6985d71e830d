#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "server/bgp_session_check.h"
#include "server/gateway_device.h"
#include "server/node_server.h"
#include "server/route_watchdog.h"
#include "server/router_fast_path.h"

namespace shardnat::server {

// Runs a router. With an uplink device it keeps a kernel route for each
// routed prefix, which a routing daemon announces.
class RouterServer final : public CoreServer<fabric::Router, config::RouterConfig> {
 public:
  static absl::StatusOr<std::unique_ptr<RouterServer>> Start(const config::Source& source);
  ~RouterServer() override {
    uplink_prober_ = {};
    StopWorkers();
  }

  // Returns why the kernel does not forward between the uplink device and the internet, or OK.
  // Thread-safe.
  absl::Status GetUplinkStatus() const;
  // Why workers must forward packets that XDP should, or OK.
  absl::Status GetProgramStatus() const;
  // Whether upstream may not have the exported routes yet. Thread-safe.
  bool HasPendingRoutes() const;

 private:
  using CoreServer::CoreServer;

  absl::Status StartRouter();
  absl::Status StartUplinkProbes();
  absl::Status UpdateKernelTables();
  absl::Status ExportRoutes();
  void UpdateUplinkStatus();
  // Call it in the uplink's network namespace.
  absl::Status CheckBgpSession();
  absl::StatusOr<config::NodeSettings> ApplyConfig(const config::Source& source) override;
  absl::Status AddDeviceDropCounters(CounterMap& total) const override;
  void RunMaintenance() override;
  absl::Status BeginShutdown() override;
  bool ContinueShutdown(Duration shutdown_duration) override;

  std::optional<RouteWatchdog> watchdog_;  // Only with `uplink_`.
  std::optional<GatewayDevice> uplink_;
  std::vector<fabric::RoutedPrefix> prefixes_;  // As of the last maintenance.
  std::jthread uplink_prober_;
  std::atomic<std::optional<Ipv4Address>> public_address_;  // Likewise: one in `prefixes_`.
  std::atomic<int64_t> failed_probe_count_ = 0;             // Consecutive ones of `uplink_prober_`.
  BgpSessionCheck bgp_session_;
  bool is_shutting_down_ = false;
  std::atomic<Time> export_start_time_ = kNever;
  std::unique_ptr<RouterFastPath> fast_path_;
  absl::Status update_status_;  // Of the last maintenance, so that an error is logged once.
  mutable std::mutex uplink_status_mutex_;
  absl::Status uplink_status_;  // Only the main thread writes it.
};

}  // namespace shardnat::server
