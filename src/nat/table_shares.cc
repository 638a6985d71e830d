#include "nat/table_shares.h"

#include "base/check.h"

namespace shardnat::nat {

TableShares::TableShares(uint32_t max_session_count)
    : large_session_count_(max_session_count / kMaxLargeTenantCount + 1) {}

void TableShares::AddSession(TenantId tenant) {
  ++total_count_;
  if (++session_counts_[tenant] == large_session_count_) large_tenants_.insert(tenant);
}

void TableShares::RemoveSession(TenantId tenant) {
  const auto entry = session_counts_.find(tenant);
  SHARDNAT_CHECK(entry != session_counts_.end());
  --total_count_;
  if (entry->second == large_session_count_) large_tenants_.erase(tenant);
  if (--entry->second == 0) session_counts_.erase(entry);
}

std::vector<TenantId> TableShares::ListTenantsOverShare(int64_t free_count) const {
  const int64_t share = kAlpha * free_count;
  if (total_count_ < share) return {};
  std::vector<TenantId> tenants;
  for (const TenantId tenant : large_tenants_) {
    // Tables that are being erased can raise the total above `max_session_count`.
    if (tenants.size() == kMaxLargeTenantCount) break;
    if (session_counts_.at(tenant) >= share) tenants.push_back(tenant);
  }
  return tenants;
}

}  // namespace shardnat::nat
