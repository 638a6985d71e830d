#include "slice/tenant_policy.h"

#include <algorithm>

namespace shardnat::slice {

nat::IdleTimeouts ApplyTimeoutOverrides(nat::IdleTimeouts defaults,
                                        const store::TenantSettings& overrides) {
  nat::IdleTimeouts timeouts = defaults;
  timeouts.tcp_established = overrides.tcp_established_timeout.value_or(defaults.tcp_established);
  timeouts.tcp_opening = overrides.tcp_opening_timeout.value_or(defaults.tcp_opening);
  timeouts.tcp_closed = overrides.tcp_closed_timeout.value_or(defaults.tcp_closed);
  timeouts.udp = overrides.udp_timeout.value_or(defaults.udp);
  timeouts.icmp = overrides.icmp_timeout.value_or(defaults.icmp);
  return timeouts;
}

nat::TimeoutPolicy BuildTimeoutPolicy(const nat::IdleTimeouts& defaults,
                                      const TenantTable& tenants) {
  nat::TimeoutPolicy policy{.defaults = defaults};
  for (const auto& [id, record] : tenants) {
    const nat::IdleTimeouts timeouts = ApplyTimeoutOverrides(defaults, record.settings);
    if (timeouts != defaults && nat::ValidateIdleTimeouts(timeouts).ok()) {
      policy.by_tenant[id] = timeouts;
    }
  }
  return policy;
}

nat::IdleTimeouts GetLongestTimeouts(const nat::TimeoutPolicy& policy) {
  using nat::IdleTimeouts;
  IdleTimeouts longest = policy.defaults;
  for (const auto& [tenant, timeouts] : policy.by_tenant) {
    for (const auto member : {&IdleTimeouts::tcp_established, &IdleTimeouts::tcp_opening,
                              &IdleTimeouts::tcp_closed, &IdleTimeouts::udp, &IdleTimeouts::icmp}) {
      longest.*member = std::max(longest.*member, timeouts.*member);
    }
  }
  return longest;
}

TenantChanges CompareTenants(const TenantTable& old_tenants, const TenantTable& tenants) {
  TenantChanges changes;
  tenants.VisitChangesSince(old_tenants, [&](const auto* old_record, const auto* new_record) {
    const auto old_settings = old_record ? old_record->settings : store::TenantSettings{};
    auto settings = new_record ? new_record->settings : store::TenantSettings{};
    const quota::Limits limits{settings.session_cap, settings.new_flow_rate};
    if (limits != quota::Limits{old_settings.session_cap, old_settings.new_flow_rate}) {
      changes.limits[(new_record ? new_record : old_record)->id] = limits;
    }
    settings.session_cap = old_settings.session_cap;
    settings.new_flow_rate = old_settings.new_flow_rate;
    changes.have_timeouts_changed |= settings != old_settings;
  });
  return changes;
}

}  // namespace shardnat::slice
