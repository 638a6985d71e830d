#include "router/destination_filter.h"

namespace shardnat::router {

DestinationFilter::DestinationFilter(const RouterConfig& config) {
  std::vector<Ipv4Prefix> blocked = config.blocked_destinations;
  for (const wire::RouterAddress& router : config.routers)
    blocked.push_back({router.endpoint.address});
  std::ranges::sort(blocked);  // A prefix precedes the prefixes that it contains.
  for (const Ipv4Prefix prefix : blocked) {
    if (prefixes_.empty() || !prefixes_.back().Contains(prefix.base)) prefixes_.push_back(prefix);
  }
}

}  // namespace shardnat::router
