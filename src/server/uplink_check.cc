#include "server/uplink_check.h"

#include "base/status.h"
#include "io/netlink_socket.h"
#include "io/network_interface.h"

namespace shardnat::server {
namespace {

// Fails unless the interface `name` is up and has a carrier.
absl::StatusOr<uint32_t> GetRunningInterfaceIndex(const std::string& name) {
  ASSIGN_OR_RETURN(const io::NetworkInterface interface, io::NetworkInterface::Open(name));
  ASSIGN_OR_RETURN(const bool is_running, interface.IsRunning());
  if (!is_running) return MakeFailedPrecondition("device {} is down", name);
  return interface.GetIndex();
}

}  // namespace

absl::Status CheckInternetRoute(const io::Route& route, const std::string& expected_interface) {
  const std::string interface = route.GetInterfaceName();
  if (!expected_interface.empty() && interface != expected_interface) {
    return MakeFailedPrecondition("the route to the internet uses {}, but uplink.interface is {}",
                                  interface, expected_interface);
  }
  return GetRunningInterfaceIndex(interface).status();
}

absl::Status CheckUplink(const config::RouterConfig& config,
                         std::optional<Ipv4Address> public_address) {
  const std::string& expected_interface = config.uplink_route.interface;
  ASSIGN_OR_RETURN(const uint32_t device_index, GetRunningInterfaceIndex(config.uplink.name));
  if (!public_address) return absl::OkStatus();
  ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
  const absl::StatusOr<io::Route> route = io::FindRoute(
      netlink, config.uplink_route.lookup_address, io::PacketOrigin{device_index, *public_address});
  if (route.ok()) return CheckInternetRoute(*route, expected_interface);
  return MakeFailedPrecondition("{}; check the BGP session and net.ipv4.ip_forward",
                                std::string(route.status().message()));
}

}  // namespace shardnat::server
