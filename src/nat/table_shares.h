#pragma once

#include <cstdint>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "base/ids.h"

namespace shardnat::nat {

// The tenants' fair shares of one worker's session tables, owned and replicated together. As with
// ports, a tenant may hold a multiple of what remains free.
class TableShares {
 public:
  // A lone tenant gets 32/33 of the room, which at the default capacity is more than its ports.
  static constexpr int64_t kAlpha = 32;
  // A tenant with less than this part of the tables is within its share. That bounds the result of
  // ListTenantsOverShare(), which is part of each ack.
  static constexpr uint32_t kMaxLargeTenantCount = 128;

  explicit TableShares(uint32_t max_session_count);

  void PrefetchTenant(TenantId tenant) const { session_counts_.prefetch(tenant); }
  void AddSession(TenantId tenant);
  void RemoveSession(TenantId tenant);

  // The sorted tenants that may take none of the `free_count` remaining sessions.
  std::vector<TenantId> ListTenantsOverShare(int64_t free_count) const;

 private:
  const uint32_t large_session_count_;
  int64_t total_count_ = 0;
  absl::flat_hash_map<TenantId, uint32_t> session_counts_;  // None is 0.
  absl::btree_set<TenantId> large_tenants_;  // Those with at least `large_session_count_`.
};

}  // namespace shardnat::nat
