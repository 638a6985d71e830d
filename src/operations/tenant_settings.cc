#include "operations/tenant_settings.h"

#include <fmt/format.h>

#include "slice/counter_names.h"

namespace shardnat::operations {

using nlohmann::json;
using store::TenantSettings;

json ToJson(TenantId tenant, const TenantSettings& settings) {
  json result = {{"id", tenant}};
  for (const auto& [name, field, description] : kTenantLimits) {
    result[name] = settings.*field ? json(*(settings.*field)) : json();
  }
  for (const auto& [name, field, description] : kTenantTimeouts) {
    result[fmt::format("{}_s", name)] =
        settings.*field ? json(ToSeconds(*(settings.*field))) : json();
  }
  return result;
}

json ToJson(TenantId tenant, TenantUsage usage) {
  Counters<slice::Refusal>().AddTo(usage.refused);  // Every reason appears, even with no traffic.
  json result = ToJson(tenant, usage.settings);
  result.update({{"session_count", usage.session_count},
                 {"quarantined_port_count", usage.quarantined_port_count},
                 {"refused", usage.refused}});
  return result;
}

}  // namespace shardnat::operations
