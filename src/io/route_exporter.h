#pragma once

#include <set>
#include <string>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "io/netlink_socket.h"

namespace shardnat::io {

// Keeps two kinds of routes into one device, in the main table of a network namespace:
//
//   forwarding  proto kernel, metric 1  Delivers packets. Routing daemons ignore this protocol.
//   exported    proto static, metric 0  A routing daemon learns and announces it.
//
// So the withdrawal of an exported route loses no packet that is still sent to this machine.
// See journal/route-export.md.
class RouteExporter {
 public:
  // `device` must exist in the current network namespace, in which all methods must be called.
  static absl::StatusOr<RouteExporter> Open(const std::string& device);

  // Makes the kernel's routes of each kind equal to these sets. Compares with the kernel's table,
  // so a periodic call restores routes that were removed. Fails while the device is down.
  absl::Status SetRoutes(const std::set<Ipv4Prefix>& forwarded_prefixes,
                         const std::set<Ipv4Prefix>& exported_prefixes) const;

 private:
  struct Route {
    uint8_t protocol = 0;
    uint32_t metric = 0;
    Ipv4Prefix prefix;

    auto operator<=>(const Route&) const = default;
  };

  RouteExporter(std::string device, uint32_t device_index)
      : device_(std::move(device)), device_index_(device_index) {}

  static Route MakeForwardingRoute(Ipv4Prefix prefix);
  static Route MakeExportedRoute(Ipv4Prefix prefix);
  // Returns the installed routes of the two kinds.
  absl::StatusOr<std::set<Route>> ListRoutes(NetlinkSocket& netlink) const;
  // `request_type` is RTM_NEWROUTE or RTM_DELROUTE.
  absl::Status ChangeRoute(NetlinkSocket& netlink, uint16_t request_type, const Route& route) const;

  std::string device_;
  uint32_t device_index_;
};

}  // namespace shardnat::io
