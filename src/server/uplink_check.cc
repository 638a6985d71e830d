#include "server/uplink_check.h"

#include <arpa/inet.h>
#include <linux/rtnetlink.h>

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

// Returns the name of the interface through which the kernel would forward such a packet.
absl::StatusOr<std::string> FindOutputInterface(uint32_t input_index, Ipv4Address source,
                                                Ipv4Address destination) {
  ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
  nlmsghdr* request = netlink.BeginRequest(
      RTM_GETROUTE, 0, rtmsg{.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32});
  mnl_attr_put_u32(request, RTA_IIF, input_index);
  mnl_attr_put_u32(request, RTA_SRC, htonl(source.value));
  mnl_attr_put_u32(request, RTA_DST, htonl(destination.value));
  std::array<char, IF_NAMESIZE> name{};
  RETURN_IF_ERROR(netlink.SendRequest(
      fmt::format("the kernel forwards nothing to the internet (check the BGP session and "
                  "net.ipv4.ip_forward); lookup of {}",
                  ToString(destination)),
      [&](const nlmsghdr& reply) {
        if_indextoname(io::FindUint32Attribute(reply, sizeof(rtmsg), RTA_OIF).value_or(0),
                       name.data());
      }));
  return name.data();
}

}  // namespace

absl::Status CheckUplink(const config::RouterConfig& config,
                         std::optional<Ipv4Address> public_address) {
  const std::string& expected_interface = config.uplink_interface;
  ASSIGN_OR_RETURN(const uint32_t device_index, GetRunningInterfaceIndex(config.uplink.name));
  if (!expected_interface.empty()) {
    RETURN_IF_ERROR(GetRunningInterfaceIndex(expected_interface).status());
  }
  if (!public_address) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::string interface, FindOutputInterface(device_index, *public_address,
                                                                    config.uplink_lookup_address));
  if (!expected_interface.empty() && interface != expected_interface) {
    return MakeFailedPrecondition(
        "the route to the internet uses {}, but uplink.interface is {} (check the BGP session)",
        interface, expected_interface);
  }
  return GetRunningInterfaceIndex(interface).status();
}

}  // namespace shardnat::server
