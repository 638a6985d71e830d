#include "load/checker/route_history.h"

#include <algorithm>

namespace shardnat::load {
namespace {

void SortByTime(std::vector<RouteRecord>& routes) {
  std::stable_sort(routes.begin(), routes.end(),
                   [](const auto& left, const auto& right) { return left.time < right.time; });
}

}  // namespace

RouteHistory::RouteHistory(const std::deque<RouteRecord>& routes) {
  std::vector<RouteRecord> sorted_routes(routes.begin(), routes.end());
  SortByTime(sorted_routes);
  for (const RouteRecord& route : sorted_routes) {
    std::vector<RouteRecord>& history = routes_by_base_[route.prefix.base];
    if (history.empty() || history.back().shard != route.shard) history.push_back(route);
  }
}

int RouteHistory::GetOwner(Ipv4Address address, Micros time) const {
  const std::vector<RouteRecord>* routes = FindRoutes(address);
  if (routes == nullptr) return kNoShard;
  const auto next = std::partition_point(routes->begin() + 1, routes->end(),
                                         [time](const auto& route) { return route.time <= time; });
  return std::prev(next)->shard;
}

std::vector<int> RouteHistory::GetOwners(Ipv4Address address, Interval interval) const {
  std::vector<int> owners = {GetOwner(address, interval.begin)};
  if (const std::vector<RouteRecord>* routes = FindRoutes(address)) {
    for (const RouteRecord& route : *routes) {
      if (route.time > interval.begin && route.time <= interval.end &&
          route.shard != owners.back()) {
        owners.push_back(route.shard);
      }
    }
  }
  return owners;
}

std::optional<Ipv4Prefix> RouteHistory::FindPrefix(Ipv4Address address) const {
  const std::vector<RouteRecord>* routes = FindRoutes(address);
  if (routes == nullptr) return std::nullopt;
  return routes->front().prefix;
}

std::map<Ipv4Address, size_t> RouteHistory::NumberPrefixes() const {
  std::map<Ipv4Address, size_t> indexes;
  for (const auto& [base, routes] : routes_by_base_) indexes.try_emplace(base, indexes.size());
  return indexes;
}

std::vector<RouteRecord> RouteHistory::GetChanges(Interval interval) const {
  std::vector<RouteRecord> changes;
  for (const auto& [base, routes] : routes_by_base_) {
    std::copy_if(routes.begin() + 1, routes.end(), std::back_inserter(changes),
                 [interval](const RouteRecord& route) { return interval.Contains(route.time); });
  }
  SortByTime(changes);
  return changes;
}

const std::vector<RouteRecord>* RouteHistory::FindRoutes(Ipv4Address address) const {
  const auto next = routes_by_base_.upper_bound(address);
  if (next == routes_by_base_.begin()) return nullptr;
  const std::vector<RouteRecord>& routes = std::prev(next)->second;
  return routes.front().prefix.Contains(address) ? &routes : nullptr;
}

}  // namespace shardnat::load
