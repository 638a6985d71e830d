#pragma once

#include <map>
#include <memory>

#include "config/node_config.h"
#include "io/route_exporter.h"
#include "io/tun_device.h"

namespace shardnat::server {

// The TUN device through which a router's worker exchanges plain packets with the kernel. It
// disappears with its routes when the process exits, so a routing daemon withdraws them.
class GatewayDevice {
 public:
  static absl::StatusOr<GatewayDevice> Open(const config::DeviceLocation& location, size_t mtu);

  io::TunDevice& GetQueue() { return *queue_; }

  // See io::RouteExporter. Never touches the queue.
  absl::Status SetRoutes(const std::map<Ipv4Prefix, io::ExportLevel>& levels) const;
  // Adds "device_queue_full": the packets that the kernel could not queue. Thread-safe.
  absl::Status AddDropCounters(CounterMap& total) const;

 private:
  explicit GatewayDevice(config::DeviceLocation location) : location_(std::move(location)) {}

  config::DeviceLocation location_;
  std::unique_ptr<io::TunDevice> queue_;
};

}  // namespace shardnat::server
