#include "load/workload/dedicated_addresses.h"

#include <algorithm>
#include <bit>

namespace shardnat::load {

std::optional<Ipv4Prefix> GetDedicatedPool(const Workload& workload) {
  if (std::ranges::none_of(workload.tenant_groups, &TenantGroup::is_dedicated) &&
      std::ranges::count(workload.events, Action::kAllocateAddresses, &WorkloadEvent::action) ==
          0) {
    return std::nullopt;
  }
  uint32_t tenant_count = 0;
  for (const TenantGroup& group : workload.tenant_groups) tenant_count += group.tenant_count;
  return Ipv4Prefix{Ipv4Address::FromOctets(198, 18, 128, 0),
                    static_cast<uint8_t>(32 - std::bit_width(tenant_count - 1))};
}

}  // namespace shardnat::load
