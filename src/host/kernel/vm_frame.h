#pragma once

// Only for BPF programs: applies datapath/vm_frame_rules.h to a VM's frames.

#include <linux/if_packet.h>

#include "host/kernel/kernel_tables.h"
#include "host/kernel/socket_buffer.h"

namespace shardnat::host {

// No TC action has this value.
inline constexpr int kForwardToGateway = 1000;

// Takes an untrusted frame of the VM on `device`. Returns kForwardToGateway for an IPv4 packet that
// the gateway must take, and otherwise the frame's TC action.
inline int ClassifyVmFrame(const SocketBuffer& frame, VmDeviceEntry& device, FrameHead& head,
                           PacketCounters& counters) {
  using enum FrameHead::Class;
  constexpr uint64_t kSize = FrameHead::kSize;
  head = {};
  const uint64_t size = frame.GetSize();
  // A redirect would put the VM's VLAN tag on the underlay's frame.
  const bool is_readable = frame.context().vlan_present == 0 &&
                           frame.CopyBytes<kSize>(0, size < kSize ? size : kSize, head.data());
  const FrameHead::Class frame_class = is_readable ? head.Classify(device.rules) : kUnsupported;
  const uint64_t known_mac = tunnel::LoadShared(device.mac_address);
  bool shows_mac = head.IsFrom(device.rules.vm_address);
  if (shows_mac && head.IsArpReplyToGateway()) {
    shows_mac = tunnel::LoadShared(device.rules.awaits_arp_reply);
    tunnel::StoreShared(device.rules.awaits_arp_reply, false);
  }
  if (is_readable && known_mac != head.GetSourceMac() && (known_mac == 0 || shows_mac)) {
    tunnel::StoreShared(device.mac_address, head.GetSourceMac());
  }
  if (frame_class == kForGateway) return kForwardToGateway;
  if (frame_class == kForSwitch) {
    // Without a switch the host routes it, although the device has another MAC address.
    if (head.IsForGatewayMac()) {
      bpf::CallHelper<BPF_FUNC_skb_change_type>(&frame.context(), uint64_t{PACKET_HOST});
    }
    return TC_ACT_UNSPEC;
  }
  if (frame_class == kGatewayArpReply) return TC_ACT_SHOT;
  if (frame_class == kSwitchBroadcast) {
    head.SetBroadcastDestination();
    if (frame.WriteBytes<ETH_ALEN>(0, ETH_ALEN, head.data())) {
      bpf::CallHelper<BPF_FUNC_skb_change_type>(&frame.context(), uint64_t{PACKET_BROADCAST});
      return TC_ACT_UNSPEC;
    }
  }
  if (frame_class == kGatewayArpRequest) {
    head.ConvertToArpReply();
    if (frame.WriteBytes<kSize>(0, kSize, head.data())) {
      return SocketBuffer::Redirect(frame.context().ifindex);
    }
  }
  counters.Add(HostDrop::kUnsupportedPacket);
  return TC_ACT_SHOT;
}

}  // namespace shardnat::host
