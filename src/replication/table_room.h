#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"

namespace shardnat::replication {

// Whose new sessions a worker's tables take, besides those that are in transit to it.
struct TableRoom {
  bool is_full = false;
  std::vector<TenantId> tenants_over_share{};  // At most 255.

  bool Admits(TenantId tenant) const {
    return !is_full && std::ranges::find(tenants_over_share, tenant) == tenants_over_share.end();
  }
};

}  // namespace shardnat::replication
