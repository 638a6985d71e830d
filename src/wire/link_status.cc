#include "wire/link_status.h"

#include <array>

namespace shardnat::wire {

uint8_t GetProtocolVersion() {
  // With its own section, the upgrade test can make a build of the next version from this one.
  [[gnu::section(".protocol_version")]] static const volatile uint8_t kProtocolVersion = 5;
  return kProtocolVersion;
}

std::string_view GetName(LinkState state) {
  constexpr std::array kNames = {
      "up", "degraded", "one_way", "down", "key_mismatch", "version_mismatch",
  };
  return kNames.at(ToNumber(state));
}

std::string_view GetName(LinkCounter counter) {
  constexpr std::array kNames = {
      "datagrams_sent", "datagrams_received", "handshakes",
      "link_failures",  "frames_replayed",    "replay_ring_overflows",
  };
  static_assert(kNames.size() == ToNumber(LinkCounter::kCount));
  return kNames.at(ToNumber(counter));
}

std::string_view GetName(LinkDrop drop) {
  constexpr std::array kNames = {
      "malformed_datagram", "version_mismatch",     "authentication_failed", "replayed_datagram",
      "unexpected_peer",    "link_not_established", "oversize_frame",
  };
  static_assert(kNames.size() == ToNumber(LinkDrop::kCount));
  return kNames.at(ToNumber(drop));
}

}  // namespace shardnat::wire
