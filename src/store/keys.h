#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"

namespace shardnat::store {

inline constexpr std::string_view kKeyPrefix = "/shardnat/";
inline constexpr std::string_view kMapKey = "/shardnat/map";
inline constexpr std::string_view kRegistrationKeyPrefix = "/shardnat/registrations/";
inline constexpr std::string_view kIntentKeyPrefix = "/shardnat/intents/";
inline constexpr std::string_view kSliceKeyPrefix = "/shardnat/slices/";
inline constexpr std::string_view kReleaseKeyPrefix = "/shardnat/releases/";
inline constexpr std::string_view kHostKeyPrefix = "/shardnat/hosts/";
inline constexpr std::string_view kAddressPoolKeyPrefix = "/shardnat/address_pools/";
// These must sort last, in this order, so that one range can list everything else.
inline constexpr std::string_view kTenantKeyPrefix = "/shardnat/tenants/";
inline constexpr std::string_view kTokenKeyPrefix = "/shardnat/tokens/";
inline constexpr std::string_view kRuleKeyPrefix = "/shardnat/traffic_rules/";
inline constexpr std::string_view kAddressKeyPrefix = "/shardnat/used_addresses/";
inline constexpr std::string_view kReservationKeyPrefix = "/shardnat/vm_addresses/";
inline constexpr std::string_view kVmPageKeyPrefix = "/shardnat/vms/";

template <typename Id>
std::string MakeKey(std::string_view prefix, Id id) {
  return std::string(prefix) + std::to_string(ToNumber(id));
}

inline std::string GetRegistrationKey(ShardId id) { return MakeKey(kRegistrationKeyPrefix, id); }
inline std::string GetIntentKey(ShardId id) { return MakeKey(kIntentKeyPrefix, id); }
inline std::string GetSliceKey(SliceId id) { return MakeKey(kSliceKeyPrefix, id); }
inline std::string GetReleaseKey(SliceId id) { return MakeKey(kReleaseKeyPrefix, id); }
inline std::string GetHostKey(HostId id) { return MakeKey(kHostKeyPrefix, id); }
inline std::string GetTenantKey(TenantId id) { return MakeKey(kTenantKeyPrefix, id); }

}  // namespace shardnat::store
