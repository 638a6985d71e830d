#pragma once

// Converts the store's tenant records to the forms that the table and the quotas use.

#include "nat/settings.h"
#include "quota/quota_manager.h"
#include "store/cluster_state.h"

namespace shardnat::slice {

using TenantTable = store::RecordTable<store::TenantRecord>;

nat::IdleTimeouts ApplyTimeoutOverrides(nat::IdleTimeouts defaults,
                                        const store::TenantSettings& overrides);

// A tenant whose timeouts are invalid gets `defaults`.
nat::TimeoutPolicy BuildTimeoutPolicy(const nat::IdleTimeouts& defaults,
                                      const TenantTable& tenants);

// Returns the maximum of each timeout over all tenants.
nat::IdleTimeouts GetLongestTimeouts(const nat::TimeoutPolicy& policy);

struct TenantChanges {
  quota::LimitsByTenant limits;  // Only those that differ.
  bool have_timeouts_changed = false;
};

TenantChanges CompareTenants(const TenantTable& old_tenants, const TenantTable& tenants);

}  // namespace shardnat::slice
