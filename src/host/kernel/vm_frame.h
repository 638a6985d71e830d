#pragma once

// Only for BPF programs: which of a VM's Ethernet frames are for the gateway.

#include "host/kernel/kernel_tables.h"
#include "host/kernel/socket_buffer.h"

namespace shardnat::host {

// No TC action has this value.
inline constexpr int kForwardToGateway = 1000;

// Takes an untrusted frame of the VM on `device`. Returns kForwardToGateway for an IPv4 packet that
// the gateway must take, and otherwise the frame's TC action.
inline int ClassifyVmFrame(const SocketBuffer& frame, VmDeviceEntry& device,
                           PacketCounters& counters) {
  uint64_t source = 0;
  // A redirect would put the VM's VLAN tag on the underlay's frame.
  if (frame.context().vlan_present != 0 || frame.context().protocol != htobe16(ETH_P_IP) ||
      !frame.CopyBytes<ETH_ALEN>(ETH_ALEN, ETH_ALEN, &source)) {
    counters.Add(HostDrop::kUnsupportedPacket);
    return TC_ACT_SHOT;
  }
  if (device.mac_address != source) tunnel::StoreShared(device.mac_address, source);
  return kForwardToGateway;
}

}  // namespace shardnat::host
