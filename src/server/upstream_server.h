#pragma once

#include <memory>
#include <optional>

#include "config/upstream_config.h"
#include "server/gateway_device.h"
#include "server/node_server.h"
#include "upstream/upstream_peer.h"

namespace shardnat::server {

// Runs an upstream peer between the routers and a TUN device.
class UpstreamServer final : public CoreServer<upstream::UpstreamPeer, config::UpstreamConfig> {
 public:
  static absl::StatusOr<std::unique_ptr<UpstreamServer>> Start(const config::Source& source);
  ~UpstreamServer() override { StopWorkers(); }

 private:
  using CoreServer::CoreServer;

  absl::Status StartWorkers();
  absl::StatusOr<config::NodeSettings> ApplyConfig(const config::Source& source) override;
  absl::Status AddDeviceDropCounters(CounterMap& total) const override {
    return device_->AddDropCounters(total);
  }

  std::optional<GatewayDevice> device_;
};

}  // namespace shardnat::server
