#include "load/driver/server_device.h"

#include <fstream>

#include "base/status.h"
#include "io/network_interface.h"
#include "os/network_namespace.h"

namespace shardnat::load {
namespace {

// Holds the replay of a whole shard's traffic after a failover.
constexpr int kServerQueuePacketCount = 16'384;

}  // namespace

absl::StatusOr<ServerDevice> ServerDevice::Create(const std::string& network_namespace,
                                                  Ipv4Prefix server_prefix, int queue_count) {
  const std::string name = "servers";
  ServerDevice device(network_namespace, name);
  RETURN_IF_ERROR(os::RunInNetworkNamespace(network_namespace, [&] {
    if (if_nametoindex(name.c_str()) != 0) {
      return MakeFailedPrecondition("another run of `shardnat load` is using this cluster");
    }
    for (int index = 0; index < queue_count; ++index) {
      ASSIGN_OR_RETURN(device.queues_.emplace_back(),
                       io::TunDevice::Open(name, io::TunDevice::QueueMode::kMultiple));
    }
    ASSIGN_OR_RETURN(io::NetworkInterface interface, io::NetworkInterface::Open(name));
    RETURN_IF_ERROR(interface.SetTransmitQueueLength(kServerQueuePacketCount));
    // Otherwise the device sends router solicitations. A kernel without IPv6 lacks the file.
    std::ofstream(fmt::format("/proc/sys/net/ipv6/conf/{}/disable_ipv6", name)) << 1;
    RETURN_IF_ERROR(interface.SetLinkUp());
    return interface.AddRoute(server_prefix);
  }));
  return device;
}

absl::StatusOr<uint64_t> ServerDevice::ReadDropCount() const {
  uint64_t drop_count = 0;
  RETURN_IF_ERROR(os::RunInNetworkNamespace(network_namespace_, [&] {
    drop_count = io::ReadTransmitDropCount(name_);
    return absl::OkStatus();
  }));
  return drop_count;
}

}  // namespace shardnat::load
