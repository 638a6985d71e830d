#pragma once

#include <array>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "io/netlink_socket.h"

namespace shardnat::io {

// The next hop of an IPv4 route may be an IPv6 address (RFC 8950), normally a link-local one.
struct Ipv6Gateway {
  std::array<uint8_t, 16> address{};
  uint32_t interface_index = 0;

  auto operator<=>(const Ipv6Gateway&) const = default;
};

using Gateway = std::variant<Ipv4Address, Ipv6Gateway>;
std::string FormatGateway(const Gateway& gateway);

struct Route {
  uint32_t interface_index = 0;
  std::optional<Gateway> gateway;

  // Empty if the interface is gone.
  std::string GetInterfaceName() const;
};

// An entry of a routing table, which may have several next hops.
struct RouteEntry {
  uint8_t protocol = 0;                     // Who has installed it, such as RTPROT_BIRD.
  std::vector<Gateway> gateways;            // Without those that the kernel knows to be dead.
  std::vector<uint32_t> multipath_indexes;  // The interfaces of all next hops, if it has several.
};

// Where a packet comes from.
struct PacketOrigin {
  uint32_t interface_index = 0;  // 0 for the machine's own packet.
  Ipv4Address source;
};

// The route that the kernel would use. Without `origin`, that is for the machine's own packet.
absl::StatusOr<Route> FindRoute(NetlinkSocket& netlink, Ipv4Address destination,
                                std::optional<PacketOrigin> origin = std::nullopt);
// The entry from which the kernel selects the route for such a packet.
absl::StatusOr<RouteEntry> FindRouteEntry(NetlinkSocket& netlink, Ipv4Address destination,
                                          std::optional<PacketOrigin> origin = std::nullopt);

}  // namespace shardnat::io
