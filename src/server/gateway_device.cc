#include "server/gateway_device.h"

#include "base/status.h"
#include "io/network_interface.h"
#include "os/network_namespace.h"

namespace shardnat::server {
namespace {

constexpr int kGatewayQueuePacketCount = 8192;

}  // namespace

absl::StatusOr<GatewayDevice> GatewayDevice::Open(const config::DeviceLocation& location,
                                                  size_t mtu) {
  GatewayDevice device(location);
  RETURN_IF_ERROR(os::RunInNetworkNamespace(location.network_namespace, [&] {
    ASSIGN_OR_RETURN(device.queue_,
                     io::TunDevice::Open(location.name, io::TunDevice::QueueMode::kSingle));
    ASSIGN_OR_RETURN(auto interface, io::NetworkInterface::Open(location.name));
    RETURN_IF_ERROR(interface.SetMtu(mtu));
    RETURN_IF_ERROR(interface.SetTransmitQueueLength(kGatewayQueuePacketCount));
    return interface.SetLinkUp();
  }));
  return device;
}

absl::Status GatewayDevice::SetRoutes(const std::map<Ipv4Prefix, io::ExportLevel>& levels) const {
  return os::RunInNetworkNamespace(location_.network_namespace, [&] {
    ASSIGN_OR_RETURN(const io::RouteExporter exporter, io::RouteExporter::Open(location_.name));
    return exporter.SetRoutes(levels);
  });
}

absl::Status GatewayDevice::AddDropCounters(CounterMap& total) const {
  return os::RunInNetworkNamespace(location_.network_namespace, [&] {
    total["device_queue_full"] += io::ReadTransmitDropCount(location_.name);
    return absl::OkStatus();
  });
}

}  // namespace shardnat::server
