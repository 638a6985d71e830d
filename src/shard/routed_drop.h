#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/ids.h"

namespace shardnat::shard {

// Why a worker drops a datagram or a packet on the routed data path.
enum class RoutedDrop : uint8_t {
  kMalformedDatagram,
  kUnauthenticDatagram,
  kSupersededAttachment,
  kBlockedDestination,
  kStalePacket,
  kUnknownVm,
  kNoRouter,
  kCount,
};

inline std::string_view GetName(RoutedDrop drop) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"malformed_datagram", "unauthentic_datagram", "superseded_attachment", "blocked_destination",
       "stale_packet", "unknown_vm", "no_router"});
  static_assert(kNames.size() == ToNumber(RoutedDrop::kCount));
  return kNames[ToNumber(drop)];
}

}  // namespace shardnat::shard
