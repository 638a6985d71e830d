#pragma once

// The names of tenants' settings, for the command line and the API.

#include <array>

#include "nat/settings.h"
#include "operations/tenants.h"

namespace shardnat::operations {

inline constexpr uint64_t kMaxTenantLimit = UINT32_MAX;
inline constexpr Duration kMinTenantTimeout = 1s;

template <typename Value>
struct SettingDefinition {
  const char* name;
  std::optional<Value> store::TenantSettings::*field;
  const char* description;
};

inline constexpr std::array<SettingDefinition<uint64_t>, 2> kTenantLimits = {{
    {"session_cap", &store::TenantSettings::session_cap, "Sessions in the whole cluster"},
    {"new_flow_rate", &store::TenantSettings::new_flow_rate,
     "New flows per second in the whole cluster"},
}};

inline constexpr std::array<SettingDefinition<Duration>, 6> kTenantTimeouts = {{
    {"tcp_established_timeout", &store::TenantSettings::tcp_established_timeout,
     "Idle timeout of established TCP"},
    {"tcp_half_closed_timeout", &store::TenantSettings::tcp_half_closed_timeout,
     "Idle timeout of TCP with a FIN in one direction; by default that of established TCP"},
    {"tcp_opening_timeout", &store::TenantSettings::tcp_opening_timeout,
     "Idle timeout of TCP handshakes"},
    {"tcp_closed_timeout", &store::TenantSettings::tcp_closed_timeout,
     "Idle timeout of closed TCP"},
    {"udp_timeout", &store::TenantSettings::udp_timeout, "Idle timeout of UDP"},
    {"icmp_timeout", &store::TenantSettings::icmp_timeout, "Idle timeout of ICMP echo"},
}};

// The format is in docs/tenants.md.
nlohmann::json ToJson(TenantId tenant, const store::TenantSettings& settings);
nlohmann::json ToJson(TenantId tenant, TenantUsage usage);

}  // namespace shardnat::operations
