#include "server/gateway_device.h"

#include <optional>

#include "base/status.h"
#include "io/route_exporter.h"
#include "os/network_namespace.h"

namespace shardnat::server {
namespace {

constexpr int kQueuePacketCount = 8192;

}  // namespace

absl::StatusOr<GatewayDevice> GatewayDevice::Open(const config::DeviceLocation& location,
                                                  int queue_count, size_t mtu) {
  std::optional<GatewayDevice> device;
  RETURN_IF_ERROR(os::RunInNetworkNamespace(location.network_namespace, [&] {
    ASSIGN_OR_RETURN(io::NetworkInterface interface, io::NetworkInterface::Open(location.name));
    device = GatewayDevice(location, std::move(interface));
    return device->OpenQueues(queue_count, mtu);
  }));
  return *std::move(device);
}

absl::Status GatewayDevice::OpenQueues(int queue_count, size_t mtu) {
  using QueueMode = io::TunDevice::QueueMode;
  const QueueMode queue_mode = queue_count == 1 ? QueueMode::kSingle : QueueMode::kMultiple;
  for (int index = 0; index < queue_count; ++index) {
    ASSIGN_OR_RETURN(queues_.emplace_back(), io::TunDevice::Open(location_.name, queue_mode));
  }
  RETURN_IF_ERROR(interface_.SetMtu(mtu));
  RETURN_IF_ERROR(interface_.SetTransmitQueueLength(kQueuePacketCount));
  return interface_.SetLinkUp();
}

absl::Status GatewayDevice::SetRoutes(const std::set<Ipv4Prefix>& prefixes,
                                      bool is_exported) const {
  return os::RunInNetworkNamespace(location_.network_namespace, [&] {
    ASSIGN_OR_RETURN(const io::RouteExporter exporter, io::RouteExporter::Open(location_.name));
    return exporter.SetRoutes(prefixes, is_exported ? prefixes : std::set<Ipv4Prefix>());
  });
}

absl::Status GatewayDevice::AddDropCounters(CounterMap& total) const {
  return os::RunInNetworkNamespace(location_.network_namespace, [&] {
    total["device_queue_full"] += io::ReadTransmitDropCount(location_.name);
    return absl::OkStatus();
  });
}

}  // namespace shardnat::server
