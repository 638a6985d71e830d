#include "io/route_exporter.h"

#include <arpa/inet.h>
#include <linux/rtnetlink.h>

#include <algorithm>
#include <array>

#include "base/id_types.h"
#include "base/status.h"
#include "io/network_interface.h"

namespace shardnat::io {
namespace {

struct RouteKind {
  ExportLevel level;
  uint8_t protocol;
  uint32_t metric;
};

constexpr std::array<RouteKind, 3> kRouteKinds = {{{ExportLevel::kForwarded, RTPROT_KERNEL, 1},
                                                   {ExportLevel::kLastResort, RTPROT_STATIC, 100},
                                                   {ExportLevel::kPreferred, RTPROT_STATIC, 0}}};

}  // namespace

absl::StatusOr<RouteExporter> RouteExporter::Open(const std::string& device, uint8_t table) {
  ASSIGN_OR_RETURN(const NetworkInterface interface, NetworkInterface::Open(device));
  ASSIGN_OR_RETURN(const uint32_t index, interface.GetIndex());
  return RouteExporter(device, index, table);
}

absl::Status RouteExporter::SetRoutes(const std::map<Ipv4Prefix, ExportLevel>& levels) const {
  std::set<Route> routes;
  for (const auto& [prefix, level] : levels) {
    for (const RouteKind& kind : kRouteKinds) {
      if (kind.level <= level) routes.insert({kind.protocol, kind.metric, prefix});
    }
  }
  return ReplaceRoutes(routes);
}

absl::Status RouteExporter::SetStaticRoutes(const std::map<Ipv4Prefix, uint32_t>& metrics) const {
  std::set<Route> routes;
  for (const auto& [prefix, metric] : metrics) routes.insert({RTPROT_STATIC, metric, prefix});
  return ReplaceRoutes(routes);
}

absl::Status RouteExporter::ChangeMetrics(
    absl::FunctionRef<std::optional<uint32_t>(uint32_t)> change) const {
  ASSIGN_OR_RETURN(NetlinkSocket netlink, NetlinkSocket::Open());
  ASSIGN_OR_RETURN(const std::set<Route> routes, ListRoutes(netlink));
  for (const Route& route : routes) {
    const std::optional<uint32_t> metric = change(route.metric);
    if (metric == route.metric) continue;
    if (metric) {
      RETURN_IF_ERROR(ChangeRoute(netlink, RTM_NEWROUTE, {route.protocol, *metric, route.prefix}));
    }
    RETURN_IF_ERROR(ChangeRoute(netlink, RTM_DELROUTE, route));
  }
  return absl::OkStatus();
}

absl::Status RouteExporter::ReplaceRoutes(const std::set<Route>& routes) const {
  ASSIGN_OR_RETURN(NetlinkSocket netlink, NetlinkSocket::Open());
  ASSIGN_OR_RETURN(const std::set<Route> installed_routes, ListRoutes(netlink));
  for (const Route& route : routes) {
    if (installed_routes.contains(route)) continue;
    RETURN_IF_ERROR(ChangeRoute(netlink, RTM_NEWROUTE, route));
  }
  for (const Route& route : installed_routes) {
    if (!routes.contains(route)) RETURN_IF_ERROR(ChangeRoute(netlink, RTM_DELROUTE, route));
  }
  return absl::OkStatus();
}

absl::Status RouteExporter::RemovePreferredRoutes() const {
  ASSIGN_OR_RETURN(NetlinkSocket netlink, NetlinkSocket::Open());
  ASSIGN_OR_RETURN(const std::set<Route> routes, ListRoutes(netlink));
  for (const Route& route : routes) {
    if (route.metric != kRouteKinds[ToNumber(ExportLevel::kPreferred)].metric) continue;
    RETURN_IF_ERROR(ChangeRoute(netlink, RTM_DELROUTE, route));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::set<RouteExporter::Route>> RouteExporter::ListRoutes(
    NetlinkSocket& netlink) const {
  nlmsghdr* request = netlink.BeginRequest(RTM_GETROUTE, NLM_F_DUMP,
                                           rtmsg{.rtm_family = AF_INET, .rtm_table = table_});
  mnl_attr_put_u32(request, RTA_OIF, device_index_);
  std::set<Route> routes;
  const auto add_route = [&](const nlmsghdr& reply) {
    const auto& header = *static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&reply));
    const auto get_attribute = [&](uint16_t type) {
      return FindUint32Attribute(reply, sizeof(header), type).value_or(0);
    };
    const Ipv4Prefix prefix = {{ntohl(get_attribute(RTA_DST))}, header.rtm_dst_len};
    const Route route{header.rtm_protocol, get_attribute(RTA_PRIORITY), prefix};
    const auto is_of_kind = [&](const RouteKind& kind) {
      return kind.protocol == route.protocol && kind.metric == route.metric;
    };
    if (table_ != kMainTable || std::ranges::any_of(kRouteKinds, is_of_kind)) routes.insert(route);
  };
  absl::Status status =
      netlink.SendRequest("cannot list the routes of device " + device_, add_route);
  // A table exists only from its first route on.
  if (!status.ok() && !absl::IsNotFound(status)) return status;
  return routes;
}

absl::Status RouteExporter::ChangeRoute(NetlinkSocket& netlink, uint16_t request_type,
                                        const Route& route) const {
  const bool is_new = request_type == RTM_NEWROUTE;
  nlmsghdr* request = netlink.BeginRequest(request_type, is_new ? NLM_F_CREATE : 0,
                                           rtmsg{.rtm_family = AF_INET,
                                                 .rtm_dst_len = route.prefix.length,
                                                 .rtm_table = table_,
                                                 .rtm_protocol = route.protocol,
                                                 .rtm_scope = RT_SCOPE_LINK,
                                                 .rtm_type = RTN_UNICAST});
  mnl_attr_put_u32(request, RTA_DST, htonl(route.prefix.base.value));
  mnl_attr_put_u32(request, RTA_OIF, device_index_);
  mnl_attr_put_u32(request, RTA_PRIORITY, route.metric);
  return netlink.SendRequest(fmt::format("cannot {} the route to {} through device {}",
                                         is_new ? "add" : "delete", ToString(route.prefix),
                                         device_));
}

}  // namespace shardnat::io
