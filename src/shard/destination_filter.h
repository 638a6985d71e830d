#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "base/address.h"

namespace shardnat::shard {

// The destinations that tenants must not reach: the configured prefixes, and the address of every
// shard and host that the worker has known since it started.
class DestinationFilter {
 public:
  bool IsBlocked(Ipv4Address address) const {
    return IsInPrefix(address) || node_addresses_.contains(address.value);
  }

  void SetPrefixes(std::vector<Ipv4Prefix> prefixes) {
    std::ranges::sort(prefixes);  // A prefix then precedes those that it contains.
    std::vector<Ipv4Prefix> outermost;
    for (const Ipv4Prefix prefix : prefixes) {
      if (outermost.empty() || !outermost.back().Contains(prefix.base)) outermost.push_back(prefix);
    }
    has_changed_ |= outermost != prefixes_;
    prefixes_ = std::move(outermost);
  }
  void AddNodeAddress(Ipv4Address address) {
    has_changed_ |= node_addresses_.insert(address.value).second && !IsInPrefix(address);
  }
  // Whether IsBlocked() may have changed since the last call.
  bool TakeChange() { return std::exchange(has_changed_, false); }

 private:
  bool IsInPrefix(Ipv4Address address) const {
    const auto next = std::ranges::upper_bound(prefixes_, address, {}, &Ipv4Prefix::base);
    return next != prefixes_.begin() && std::prev(next)->Contains(address);
  }

  std::vector<Ipv4Prefix> prefixes_;  // Sorted and disjoint.
  absl::flat_hash_set<uint32_t> node_addresses_;
  bool has_changed_ = false;
};

}  // namespace shardnat::shard
