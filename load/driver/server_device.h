#pragma once

#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "io/tun_device.h"

namespace shardnat::load {

// A TUN device on the border router, with the route of the simulated servers. It disappears with
// its last queue. See journal/routed-load.md.
class ServerDevice {
 public:
  static absl::StatusOr<ServerDevice> Create(const std::string& border_namespace,
                                             Ipv4Prefix server_prefix, int queue_count);

  // The kernel spreads the flows over the queues.
  io::TunDevice& GetQueue(size_t index) const { return *queues_.at(index); }
  // The packets for the servers that found their queue full.
  absl::StatusOr<uint64_t> ReadDropCount() const;

 private:
  explicit ServerDevice(std::string border_namespace)
      : border_namespace_(std::move(border_namespace)) {}

  std::string border_namespace_;
  std::vector<std::unique_ptr<io::TunDevice>> queues_;
};

}  // namespace shardnat::load
