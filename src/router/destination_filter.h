#pragma once

#include <algorithm>
#include <vector>

#include "packet/special_address.h"
#include "router/router_config.h"

namespace shardnat::router {

// The destinations that tenant packets must not reach.
class DestinationFilter {
 public:
  explicit DestinationFilter(const RouterConfig& config);

  bool IsBlocked(Ipv4Address address) const {
    if (packet::IsSpecialPurposeAddress(address)) return true;
    const auto next = std::ranges::upper_bound(prefixes_, address, {}, &Ipv4Prefix::base);
    return next != prefixes_.begin() && std::prev(next)->Contains(address);
  }

  const std::vector<Ipv4Prefix>& GetPrefixes() const { return prefixes_; }

 private:
  std::vector<Ipv4Prefix> prefixes_;  // Ordered and disjoint.
};

}  // namespace shardnat::router
