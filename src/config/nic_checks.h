#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "io/link_lookup.h"
#include "io/nic_settings.h"

namespace shardnat::config {

using Warnings = std::vector<std::string>;

// How a node's XDP program would use one NIC.
struct NicUsage {
  bool carries_tunnel = false;
  bool has_vlan = false;
  bool receives_redirects = false;
  uint32_t cpu_count = 1;
};

// These fail if a driver is known to refuse the program. Only the start can find other refusals,
// because a trial would reset the link.
absl::Status CheckBond(const io::Link& bond);
absl::StatusOr<Warnings> CheckNic(const io::Link& link, const io::NicSettings& settings,
                                  const NicUsage& usage);
// For all devices beneath the two interfaces. `uplink_name` may be empty.
absl::StatusOr<Warnings> CheckXdpInterfaces(const std::string& underlay_name,
                                            const std::string& uplink_name);

}  // namespace shardnat::config
