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

absl::StatusOr<Route> FindRoute(NetlinkSocket& netlink, Ipv4Address destination,
                                std::optional<PacketOrigin> origin) {
  rtmsg header{.rtm_family = AF_INET, .rtm_dst_len = 32};
  header.rtm_src_len = origin ? 32 : 0;
  nlmsghdr* request = netlink.BeginRequest(RTM_GETROUTE, 0, header);
  mnl_attr_put_u32(request, RTA_DST, htonl(destination.value));
  if (origin) {
    mnl_attr_put_u32(request, RTA_IIF, origin->interface_index);
    mnl_attr_put_u32(request, RTA_SRC, htonl(origin->source.value));
  }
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
