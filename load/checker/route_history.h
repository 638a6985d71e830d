#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "load/record/run_record.h"

namespace shardnat::load {

// The shard to which the fabric routed each public address, over time.
class RouteHistory {
 public:
  explicit RouteHistory(const std::deque<RouteRecord>& routes);

  // Returns kNoShard for an address that was never routed. A prefix's first route also covers the
  // time before it was sampled.
  int GetOwner(Ipv4Address address, Micros time) const;
  // The owners of `address` at any time in `interval`, including its end, in order.
  std::vector<int> GetOwners(Ipv4Address address, Interval interval) const;
  std::optional<Ipv4Prefix> FindPrefix(Ipv4Address address) const;
  // Maps the first address of each prefix to its index among them.
  std::map<Ipv4Address, size_t> NumberPrefixes() const;
  // The routes that replaced another next hop within `interval`, in order of time.
  std::vector<RouteRecord> GetChanges(Interval interval) const;

 private:
  const std::vector<RouteRecord>* FindRoutes(Ipv4Address address) const;

  std::map<Ipv4Address, std::vector<RouteRecord>> routes_by_base_;
};

}  // namespace shardnat::load
