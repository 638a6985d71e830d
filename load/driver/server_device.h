#pragma once

#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "io/tun_device.h"

namespace shardnat::load {

// A TUN device with the route of one part's simulated servers. It disappears with its last queue.
class ServerDevice {
 public:
  static absl::StatusOr<ServerDevice> Create(const std::string& network_namespace,
                                             Ipv4Prefix server_prefix, int queue_count);

  // The kernel spreads the flows over the queues.
  io::TunDevice& GetQueue(size_t index) const { return *queues_.at(index); }
  // The packets for the servers that found their queue full.
  absl::StatusOr<uint64_t> ReadDropCount() const;

 private:
  ServerDevice(std::string network_namespace, std::string name)
      : network_namespace_(std::move(network_namespace)), name_(std::move(name)) {}

  std::string network_namespace_;
  std::string name_;
  std::vector<std::unique_ptr<io::TunDevice>> queues_;
};

}  // namespace shardnat::load
