#pragma once

#include <optional>
#include <vector>

#include "absl/status/status.h"
#include "base/ids.h"
#include "tunnel/slice_addresses.h"
#include "wire/keys.h"
#include "wire/link_settings.h"
#include "wire/peer.h"

namespace shardnat::host {

// For each VM. It may send one second's worth of a rate in a burst.
struct VmLimits {
  uint32_t packet_rate = 4'000'000;
  uint32_t first_packet_rate = 50'000;  // Of packets that may open a session.
  // Of entries in the host's table. A finished flow keeps its entry until its session has ended.
  uint32_t flow_count = 1'000'000;
};

struct HostConfig {
  HostId id{};
  std::vector<wire::RouterAddress> routers;
  std::optional<tunnel::SliceAddresses>
      slice_addresses;      // On the BGP fabric, instead of `routers`.
  wire::KeyRing host_keys;  // See wire::DeriveNodeKeys().
  wire::LinkSettings link;
  // Each map but the first is fetched after a random delay of up to this duration.
  Duration map_delay = 0s;
  VmLimits vm_limits;
};

absl::Status ValidateHostConfig(const HostConfig& config);

}  // namespace shardnat::host
