#pragma once

// What a host does with a VM's packet: check, limit, track, select a slice and a router, and sign.

#include <bit>
#include <cstdint>

#include "host/datapath/verdict.h"
#include "tunnel/mac.h"

namespace shardnat::host {

// Linux TCP sends segments of as few as 8 bytes.
inline constexpr uint32_t kMaxSegmentCount = 8192;

inline uint64_t ReadSendClockNs(const HostEntry& host, uint64_t now_ns) {
  return now_ns + tunnel::LoadShared(host.settings.send_clock_offset_ns);
}

inline RouterChoice GetRouterChoice(const HostEntry& host) {
  return std::bit_cast<RouterChoice>(tunnel::LoadShared(host.router_choice));
}

// As placement::PlacementMap does. Returns tunnel::kAnySlice if there is no map.
inline SliceId GetHomeSlice(const HostEntry& host, const VmSettings& vm, Ipv4Address remote) {
  const Placement& placement = host.placement.Get();
  if (placement.version == 0) return tunnel::kAnySlice;
  tunnel::SipHash<uint64_t> hash(placement.hash_key);
  hash.AddWord(htobe64(uint64_t{ToNumber(vm.current.id.tenant)} << 32 | vm.address.value));
  const uint64_t digest = hash.Finish(htobe32(remote.value), 3 * sizeof(uint32_t));
  return tunnel::GetElement(
      placement.homes,
      uint64_t{be32toh(static_cast<uint32_t>(digest))} * placement.bucket_count >> 32);
}

// Returns where a packet goes whose flow has `redirect`.
inline SliceId SelectSlice(const HostEntry& host, const VmSettings& vm, Ipv4Address remote,
                           SliceId redirect) {
  if (redirect != tunnel::kAnySlice) return redirect;
  return vm.home_group != tunnel::kAnySlice ? vm.home_group : GetHomeSlice(host, vm, remote);
}

// Returns the FlowEntry::redirect of a flow whose session is on `slice`.
inline SliceId GetRedirect(const HostEntry& host, const VmSettings& vm, Ipv4Address remote,
                           SliceId slice) {
  return slice == GetHomeSlice(host, vm, remote) ? tunnel::kAnySlice : slice;
}

inline void StartHeader(const HostEntry& host, uint64_t now_ns, const VmKey& key, tunnel::Type type,
                        tunnel::AttachedHeader& header) {
  header = {};
  header.hop.SetType(type);
  header.attachment = key.id;
  header.stamp.send_time = tunnel::ToCoarseTime(ReadSendClockNs(host, now_ns));
  header.stamp.map_version = host.placement.Get().version;
  header.stamp.type = type;
}

// Returns where a datagram for `slice` enters the fabric.
inline Endpoint GetFabricEndpoint(const HostEntry& host, RouterChoice router, SliceId slice) {
  const Endpoint first = host.settings.first_slice_endpoint;
  if (first.port == 0) return {router.address, router.port};
  return {{first.address.value + ToNumber(slice)}, first.port};
}

// Decides to send the packet of `state` to `slice`. SignPacket() must follow.
template <typename Memory>
void AddressPacket(const PacketContext<Memory>& context, const VmSettings& vm, SliceId slice,
                   const tunnel::PacketMarks& marks) {
  PacketState& state = context.state;
  StartHeader(context.host, state.now_ns, vm.current, tunnel::Type::kOutbound, state.header);
  state.header.hop.slice = slice;
  state.header.SetMarks(marks);
  const RouterChoice router = GetRouterChoice(context.host);
  Verdict& verdict = state.verdict;
  verdict.action = Action::kSend;
  verdict.destination = GetFabricEndpoint(context.host, router, slice);
  verdict.router_id = router.id;
  verdict.keeps_copy = router.mode != RouterChoice::Mode::kWithoutCopies;
  context.counters.Add(HostCounter::kPacketsToRouters, state.segment_count);
  if (router.mode != RouterChoice::Mode::kCountedCopies) return;
  RouterRounds& rounds = tunnel::GetElement(context.host.routers, router.id);
  state.header.hop.path = context.host.settings.path;
  state.header.hop.round = tunnel::LoadShared(rounds.round);
  verdict.wakes_agent = __sync_fetch_and_add(&rounds.GetDatagramCount(state.header.hop.round),
                                             state.segment_count) == 0;
}

// Completes the header. One MAC serves all segments of a large packet.
template <typename Memory>
void SignPacket(const PacketContext<Memory>& context) {
  namespace tcp = packet::tcp;
  PacketState& state = context.state;
  const VmEntry* vm = context.FindSender();
  if (vm == nullptr) return context.Drop(HostDrop::kNotAttached);
  const tunnel::MacKey& key = vm->settings.Get().current.key;
  const uint8_t* ip_header = state.head.GetIpHeader();
  if (state.segment_count == 1) {
    state.header.mac = tunnel::ComputePacketMac(key, state.header.stamp, ip_header,
                                                ip_header + PacketHead::kCapacity);
    return;
  }
  const uint8_t* tcp_header = ip_header + packet::ipv4::kMinHeaderSize;
  state.header.stamp.SetRange(
      {Load32(tcp_header + tcp::kSequenceOffset),
       static_cast<uint16_t>(state.head.GetTotalSize() - packet::ipv4::kMinHeaderSize -
                             tcp::GetHeaderSize(tcp_header)),
       (tcp_header[tcp::kFlagsOffset] & tcp::kFin) != 0});
  state.header.mac = tunnel::ComputeRangeMac(key, state.header.stamp, ip_header);
}

// Returns the number of datagrams that a VM's untrusted packet makes, or 0 if it needs the agent:
// it is not plain, exceeds `mtu`, or its segments need a MAC each.
inline uint32_t CountDatagrams(const PacketHead& head, uint32_t mtu) {
  const size_t headers_size = GetPlainHeadersSize(head);
  if (headers_size == 0) return 0;
  const uint32_t payload_size = head.GetTotalSize() - headers_size;
  constexpr uint32_t kMaxExtendableSize = 15'000;  // Of a packet without segments, in the kernel.
  if (head.segment_size == 0)
    return head.GetTotalSize() <= mtu && head.size <= kMaxExtendableSize ? 1 : 0;
  const uint8_t flags = head.bytes[packet::ipv4::kMinHeaderSize + packet::tcp::kFlagsOffset];
  const uint32_t count = (payload_size + head.segment_size - 1) / head.segment_size;
  return head.GetProtocol() == packet::Protocol::kTcp && (flags & packet::tcp::kSyn) == 0 &&
                 head.GetTotalSize() == head.size && headers_size + head.segment_size <= mtu &&
                 head.size <= packet::ipv4::kMaxPacketSize - tunnel::kMaxOverhead &&
                 count <= kMaxSegmentCount
             ? count
             : 0;
}

template <typename Memory>
void CountFlowDrop(const PacketContext<Memory>& context, FlowAction action) {
  if (action == FlowAction::kDropForRate) context.Drop(HostDrop::kVmRateLimited);
  if (action == FlowAction::kDropForFullShare) context.Drop(HostDrop::kVmFlowLimit);
  if (action == FlowAction::kFailed) context.Drop(HostDrop::kDataPathFailed);
}

// Applies the VM's limits to `state.flow.packet`, and updates its entry. Returns whether to send
// it.
template <typename Memory>
bool TrackVmPacket(const PacketContext<Memory>& context, const VmSettings& vm) {
  PacketState& state = context.state;
  FlowCommand& flow = state.flow;
  flow.kind = FlowCommand::Kind::kTrackOutbound;
  flow.vm_slot = state.vm_slot;
  flow.share_index = vm.share_index;
  flow.segment_count = state.segment_count;
  flow.now_ns = state.now_ns;
  flow.connection_counter =
      tunnel::ToConnectionCounter(ReadSendClockNs(context.host, state.now_ns));
  context.memory.RunFlowCommand(flow);
  if (!flow.verdict.has_entry && flow.packet.segment.HasFlag(packet::tcp::kRst) &&
      context.host.settings.is_importing) {
    state.SetEvent(AgentEvent::Kind::kPacketWithoutEntry);
    state.event.direction = packet::Direction::kOutbound;
  }
  CountFlowDrop(context, flow.verdict.action);
  return flow.verdict.action == FlowAction::kForward;
}

// Decides on the untrusted packet of `state` from the VM in `state.vm_slot`. SignPacket() must
// follow if the action is kSend.
template <typename Memory>
void DecideVmPacket(const PacketContext<Memory>& context) {
  PacketState& state = context.state;
  const VmEntry* entry = context.FindSender();
  if (entry == nullptr) return context.Drop(HostDrop::kNotAttached);
  const VmSettings& vm = entry->settings.Get();
  const uint32_t segment_count = CountDatagrams(state.head, context.host.settings.tunnel_mtu);
  if (segment_count == 0) {
    state.flow.packet.id.attachment = vm.GetAttachmentKey();
    state.SetEvent(AgentEvent::Kind::kVmPacket);
    state.event.segment_size = state.head.segment_size;
    state.verdict.action = Action::kPassToAgent;
    return;
  }
  state.segment_count = segment_count;
  if (state.head.GetSource() != vm.address) return context.Drop(HostDrop::kSpoofedSource);
  ReadFlowPacket(vm.GetAttachmentKey(), state.head, packet::Direction::kOutbound,
                 state.flow.packet);
  if (!TrackVmPacket(context, vm)) return;
  const FlowVerdict& flow = state.flow.verdict;
  state.verdict.flow_hash = HashFlow(context.host, state.flow.packet.id);
  AddressPacket(context, vm,
                SelectSlice(context.host, vm, state.head.GetDestination(), flow.redirect),
                flow.marks);
}

}  // namespace shardnat::host
