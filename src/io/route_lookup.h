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

// The route that the kernel would use for the machine's own packet to `destination`.
absl::StatusOr<Route> FindRoute(NetlinkSocket& netlink, Ipv4Address destination);

}  // namespace shardnat::io
