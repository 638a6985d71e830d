#include "server/tap_device.h"

#include "base/status.h"
#include "io/link_lookup.h"

namespace shardnat::server {

absl::Status CheckTapDevice(const config::VmDeviceConfig& device, uint32_t interface_index,
                            Ipv4Address underlay_address) {
  if (interface_index == 0) {
    return MakeError(absl::StatusCode::kNotFound, "device {} does not exist", device.name);
  }
  ASSIGN_OR_RETURN(const io::Link link, io::FindLink(interface_index));
  if (!link.is_tap_or_veth) {
    return MakeInvalidArgument("{} is not a TAP or veth device", device.name);
  }
  ASSIGN_OR_RETURN(const bool is_underlay, io::HasAddress(interface_index, underlay_address));
  if (is_underlay) {
    return MakeInvalidArgument("{} is the host's underlay device", device.name);
  }
  for (const Ipv4Prefix prefix : device.local_prefixes) {
    // Behind a switch, the same addresses may be those of a private network.
    if (link.has_master || !prefix.Contains(underlay_address)) continue;
    return MakeInvalidArgument(
        "the local prefix {} contains the host's underlay address {}, and {} has no bridge",
        ToString(prefix), ToString(underlay_address), device.name);
  }
  return absl::OkStatus();
}

}  // namespace shardnat::server
