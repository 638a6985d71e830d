#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "bpf/next_hop.h"
#include "io/route_lookup.h"

namespace shardnat::bpf {

// Keeps an XDP program's hash map of NextHops equal to the kernel's routes and neighbors. The
// program leaves the packets of a destination without an entry to a worker, and so to the kernel.
class NextHopTable {
 public:
  // Only routes through `interface_names`, which must be able to send XDP frames, get an entry.
  // The route of `internet_address` stands for kInternetDestination.
  NextHopTable(int map_descriptor, std::set<std::string> interface_names,
               Ipv4Address internet_address)
      : map_descriptor_(map_descriptor),
        interface_names_(std::move(interface_names)),
        internet_address_(internet_address) {}

  // Any thread may call it. The entry follows a later Refresh().
  void AddDestination(Ipv4Address destination);
  // Resolves kInternetDestination, new destinations, and a bounded number of the others in turn.
  // After an entry has changed, the next call resolves all, because many can share its gateway.
  // Call it periodically, on one thread in the interfaces' network namespace.
  absl::Status Refresh();

 private:
  using NeighborCache = std::map<std::pair<uint32_t, Ipv4Address>, std::optional<NextHop>>;

  std::vector<Ipv4Address> SelectDestinations();
  std::optional<NextHop> ResolveDestination(io::NetlinkSocket& netlink, Ipv4Address destination,
                                            NeighborCache& cache) const;
  std::optional<NextHop> ResolveNeighbor(const io::Route& route, Ipv4Address neighbor) const;

  const int map_descriptor_;
  const std::set<std::string> interface_names_;
  const Ipv4Address internet_address_;
  std::mutex mutex_;
  std::set<Ipv4Address> new_destinations_;  // Guarded by `mutex_`.
  std::map<Ipv4Address, std::optional<NextHop>> entries_;
  Ipv4Address cursor_;
  bool has_outdated_entries_ = false;
};

}  // namespace shardnat::bpf
