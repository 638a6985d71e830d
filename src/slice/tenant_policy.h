#pragma once

// Converts the store's tenant records to the forms that the table and the quotas use.

#include "nat/settings.h"
#include "quota/quota_manager.h"
#include "store/cluster_state.h"
#include "tunnel/close_notice.h"

namespace shardnat::slice {

using TenantTable = store::RecordTable<store::TenantRecord>;

// A tenant whose timeouts are invalid gets `defaults`.
nat::TimeoutPolicy BuildTimeoutPolicy(const nat::IdleTimeouts& defaults,
                                      const TenantTable& tenants);

// The timeouts that BuildTimeoutPolicy() gives `tenant`, for its hosts.
tunnel::FlowTimeouts GetFlowTimeouts(const nat::Settings& settings, const TenantTable& tenants,
                                     TenantId tenant);

// Returns the maximum of each timeout over all tenants.
nat::IdleTimeouts GetLongestTimeouts(const nat::TimeoutPolicy& policy);

struct TenantChanges {
  quota::LimitsByTenant limits;  // Only those that differ.
  bool have_timeouts_changed = false;
};

TenantChanges CompareTenants(const TenantTable& old_tenants, const TenantTable& tenants);

}  // namespace shardnat::slice
