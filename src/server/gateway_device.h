#pragma once

#include <memory>
#include <set>
#include <span>
#include <vector>

#include "config/node_config.h"
#include "io/network_interface.h"
#include "io/tun_device.h"

namespace shardnat::server {

// The TUN device through which a router or an upstream peer exchanges plain packets with the
// kernel. It disappears with its routes when the process exits, so a routing daemon withdraws them.
class GatewayDevice {
 public:
  static absl::StatusOr<GatewayDevice> Open(const config::DeviceLocation& location, int queue_count,
                                            size_t mtu);

  io::TunDevice& GetQueue(int index) { return *queues_[index]; }

  // Makes `prefixes` the kernel's routes into the device, and offers them to a routing daemon if
  // `is_exported`. Never touches the queues.
  absl::Status SetRoutes(const std::set<Ipv4Prefix>& prefixes, bool is_exported) const;
  // Adds "device_queue_full": the packets that the kernel could not queue. Thread-safe.
  absl::Status AddDropCounters(CounterMap& total) const;

 private:
  GatewayDevice(config::DeviceLocation location, io::NetworkInterface interface)
      : location_(std::move(location)), interface_(std::move(interface)) {}

  absl::Status OpenQueues(int queue_count, size_t mtu);

  config::DeviceLocation location_;
  io::NetworkInterface interface_;
  std::vector<std::unique_ptr<io::TunDevice>> queues_;
};

}  // namespace shardnat::server
