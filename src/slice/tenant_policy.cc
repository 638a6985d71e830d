#include "slice/tenant_policy.h"

#include <algorithm>

namespace shardnat::slice {
namespace {

nat::IdleTimeouts ApplyTimeoutOverrides(const nat::IdleTimeouts& defaults,
                                        const store::TenantSettings& overrides) {
  nat::IdleTimeouts timeouts = defaults;
  timeouts.tcp_established = overrides.tcp_established_timeout.value_or(defaults.tcp_established);
  timeouts.tcp_opening = overrides.tcp_opening_timeout.value_or(defaults.tcp_opening);
  timeouts.tcp_closed = overrides.tcp_closed_timeout.value_or(defaults.tcp_closed);
  timeouts.tcp_half_closed = overrides.tcp_half_closed_timeout.value_or(defaults.tcp_half_closed);
  timeouts.udp = overrides.udp_timeout.value_or(defaults.udp);
  timeouts.icmp = overrides.icmp_timeout.value_or(defaults.icmp);
  return nat::ValidateIdleTimeouts(timeouts).ok() ? timeouts : defaults;
}

uint32_t ToMillisecondCount(Duration timeout) {
  static_assert(nat::kMaxTimeout / 1ms <= UINT32_MAX);
  return std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
}

}  // namespace

nat::TimeoutPolicy BuildTimeoutPolicy(const nat::IdleTimeouts& defaults,
                                      const TenantTable& tenants) {
  nat::TimeoutPolicy policy{.defaults = defaults};
  for (const auto& [id, record] : tenants) {
    const nat::IdleTimeouts timeouts = ApplyTimeoutOverrides(defaults, record.settings);
    if (timeouts != defaults) policy.by_tenant[id] = timeouts;
  }
  return policy;
}

tunnel::FlowTimeouts GetFlowTimeouts(const nat::Settings& settings, const TenantTable& tenants,
                                     TenantId tenant) {
  const store::TenantRecord* record = tenants.Find(tenant);
  const nat::IdleTimeouts timeouts =
      record == nullptr ? settings.timeouts
                        : ApplyTimeoutOverrides(settings.timeouts, record->settings);
  return {.tcp_opening_ms = ToMillisecondCount(timeouts.tcp_opening),
          .tcp_closed_ms = ToMillisecondCount(timeouts.tcp_closed),
          .tcp_half_closed_ms = ToMillisecondCount(timeouts.tcp_half_closed),
          .answered_dns_ms = ToMillisecondCount(std::min(timeouts.answered_dns, timeouts.udp)),
          .tcp_established_ms = ToMillisecondCount(timeouts.tcp_established),
          .udp_ms = ToMillisecondCount(timeouts.udp),
          .icmp_ms = ToMillisecondCount(timeouts.icmp),
          .outage_extension_ms = ToMillisecondCount(settings.outage_extension)};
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
