#include "slice/tenant_policy.h"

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

quota::LimitsByTenant CollectLimits(const TenantTable& tenants) {
  quota::LimitsByTenant limits_by_tenant;
  for (const auto& [id, record] : tenants) {
    const quota::Limits limits{record.settings.session_cap, record.settings.new_flow_rate};
    if (limits != quota::Limits{}) limits_by_tenant[id] = limits;
  }
  return limits_by_tenant;
}

}  // namespace shardnat::slice
