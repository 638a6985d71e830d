#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/address.h"
#include "io/netlink_socket.h"

namespace shardnat::io {

// Each level also has the routes of those before it.
enum class ExportLevel : uint8_t {
  kForwarded,   // proto kernel, metric 1. It delivers packets. Routing daemons ignore the protocol.
  kLastResort,  // proto static, metric 100. A routing daemon announces it, with that metric.
  kPreferred,   // proto static, metric 0.
};

// Keeps routes into one device, in one table of a network namespace.
// The withdrawal of an exported route loses no packet that is still sent to this machine.
// See journal/route-export.md.
class RouteExporter {
 public:
  static constexpr uint8_t kMainTable = 254;

  // `device` must exist in the current network namespace, in which all methods must be called.
  // Any other `table` than the main one must be this exporter's alone.
  static absl::StatusOr<RouteExporter> Open(const std::string& device, uint8_t table = kMainTable);

  // Makes the kernel's routes equal to those of `levels`. Compares with the kernel's table,
  // so a periodic call restores routes that were removed. Fails while the device is down.
  absl::Status SetRoutes(const std::map<Ipv4Prefix, ExportLevel>& levels) const;
  // Likewise, with one `proto static` route of the given metric for each prefix.
  absl::Status SetStaticRoutes(const std::map<Ipv4Prefix, uint32_t>& metrics) const;
  absl::Status RemovePreferredRoutes() const;
  // Gives each route of SetStaticRoutes() the metric that `change` returns for its current one, or
  // removes it for nullopt. Leaves alone the routes that another process adds meanwhile.
  absl::Status ChangeMetrics(absl::FunctionRef<std::optional<uint32_t>(uint32_t)> change) const;

 private:
  struct Route {
    uint8_t protocol = 0;
    uint32_t metric = 0;
    Ipv4Prefix prefix;

    auto operator<=>(const Route&) const = default;
  };

  RouteExporter(std::string device, uint32_t device_index, uint8_t table)
      : device_(std::move(device)), device_index_(device_index), table_(table) {}

  // Adds the missing routes before it deletes the others.
  absl::Status ReplaceRoutes(const std::set<Route>& routes) const;
  // In the main table, omits the routes that belong to no ExportLevel.
  absl::StatusOr<std::set<Route>> ListRoutes(NetlinkSocket& netlink) const;
  // `request_type` is RTM_NEWROUTE or RTM_DELROUTE.
  absl::Status ChangeRoute(NetlinkSocket& netlink, uint16_t request_type, const Route& route) const;

  std::string device_;
  uint32_t device_index_;
  uint8_t table_;
};

}  // namespace shardnat::io
