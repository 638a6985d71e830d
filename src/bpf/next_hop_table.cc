#include "bpf/next_hop_table.h"

#include <bpf/bpf.h>

#include "io/network_interface.h"
#include "os/system_error.h"

namespace shardnat::bpf {
namespace {

// A lookup takes a few microseconds.
constexpr size_t kMaxRecheckCount = 256;

}  // namespace

void NextHopTable::AddDestination(Ipv4Address destination) {
  const std::scoped_lock lock(mutex_);
  new_destinations_.insert(destination);
}

absl::Status NextHopTable::Refresh() {
  ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
  NeighborCache cache;
  for (const Ipv4Address destination : SelectDestinations()) {
    const std::optional<NextHop> next_hop = ResolveDestination(netlink, destination, cache);
    std::optional<NextHop>& entry = entries_[destination];
    if (entry == next_hop) continue;
    RETURN_IF_ERROR(os::CheckSystemCall(
        next_hop ? bpf_map_update_elem(map_descriptor_, &destination, &*next_hop, BPF_ANY)
                 : bpf_map_delete_elem(map_descriptor_, &destination),
        "cannot change the XDP program's next hop of {}", ToString(destination)));
    has_outdated_entries_ |= entry.has_value();
    entry = next_hop;
    has_unpublished_changes_ = true;
  }
  if (std::exchange(has_unpublished_changes_, false)) PublishSnapshot();
  const absl::Status status =
      entries_[kInternetDestination] ? absl::OkStatus() : CheckInternetRoute(netlink);
  const std::scoped_lock lock(mutex_);
  internet_status_ = status;
  return absl::OkStatus();
}

void NextHopTable::PublishSnapshot() {
  auto snapshot = std::make_shared<Snapshot>();
  for (const auto& [destination, next_hop] : entries_) {
    if (next_hop) snapshot->entries[destination] = *next_hop;
  }
  const std::scoped_lock lock(mutex_);
  snapshot_.swap(snapshot);
  snapshot->is_outdated = true;
}

std::shared_ptr<const NextHopTable::Snapshot> NextHopTable::GetSnapshot() const {
  const std::scoped_lock lock(mutex_);
  return snapshot_;
}

absl::Status NextHopTable::GetInternetStatus() const {
  const std::scoped_lock lock(mutex_);
  return internet_status_;
}

absl::Status NextHopTable::CheckInternetRoute(io::NetlinkSocket& netlink) const {
  const absl::StatusOr<io::Route> route = io::FindRoute(netlink, internet_address_);
  if (!route.ok()) return absl::OkStatus();  // The uplink's probes report that.
  if (route->gateway && std::holds_alternative<io::Ipv6Gateway>(*route->gateway)) {
    return MakeFailedPrecondition("the route to the internet has an IPv6 next hop");
  }
  return find_output_(route->GetInterfaceName()).status();
}

std::vector<Ipv4Address> NextHopTable::SelectDestinations() {
  std::set<Ipv4Address> destinations;
  {
    const std::scoped_lock lock(mutex_);
    destinations.swap(new_destinations_);
  }
  destinations.insert(kInternetDestination);
  auto entry = entries_.upper_bound(cursor_);
  const size_t recheck_count = std::exchange(has_outdated_entries_, false)
                                   ? entries_.size()
                                   : std::min(entries_.size(), kMaxRecheckCount);
  for (size_t count = 0; count < recheck_count; ++count, ++entry) {
    if (entry == entries_.end()) entry = entries_.begin();
    cursor_ = entry->first;
    destinations.insert(cursor_);
  }
  return {destinations.begin(), destinations.end()};
}

std::optional<NextHop> NextHopTable::ResolveDestination(io::NetlinkSocket& netlink,
                                                        Ipv4Address destination,
                                                        NeighborCache& cache) const {
  const Ipv4Address address = destination == kInternetDestination ? internet_address_ : destination;
  const absl::StatusOr<io::Route> route = io::FindRoute(netlink, address);
  if (!route.ok()) return std::nullopt;
  const io::Gateway gateway = route->gateway.value_or(address);
  const auto* neighbor = std::get_if<Ipv4Address>(&gateway);
  if (neighbor == nullptr) return std::nullopt;  // A worker sends to an IPv6 next hop.
  const auto [entry, is_new] = cache.try_emplace({route->interface_index, *neighbor});
  if (is_new) entry->second = ResolveNeighbor(*route, *neighbor);
  return entry->second;
}

std::optional<NextHop> NextHopTable::ResolveNeighbor(const io::Route& route,
                                                     Ipv4Address neighbor) const {
  const std::string name = route.GetInterfaceName();
  const absl::StatusOr<NextHop> output = find_output_(name);
  if (!output.ok()) return std::nullopt;
  const absl::StatusOr<io::NetworkInterface> interface = io::NetworkInterface::Open(name);
  if (!interface.ok()) return std::nullopt;
  const std::optional<io::Neighbor> entry = interface->FindNeighbor(neighbor);
  // The kernel sees none of the program's packets, so it would let a dynamic entry expire.
  if (!entry || !entry->is_static) interface->RefreshNeighbor(neighbor).IgnoreError();
  const absl::StatusOr<io::MacAddress> source = interface->GetMacAddress();
  if (!entry || !source.ok()) return std::nullopt;
  return NextHop{entry->address, *source, output->interface_index, output->vlan_id};
}

}  // namespace shardnat::bpf
