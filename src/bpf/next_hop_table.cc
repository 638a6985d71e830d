#include "bpf/next_hop_table.h"

#include <arpa/inet.h>
#include <bpf/bpf.h>
#include <linux/rtnetlink.h>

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
    entry = next_hop;
  }
  return absl::OkStatus();
}

std::vector<Ipv4Address> NextHopTable::SelectDestinations() {
  std::set<Ipv4Address> destinations;
  {
    const std::scoped_lock lock(mutex_);
    destinations.swap(new_destinations_);
  }
  destinations.insert(kInternetDestination);
  auto entry = entries_.upper_bound(cursor_);
  for (size_t count = 0; count < std::min(entries_.size(), kMaxRecheckCount); ++count, ++entry) {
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
  mnl_attr_put_u32(
      netlink.BeginRequest(RTM_GETROUTE, 0, rtmsg{.rtm_family = AF_INET, .rtm_dst_len = 32}),
      RTA_DST, htonl(address.value));
  std::pair<uint32_t, Ipv4Address> route;
  const absl::Status status = netlink.SendRequest("no route", [&](const nlmsghdr& reply) {
    const auto gateway = io::FindUint32Attribute(reply, sizeof(rtmsg), RTA_GATEWAY);
    route = {io::FindUint32Attribute(reply, sizeof(rtmsg), RTA_OIF).value_or(0),
             gateway ? Ipv4Address{ntohl(*gateway)} : address};
  });
  if (!status.ok()) return std::nullopt;
  const auto [entry, is_new] = cache.try_emplace(route);
  if (is_new) entry->second = ResolveNeighbor(route.first, route.second);
  return entry->second;
}

std::optional<NextHop> NextHopTable::ResolveNeighbor(uint32_t interface_index,
                                                     Ipv4Address neighbor) const {
  std::array<char, IF_NAMESIZE> name{};
  if (if_indextoname(interface_index, name.data()) == nullptr ||
      !interface_names_.contains(name.data())) {
    return std::nullopt;
  }
  const absl::StatusOr<io::NetworkInterface> interface = io::NetworkInterface::Open(name.data());
  if (!interface.ok()) return std::nullopt;
  const std::optional<io::Neighbor> entry = interface->FindNeighbor(neighbor);
  // The kernel sees none of the program's packets, so it would let a dynamic entry expire.
  if (!entry || !entry->is_static) interface->RefreshNeighbor(neighbor).IgnoreError();
  const absl::StatusOr<io::MacAddress> source = interface->GetMacAddress();
  if (!entry || !source.ok()) return std::nullopt;
  return NextHop{entry->address, *source, interface_index};
}

}  // namespace shardnat::bpf
