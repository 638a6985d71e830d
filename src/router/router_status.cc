#include "router/router_status.h"

#include <array>

namespace shardnat::router {

std::string_view GetName(RouterCounter counter) {
  constexpr std::array kNames = {
      "frames_to_shards", "frames_to_hosts", "packets_to_uplink",       "frames_to_peer_routers",
      "frames_held",      "payloads_stored", "payload_store_overflows",
  };
  static_assert(kNames.size() == ToNumber(RouterCounter::kCount));
  return kNames.at(ToNumber(counter));
}

std::string_view GetName(RouterDrop drop) {
  constexpr std::array kNames = {
      "fenced_packet",
      "fenced_announcement",
      "forbidden_frame",
      "malformed_message",
      "invalid_attachment",
      "not_attached",
      "spoofed_source",
      "blocked_destination",
      "no_route",
      "no_uplink",
      "vm_unreachable",
      "hold_queue_full",
      "shard_congested",
      "truncated_packet",
      "payload_unreachable",
      "payload_released",
      "router_overload_syn",
      "router_overload_repeated_syn",
      "router_overload_flood",
  };
  static_assert(kNames.size() == ToNumber(RouterDrop::kCount));
  return kNames.at(ToNumber(drop));
}

}  // namespace shardnat::router
