// The programs of the underlay's switch. See underlay_switch.h.

#include <linux/pkt_cls.h>

#include "bpf/underlay.h"
#include "cluster/switch_table.h"
#include "tunnel/format.h"

#define SHARDNAT_TC_PROGRAM extern "C" __attribute__((section("tc"), used)) int

SHARDNAT_BPF_ARRAY(ports, shardnat::cluster::SwitchPort);

namespace shardnat::cluster {
namespace {

// The start of an Ethernet frame. If it is IPv4 without options, the last two bytes start a
// UDP payload. A shorter frame, such as a last fragment, is padded with zeros.
using FrameHeaders = std::array<uint8_t, bpf::kDatagramOffset + 2>;

uint64_t ApplyRules(const SwitchPort& source, uint32_t destination_number, uint64_t interface_index,
                    const uint8_t* frame) {
  const uint16_t source_port = Load16(frame + bpf::kUdpOffset + packet::kSourcePortOffset);
  const uint16_t destination_port =
      Load16(frame + bpf::kUdpOffset + packet::kDestinationPortOffset);
#pragma GCC unroll 1
  for (uint64_t index = 0; index < SwitchPort::kMaxRuleCount; ++index) {
    if (index >= tunnel::LoadShared(source.rule_count)) break;
    const LinkRule& rule = tunnel::GetElement(source.rules, index);
    if (tunnel::LoadShared(rule.cut) != kNoCut && rule.destination_number == destination_number &&
        rule.source_ports.Contains(source_port) &&
        rule.destination_ports.Contains(destination_port) &&
        (!rule.excludes_tunnel ||
         !tunnel::IsTunnelDatagram(frame + bpf::kDatagramOffset, frame + sizeof(FrameHeaders)))) {
      interface_index = rule.relay_interface_index;
      if (interface_index == 0) break;
    }
  }
  return interface_index;
}

// Returns the index of the interface by which the frame leaves, or 0 to drop it.
uint64_t SelectInterface(uint32_t ingress_index, const FrameHeaders& headers) {
  const uint32_t destination_number = Load16(headers.data() + ETH_ALEN - sizeof(uint16_t));
  const auto* source = bpf::FindValue<SwitchPort>(&ports, ingress_index - GetPortInterfaceIndex(0));
  const auto* destination = bpf::FindValue<SwitchPort>(&ports, destination_number);
  if (source == nullptr || source->is_isolated != 0 || destination == nullptr ||
      destination->is_isolated != 0) {
    return 0;
  }
  const uint64_t interface_index = destination->is_behind_trunk != 0
                                       ? kTrunkInterfaceIndex
                                       : GetPortInterfaceIndex(destination_number);
  return ApplyRules(*source, destination_number, interface_index, headers.data());
}

// The kernel takes the transmit queue from a recorded receive queue, which it numbers from 1.
void SelectQueueOfCpu(__sk_buff* buffer) { buffer->queue_mapping = bpf::GetCpuIndex() + 1; }

}  // namespace

SHARDNAT_XDP_PROGRAM switch_frame(xdp_md* context) {
  const bpf::Frame frame(context);
  FrameHeaders headers{};
  const uint64_t size =
      std::min(bpf::CallHelper<BPF_FUNC_xdp_get_buff_len, uint64_t>(context), sizeof(headers));
  if (!frame.CopyBytes<sizeof(headers)>(0, size, headers.data())) return XDP_DROP;
  const uint64_t index = SelectInterface(frame.GetInterfaceIndex(), headers);
  return index == 0 ? XDP_DROP : bpf::CallHelper<BPF_FUNC_redirect, int>(index, uint64_t{0});
}

SHARDNAT_TC_PROGRAM switch_buffer(__sk_buff* buffer) {
  FrameHeaders headers{};
  const uint64_t last_index =
      tunnel::HideValue(std::min<uint64_t>(buffer->len, sizeof(headers)) - 1);
  if (last_index >= sizeof(headers) ||
      bpf::CallHelper<BPF_FUNC_skb_load_bytes>(buffer, uint64_t{0}, headers.data(),
                                               tunnel::HideValue(last_index) + 1) != 0) {
    return TC_ACT_SHOT;
  }
  const uint64_t index = SelectInterface(buffer->ifindex, headers);
  SelectQueueOfCpu(buffer);
  return index == 0 ? TC_ACT_SHOT : bpf::CallHelper<BPF_FUNC_redirect, int>(index, uint64_t{0});
}

SHARDNAT_TC_PROGRAM select_queue(__sk_buff* buffer) {
  SelectQueueOfCpu(buffer);
  return TC_ACT_UNSPEC;
}

}  // namespace shardnat::cluster
