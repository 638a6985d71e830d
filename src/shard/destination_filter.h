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

  void SetPrefixes(const std::vector<Ipv4Prefix>& prefixes) {
    has_changed_ |= std::exchange(prefixes_, prefixes) != prefixes;
  }
  void AddNodeAddress(Ipv4Address address) {
    has_changed_ |= node_addresses_.insert(address.value).second && !IsInPrefix(address);
  }
  // Whether IsBlocked() may have changed since the last call.
  bool TakeChange() { return std::exchange(has_changed_, false); }

 private:
  bool IsInPrefix(Ipv4Address address) const {
    return std::ranges::any_of(prefixes_,
                               [&](Ipv4Prefix prefix) { return prefix.Contains(address); });
  }

  std::vector<Ipv4Prefix> prefixes_;
  absl::flat_hash_set<uint32_t> node_addresses_;
  bool has_changed_ = false;
};

}  // namespace shardnat::shard
