#pragma once

// Only for the BPF programs of nodes: the maps that an Attachment maintains, VLAN tags, and the
// accounting of redirects.

#include "bpf/interface_state.h"
#include "bpf/underlay.h"

// NOLINTBEGIN(misc-definitions-in-headers): a program is one translation unit.
SHARDNAT_BPF_SIZED_MAP(ingress_roles, BPF_MAP_TYPE_HASH, sizeof(shardnat::bpf::Ingress),
                       sizeof(shardnat::bpf::IngressRole), 0, /*entry_count=*/256);
SHARDNAT_BPF_MAP(interface_states, BPF_MAP_TYPE_PERCPU_ARRAY, sizeof(uint32_t),
                 sizeof(shardnat::bpf::InterfaceState), 0);
// NOLINTEND(misc-definitions-in-headers)

namespace shardnat::bpf {

inline constexpr int64_t kVlanTagSize = 4;
inline constexpr uint16_t kVlanIdMask = 0xfff;

inline InterfaceState* GetInterfaceState() {
  return FindValue<InterfaceState>(&interface_states, uint32_t{0});
}

inline bool IsFrameFromUplink() {
  const InterfaceState* state = GetInterfaceState();
  return state != nullptr && state->role == IngressRole::kUplink;
}

// Returns null if a worker must send the frame: `next_hops` has no entry for `destination`, or the
// driver refuses this CPU's redirects.
inline const NextHop* FindUsableNextHop(void* next_hops, Ipv4Address destination,
                                        const Frame& frame) {
  const auto* next_hop = FindValue<NextHop>(next_hops, destination);
  if (next_hop == nullptr || next_hop->interface_index == frame.GetInterfaceIndex()) {
    return next_hop;
  }
  const InterfaceState* state = GetInterfaceState();
  if (state == nullptr) return nullptr;
  return state->retry_time_ns == 0 || state->retry_time_ns <= ReadClockNs() ? next_hop : nullptr;
}

// Like SendToNextHop(), but also selects the next hop's VLAN.
inline int SendOnInterface(const Frame& frame, const NextHop& next_hop) {
  InterfaceState* state = GetInterfaceState();
  if (state == nullptr) return XDP_ABORTED;
  state->output_tag = next_hop.vlan_id;
  const int action = SendToNextHop(frame, next_hop);
  if (action == XDP_REDIRECT) state->last_target_index = next_hop.interface_index;
  return action;
}

// The two ranges may overlap.
inline void MoveMacAddresses(const uint8_t* source, uint8_t* destination) {
  const auto head = LoadUnaligned<uint64_t>(source);
  const auto tail = LoadUnaligned<uint32_t>(source + sizeof(head));
  StoreUnaligned(destination, head);
  StoreUnaligned(destination + sizeof(head), tail);
}

// NOLINTBEGIN(misc-definitions-in-headers)

// Sets the CPU's role and tag, and removes the tag. Returns 0, with the frame unchanged, if the
// frame is not the node's.
SHARDNAT_BPF_FUNCTION AcceptFrame(xdp_md* context) {
  InterfaceState* state = GetInterfaceState();
  Frame frame(context);
  uint8_t* begin = frame.GetBegin();
  if (state == nullptr || begin + kIpOffset + kVlanTagSize > frame.GetEnd()) return 0;
  const bool has_tag = Load16(begin + kEtherTypeOffset) == ETH_P_8021Q;
  state->output_tag = has_tag ? Load16(begin + kIpOffset) : 0;
  const Ingress ingress{frame.GetInterfaceIndex(), state->output_tag & kVlanIdMask};
  const auto* role = FindValue<IngressRole>(&ingress_roles, ingress);
  state->role = role != nullptr ? *role : IngressRole::kUnderlay;
  if (state->role == IngressRole::kIgnored) return 0;
  if (!has_tag) return 1;
  if (role == nullptr || ingress.vlan_id == 0) return 0;
  MoveMacAddresses(begin, begin + kVlanTagSize);
  return frame.MoveBegin(kVlanTagSize) ? 1 : 0;
}

// Inserts the CPU's tag into a frame that `action` sends or passes, and returns the final action.
SHARDNAT_BPF_FUNCTION ReleaseFrame(xdp_md* context, int action) {
  InterfaceState* state = GetInterfaceState();
  if (state == nullptr || action == XDP_DROP || action == XDP_ABORTED) return action;
  if (state->output_tag != 0) {
    Frame frame(context);
    if (!frame.MoveBegin(-kVlanTagSize)) return XDP_ABORTED;
    uint8_t* begin = frame.GetBegin();
    if (begin + kIpOffset + kVlanTagSize > frame.GetEnd()) return XDP_ABORTED;
    MoveMacAddresses(begin + kVlanTagSize, begin);
    Store32(begin + kEtherTypeOffset, uint32_t{ETH_P_8021Q} << 16 | state->output_tag);
  }
  if (action == XDP_REDIRECT) ++state->pending_redirect_count;
  return action;
}

// NOLINTEND(misc-definitions-in-headers)

// The entry of a node's program. `handle_frame` sees no VLAN tag, and returns the XDP action. A
// frame leaves on the VLAN that it came from, unless SendOnInterface() has selected another.
template <typename Handler>
int HandleUntaggedFrame(xdp_md* context, Handler handle_frame) {
  return AcceptFrame(context) != 0 ? ReleaseFrame(context, handle_frame()) : XDP_PASS;
}

}  // namespace shardnat::bpf
