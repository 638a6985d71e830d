#include "server/host_underlay.h"

#include "base/status.h"
#include "io/link_lookup.h"
#include "io/route_lookup.h"
#include "server/vm_devices.h"

namespace shardnat::server {

HostUnderlay::HostUnderlay(Options options, host::KernelDataPath& data_path, EventSink& events)
    : options_(std::move(options)), data_path_(data_path), events_(events) {
  for (const uint32_t index : data_path_.ListUnderlayInterfaces()) interfaces_[index];
}

absl::Status HostUnderlay::Refresh(const host::HostConfig& config) {
  std::map<RouterId, Ipv4Address> routers;
  for (const wire::RouterAddress& router : config.routers) {
    routers[router.id] = router.endpoint.address;
  }
  if (config.slice_addresses) routers[RouterId{0}] = config.slice_addresses->prefix.base;
  std::map<RouterId, uint32_t> outputs;
  ASSIGN_OR_RETURN(const std::set<uint32_t> path_indexes, FindPaths(routers, outputs));
  ReleaseFormerInterfaces(path_indexes);
  for (const uint32_t index : path_indexes) interfaces_[index];
  absl::Status status;
  for (const auto& [index, is_first] : interfaces_) status.Update(AttachPrograms(index));
  for (const auto& [router, index] : outputs) data_path_.SetOutputInterface(router, index);
  return status;
}

absl::StatusOr<std::set<uint32_t>> HostUnderlay::FindPaths(
    const std::map<RouterId, Ipv4Address>& routers, std::map<RouterId, uint32_t>& outputs) const {
  const io::PacketOrigin origin{.source = options_.address};
  // A route may lead there by mistake, and its VM must stay confined.
  const auto is_vm_device = [&](uint32_t index) { return HasVmProgram(data_path_, index); };
  std::set<uint32_t> indexes;
  for (const auto& [router, address] : routers) {
    ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
    const absl::StatusOr<io::Route> route = io::FindRoute(netlink, address, origin);
    if (!route.ok() || is_vm_device(route->interface_index)) continue;
    indexes.insert(outputs[router] = route->interface_index);
    const absl::StatusOr<io::RouteEntry> entry = io::FindRouteEntry(netlink, address, origin);
    if (entry.ok())
      indexes.insert(entry->multipath_indexes.begin(), entry->multipath_indexes.end());
  }
  std::erase_if(indexes, is_vm_device);
  return indexes;
}

// A former uplink keeps the programs, because replies may still arrive there, its route may return,
// and each change of XDP may reset its link. Beneath another device they would take its frames.
void HostUnderlay::ReleaseFormerInterfaces(const std::set<uint32_t>& path_indexes) {
  const auto is_vlan_parent = [&](uint32_t index) {
    return std::ranges::any_of(path_indexes, [index](uint32_t path_index) {
      return io::FindLink(path_index).value_or(io::Link()).vlan_parent_index == index;
    });
  };
  std::erase_if(interfaces_, [&](const auto& entry) {
    const uint32_t index = entry.first;
    if (path_indexes.contains(index)) return false;
    const absl::StatusOr<io::Link> link = io::FindLink(index);
    if (link.ok() && !link->has_master && !is_vlan_parent(index)) return false;
    return data_path_.DetachFromUnderlay(index).ok();
  });
}

absl::Status HostUnderlay::AttachPrograms(uint32_t interface_index) {
  using Outcome = host::IngressFilters::Outcome;
  const absl::StatusOr<Outcome> outcome =
      data_path_.InstallProgram(interface_index, host::IngressRole::kUnderlay);
  const bool is_first = outcome.ok() && *outcome != Outcome::kBehindOtherFilter;
  const std::optional<bool> was_first = std::exchange(interfaces_.at(interface_index), is_first);
  const auto get_name = [&] { return io::Route{interface_index}.GetInterfaceName(); };
  if (was_first == true && is_first && *outcome == Outcome::kInstalled) {
    options_.report_repair(
        fmt::format("underlay device {} had lost its filter or had an earlier one", get_name()));
  }
  // Only the host's filter understands a frame that XDP has marked.
  if (was_first != is_first) {
    if (!options_.uses_xdp || !is_first) {
      data_path_.DetachXdp(interface_index);
    } else if (const absl::Status status = data_path_.AttachXdp(interface_index); !status.ok()) {
      events_.ReportEvent({Event::Severity::kWarning, "xdp_not_attached",
                           fmt::format("{}; VMs get each segment alone, which costs CPU time",
                                       std::string(status.message()))});
    }
  }
  if (is_first || !outcome.ok()) return outcome.status();
  return MakeFailedPrecondition("another TC filter has priority 1 on {}", get_name());
}

}  // namespace shardnat::server
