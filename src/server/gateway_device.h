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

  io::PacketDevice& GetQueue(int index) { return *queues_[index]; }

  // Makes `prefixes` the kernel's routes into the device. Never touches the queues.
  absl::Status SetRoutes(const std::set<Ipv4Prefix>& prefixes);

 private:
  explicit GatewayDevice(io::NetworkInterface interface) : interface_(std::move(interface)) {}

  absl::Status OpenQueues(const std::string& name, int queue_count, size_t mtu);

  io::NetworkInterface interface_;
  std::vector<std::unique_ptr<io::TunDevice>> queues_;
  std::set<Ipv4Prefix> routes_;
};

}  // namespace shardnat::server
