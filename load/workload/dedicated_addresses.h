#pragma once

// Each tenant has one address of the pool that is its own while it has a dedicated address.

#include <optional>

#include "base/address.h"
#include "load/workload/workload.h"

namespace shardnat::load {

// Returns nullopt if no tenant of `workload` ever has a dedicated address.
std::optional<Ipv4Prefix> GetDedicatedPool(const Workload& workload);

// Consecutive tenants are spread over the blocks of `pool`.
inline Ipv4Address GetDedicatedAddress(Ipv4Prefix pool, uint32_t tenant_index) {
  constexpr uint32_t kOddMultiplier = 0x9e37'79b9;
  return {pool.base.value +
          (tenant_index * kOddMultiplier) % static_cast<uint32_t>(pool.GetAddressCount())};
}

}  // namespace shardnat::load
