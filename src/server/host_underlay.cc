#include "server/host_underlay.h"

#include <map>

#include "base/status.h"
#include "io/route_lookup.h"

namespace shardnat::server {

absl::Status HostUnderlay::Refresh(const host::HostConfig& config) {
  std::map<RouterId, Ipv4Address> addresses;
  for (const wire::RouterAddress& router : config.routers) {
    addresses[router.id] = router.endpoint.address;
  }
  if (config.slice_addresses) addresses[RouterId{0}] = config.slice_addresses->prefix.base;
  std::set<uint32_t> indexes;
  for (const auto& [router, address] : addresses) {
    ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
    const absl::StatusOr<io::Route> route = io::FindRoute(netlink, address);
    if (!route.ok()) continue;
    if (indexes.insert(route->interface_index).second) {
      RETURN_IF_ERROR(AttachPrograms(route->interface_index));
    }
    data_path_.SetOutputInterface(router, route->interface_index);
  }
  return absl::OkStatus();
}

absl::Status HostUnderlay::AttachPrograms(uint32_t interface_index) {
  const bool is_new = !interface_indexes_.contains(interface_index);
  if (is_new || !data_path_.IsAttachedToUnderlay(interface_index)) {
    RETURN_IF_ERROR(data_path_.AttachToUnderlay(interface_index));
  }
  if (!is_new) return absl::OkStatus();
  interface_indexes_.insert(interface_index);
  if (!uses_xdp_) {
    data_path_.DetachXdp(interface_index);
  } else if (const absl::Status status = data_path_.AttachXdp(interface_index); !status.ok()) {
    events_.ReportEvent({Event::Severity::kWarning, "xdp_not_attached",
                         fmt::format("{}; VMs get each segment alone, which costs CPU time",
                                     std::string(status.message()))});
  }
  return absl::OkStatus();
}

}  // namespace shardnat::server
