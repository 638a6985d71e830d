#include "io/route_lookup.h"

#include <arpa/inet.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include <array>

#include "base/status.h"

namespace shardnat::io {

std::string Route::GetInterfaceName() const {
  std::array<char, IF_NAMESIZE> name{};
  if_indextoname(interface_index, name.data());
  return name.data();
}

absl::StatusOr<Route> FindRoute(NetlinkSocket& netlink, Ipv4Address destination) {
  mnl_attr_put_u32(
      netlink.BeginRequest(RTM_GETROUTE, 0, rtmsg{.rtm_family = AF_INET, .rtm_dst_len = 32}),
      RTA_DST, htonl(destination.value));
  Route route;
  RETURN_IF_ERROR(
      netlink.SendRequest("no route to " + ToString(destination), [&](const nlmsghdr& reply) {
        route.interface_index = FindUint32Attribute(reply, sizeof(rtmsg), RTA_OIF).value_or(0);
        if (const auto gateway = FindUint32Attribute(reply, sizeof(rtmsg), RTA_GATEWAY)) {
          route.gateway = Ipv4Address{ntohl(*gateway)};
        }
      }));
  return route;
}

}  // namespace shardnat::io
