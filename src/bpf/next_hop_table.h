#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/status/status.h"
#include "bpf/next_hop.h"
#include "io/route_lookup.h"

namespace shardnat::bpf {

// Keeps an XDP program's hash map of NextHops equal to the kernel's routes and neighbors. The
// program leaves the packets of a destination without an entry to a worker, and so to the kernel.
class NextHopTable {
 public:
  // Returns the device and VLAN of a NextHop for an interface, or why XDP cannot send on it.
  using OutputFinder = std::function<absl::StatusOr<NextHop>(const std::string& interface_name)>;

  struct Snapshot {
    absl::flat_hash_map<Ipv4Address, NextHop> entries;
    std::atomic<bool> is_outdated = false;
  };

  // The route of `internet_address` stands for kInternetDestination.
  NextHopTable(int map_descriptor, OutputFinder find_output, Ipv4Address internet_address)
      : map_descriptor_(map_descriptor),
        find_output_(std::move(find_output)),
        internet_address_(internet_address) {}

  // Any thread may call it. The entry follows a later Refresh().
  void AddDestination(Ipv4Address destination);
  // Resolves kInternetDestination, new destinations, and a bounded number of the others in turn.
  // After an entry has changed, the next call resolves all, because many can share its gateway.
  // Call it periodically, on one thread in the interfaces' network namespace.
  absl::Status Refresh();
  // Why the program cannot use the current route to the internet, or OK. Thread-safe.
  absl::Status GetInternetStatus() const;
  // The program's entries as of the last Refresh(). Thread-safe.
  std::shared_ptr<const Snapshot> GetSnapshot() const;

 private:
  using NeighborCache = std::map<std::pair<uint32_t, Ipv4Address>, std::optional<NextHop>>;

  void PublishSnapshot();
  std::vector<Ipv4Address> SelectDestinations();
  absl::Status CheckInternetRoute(io::NetlinkSocket& netlink) const;
  std::optional<NextHop> ResolveDestination(io::NetlinkSocket& netlink, Ipv4Address destination,
                                            NeighborCache& cache) const;
  std::optional<NextHop> ResolveNeighbor(const io::Route& route, Ipv4Address neighbor) const;

  const int map_descriptor_;
  const OutputFinder find_output_;
  const Ipv4Address internet_address_;
  mutable std::mutex mutex_;
  absl::Status internet_status_;                                       // Guarded by `mutex_`.
  std::set<Ipv4Address> new_destinations_;                             // Guarded by `mutex_`.
  std::shared_ptr<Snapshot> snapshot_ = std::make_shared<Snapshot>();  // Guarded by `mutex_`.
  bool has_unpublished_changes_ = false;
  std::map<Ipv4Address, std::optional<NextHop>> entries_;
  Ipv4Address cursor_;
  bool has_outdated_entries_ = false;
};

}  // namespace shardnat::bpf
