#include "host/host_status.h"

#include <array>

namespace shardnat::host {

std::string_view GetName(HostCounter counter) {
  constexpr std::array kNames = {
      "packets_to_routers", "packets_to_vms", "redirects",     "acks_withheld",
      "copies_withheld",    "close_notices",  "socket_probes", "packets_to_agent",
  };
  static_assert(kNames.size() == ToNumber(HostCounter::kCount));
  return kNames.at(ToNumber(counter));
}

std::string_view GetName(HostDrop drop) {
  constexpr std::array kNames = {
      "not_attached",     "spoofed_source",      "wrong_recipient",       "vm_rate_limited",
      "vm_flow_limit",    "stale_device_packet", "malformed_packet",      "unsupported_packet",
      "packet_too_big",   "malformed_datagram",  "authentication_failed", "stale_packet",
      "agent_queue_full", "data_path_failed",
  };
  static_assert(kNames.size() == ToNumber(HostDrop::kCount));
  return kNames.at(ToNumber(drop));
}

std::string_view GetName(AttachmentState state) {
  constexpr std::array kNames = {
      "pending", "accepted", "rejected", "needs_refresh", "no_device",
  };
  return kNames.at(ToNumber(state));
}

}  // namespace shardnat::host
