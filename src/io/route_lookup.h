#pragma once

#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "io/netlink_socket.h"

namespace shardnat::io {

struct Route {
  uint32_t interface_index = 0;
  std::optional<Ipv4Address> gateway;

  // Empty if the interface is gone.
  std::string GetInterfaceName() const;
};

// Where a packet comes from that the kernel forwards.
struct PacketOrigin {
  uint32_t interface_index = 0;
  Ipv4Address source;
};

// The route that the kernel would use. Without `origin`, that is for the machine's own packet.
absl::StatusOr<Route> FindRoute(NetlinkSocket& netlink, Ipv4Address destination,
                                std::optional<PacketOrigin> origin = std::nullopt);

}  // namespace shardnat::io
