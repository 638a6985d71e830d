#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace shardnat::nat {

// Why a session has ended. Flow logs store these values, so a new one goes at the end.
enum class EndReason : uint8_t {
  kUnknown,  // In the logs of releases up to 0.6.0.
  kClosed,   // The VM's host has seen the end of the connection or DNS exchange.
  kIdleTimeout,
  kVmUnreachable,
  kVmDetached,
  kDeleted,    // By `session delete`.
  kAbandoned,  // Its first packet was dropped while it waited for the buddy.
  kCount,
};

constexpr std::string_view GetName(EndReason reason) {
  constexpr std::array kNames = {"unknown",     "closed",  "idle_timeout", "vm_unreachable",
                                 "vm_detached", "deleted", "abandoned"};
  return kNames[reason < EndReason::kCount ? static_cast<size_t>(reason) : 0];
}

}  // namespace shardnat::nat
