#include "server/tap_device.h"

#include "base/status.h"
#include "io/link_lookup.h"
#include "io/network_interface.h"

namespace shardnat::server {

absl::StatusOr<uint32_t> FindTapDevice(const config::VmDeviceConfig& device,
                                       Ipv4Address underlay_address) {
  if (if_nametoindex(device.name.c_str()) == 0) {
    return MakeError(absl::StatusCode::kNotFound, "device {} does not exist", device.name);
  }
  ASSIGN_OR_RETURN(const io::LinkStack stack, io::FindLinkStack(device.name));
  const io::Link& link = stack.device;
  if (!link.is_tap_or_veth || stack.vlan_id != 0) {
    return MakeInvalidArgument("{} is not a TAP or veth device", device.name);
  }
  if (io::FindInterfaceOfAddress(underlay_address).value_or("") == device.name) {
    return MakeInvalidArgument("{} is the host's underlay device", device.name);
  }
  for (const Ipv4Prefix prefix : device.local_prefixes) {
    // Behind a switch, the same addresses may be those of a private network.
    if (link.has_master || !prefix.Contains(underlay_address)) continue;
    return MakeInvalidArgument(
        "the local prefix {} contains the host's underlay address {}, and {} has no bridge",
        ToString(prefix), ToString(underlay_address), device.name);
  }
  return link.index;
}

}  // namespace shardnat::server
