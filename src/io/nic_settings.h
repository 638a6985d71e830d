#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace shardnat::io {

// The kernel's name of what `ethtool -K` calls rxvlan.
inline constexpr std::string_view kVlanStrippingFeature = "rx-vlan-hw-parse";

// What ethtool reports about a device. A field that its driver does not report keeps its default.
struct NicSettings {
  std::string driver;
  uint32_t channel_count = 0;  // Combined channels.
  uint32_t max_channel_count = 0;
  bool hashes_udp_ports = true;  // Whether RSS does, for IPv4.
  std::set<std::string, std::less<>> active_features;
  std::set<std::string, std::less<>> changeable_features;
};

// `name` is a device of the current network namespace.
absl::StatusOr<NicSettings> ReadNicSettings(const std::string& name);

// Turns off those of `features`, by the kernel's names, that the device has.
absl::Status DisableFeatures(const std::string& name, const std::set<std::string>& features);

// Makes the device leave VLAN tags in received frames. Needs CAP_NET_ADMIN if it strips them.
absl::Status DisableVlanStripping(const std::string& name);

}  // namespace shardnat::io
