#include "io/route_lookup.h"

#include <arpa/inet.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include "base/status.h"

namespace shardnat::io {
namespace {

// `attributes` are those of a route or of one of its next hops.
std::optional<Gateway> ParseGateway(Bytes attributes, uint32_t interface_index) {
  if (const Bytes value = FindAttribute(attributes, RTA_GATEWAY);
      value.size() == sizeof(uint32_t)) {
    return Ipv4Address{Load32(value.data())};
  }
  Ipv6Gateway gateway{.interface_index = interface_index};
  const Bytes via = FindAttribute(attributes, RTA_VIA);
  if (via.size() != sizeof(sa_family_t) + gateway.address.size()) return std::nullopt;
  std::ranges::copy(via.subspan(sizeof(sa_family_t)), gateway.address.begin());
  return gateway;
}

Route ParseRoute(const nlmsghdr& reply) {
  const uint32_t index = FindUint32Attribute(reply, sizeof(rtmsg), RTA_OIF).value_or(0);
  return {index, ParseGateway(GetAttributes(reply, sizeof(rtmsg)), index)};
}

RouteEntry ParseRouteEntry(const nlmsghdr& reply) {
  RouteEntry entry{static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&reply))->rtm_protocol};
  if (const Route route = ParseRoute(reply); route.gateway) entry.gateways = {*route.gateway};
  Bytes hops = FindAttribute(GetAttributes(reply, sizeof(rtmsg)), RTA_MULTIPATH);
  while (hops.size() >= sizeof(rtnexthop)) {
    const auto hop = LoadUnaligned<rtnexthop>(hops.data());
    if (hop.rtnh_len < sizeof(hop) || hop.rtnh_len > hops.size()) break;
    const auto gateway =
        ParseGateway(hops.first(hop.rtnh_len).subspan(sizeof(hop)), hop.rtnh_ifindex);
    if (gateway && (hop.rtnh_flags & RTNH_F_DEAD) == 0) entry.gateways.push_back(*gateway);
    entry.multipath_indexes.push_back(hop.rtnh_ifindex);
    hops = hops.subspan(hop.rtnh_len);
  }
  return entry;
}

absl::Status RequestRoute(NetlinkSocket& netlink, Ipv4Address destination,
                          std::optional<PacketOrigin> origin, uint32_t flags,
                          NetlinkSocket::ReplyHandler handler) {
  rtmsg header{.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_flags = flags};
  header.rtm_src_len = origin ? 32 : 0;
  nlmsghdr* request = netlink.BeginRequest(RTM_GETROUTE, 0, header);
  mnl_attr_put_u32(request, RTA_DST, htonl(destination.value));
  if (origin) {
    mnl_attr_put_u32(request, RTA_IIF, origin->interface_index);
    mnl_attr_put_u32(request, RTA_SRC, htonl(origin->source.value));
  }
  return netlink.SendRequest("no route to " + ToString(destination), std::move(handler));
}

}  // namespace

std::string FormatGateway(const Gateway& gateway) {
  if (const auto* address = std::get_if<Ipv4Address>(&gateway)) return ToString(*address);
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(AF_INET6, std::get<Ipv6Gateway>(gateway).address.data(), text.data(), text.size());
  return text.data();
}

std::string Route::GetInterfaceName() const {
  std::array<char, IF_NAMESIZE> name{};
  if_indextoname(interface_index, name.data());
  return name.data();
}

absl::StatusOr<Route> FindRoute(NetlinkSocket& netlink, Ipv4Address destination,
                                std::optional<PacketOrigin> origin) {
  Route route;
  RETURN_IF_ERROR(RequestRoute(netlink, destination, origin, /*flags=*/0,
                               [&](const nlmsghdr& reply) { route = ParseRoute(reply); }));
  return route;
}

absl::StatusOr<RouteEntry> FindRouteEntry(NetlinkSocket& netlink, Ipv4Address destination,
                                          std::optional<PacketOrigin> origin) {
  RouteEntry entry;
  RETURN_IF_ERROR(RequestRoute(netlink, destination, origin, RTM_F_FIB_MATCH,
                               [&](const nlmsghdr& reply) { entry = ParseRouteEntry(reply); }));
  return entry;
}

}  // namespace shardnat::io
