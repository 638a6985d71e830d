#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <set>

#include "server/gateway_device.h"
#include "server/node_server.h"
#include "server/router_fast_path.h"

namespace shardnat::server {

// Runs a router. With an uplink device it keeps a kernel route for each
// routed prefix, which a routing daemon announces.
class RouterServer final : public CoreServer<fabric::Router, config::RouterConfig> {
 public:
  static absl::StatusOr<std::unique_ptr<RouterServer>> Start(const config::Source& source);
  ~RouterServer() override { StopWorkers(); }

  // Returns why the kernel does not forward between the uplink device and the internet, or OK.
  // Thread-safe.
  absl::Status GetUplinkStatus() const;

 private:
  using CoreServer::CoreServer;

  absl::Status StartRouter();
  absl::Status UpdateKernelTables();
  void UpdateUplinkStatus(const std::set<Ipv4Prefix>& prefixes);
  absl::StatusOr<config::NodeSettings> ApplyConfig(const config::Source& source) override;
  absl::Status AddDeviceDropCounters(CounterMap& total) const override;
  void RunMaintenance() override;
  absl::Status BeginShutdown() override;
  bool ContinueShutdown(Duration shutdown_duration) override;

  std::optional<GatewayDevice> uplink_;
  std::unique_ptr<RouterFastPath> fast_path_;
  absl::Status update_status_;  // Of the last maintenance, so that an error is logged once.
  mutable std::mutex uplink_status_mutex_;
  absl::Status uplink_status_;  // Only the main thread writes it.
};

}  // namespace shardnat::server
