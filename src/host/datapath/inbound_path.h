#pragma once

// What a host does with a shard's datagram. VerifyDatagram() sees each segment, and
// DecideDelivery() what the kernel has merged of them.

#include <cstdint>

#include "host/datapath/outbound_path.h"
#include "tunnel/bounded_loop.h"

namespace shardnat::host {

// The layout of packet::BuildReachabilityMessage().
namespace reachability {
inline constexpr uint16_t kQueryTypeAndCode = 0x03fe;
inline constexpr uint16_t kAnswerTypeAndCode = 0x03ff;
inline constexpr size_t kIcmpOffset = packet::ipv4::kMinHeaderSize;
inline constexpr size_t kQuoteOffset = kIcmpOffset + packet::icmp::kHeaderSize;
inline constexpr size_t kQuotedTransportOffset = kQuoteOffset + packet::ipv4::kMinHeaderSize;
inline constexpr size_t kDurationOffset =
    kQuotedTransportOffset + packet::icmp::kMinQuotedTransportSize;
inline constexpr size_t kSize = kDurationOffset + sizeof(uint32_t);
}  // namespace reachability

// A shard's message, with room for the address that its echo gains.
struct MessageBuffer {
  static constexpr size_t kMessageOffset = sizeof(Ipv4Address);
  static constexpr size_t kMaxSize = 1 << 16;

  alignas(8) std::array<uint8_t, kMaxSize + 2 * sizeof(uint64_t)> bytes;
};

// tunnel::ComputeMessageMac() of `size` bytes from kOffset.
template <size_t kOffset>
tunnel::Mac ComputeBufferMac(const tunnel::MacKey& key, const tunnel::Stamp& stamp,
                             const MessageBuffer& buffer, uint16_t size) {
  const auto load_word = [bytes = &buffer.bytes[kOffset]](uint64_t index) {
    return LoadUnaligned<uint64_t>(bytes + tunnel::HideValue(index * 8) % MessageBuffer::kMaxSize);
  };
  tunnel::SipHash<tunnel::Mac> hash(key);
  hash.AddObject(stamp);
  tunnel::RunBoundedLoop(size / 8, [&hash, load_word](uint32_t index) {
    hash.AddWord(load_word(index));
    return true;
  });
  return hash.Finish(load_word(size / 8) & ((uint64_t{1} << size % 8 * 8) - 1),
                     sizeof(stamp) + size);
}

// Sets `state.vm_slot`, and returns the key of the datagram's attachment. Returns null after a
// drop.
template <typename Memory>
const VmKey* FindRecipientKey(const PacketContext<Memory>& context, Ipv4Address& vm_address) {
  const tunnel::AttachmentId& id = context.state.header.attachment;
  const auto* entry = context.memory.template GetEntry<VmEntry>(context.state.vm_slot);
  if (entry == nullptr) {
    context.Drop(HostDrop::kNotAttached);
    return nullptr;
  }
  const VmSettings& vm = entry->settings.Get();
  vm_address = vm.address;
  if (vm.current.is_valid && vm.current.id == id) return &vm.current;
  if (vm.previous.is_valid && vm.previous.id == id) return &vm.previous;
  context.Drop(HostDrop::kWrongRecipient);
  return nullptr;
}

// Takes the header of an authentic datagram, which has arrived `wait_ns` ago.
inline bool IsStale(HostEntry& host, uint64_t now_ns, uint64_t wait_ns,
                    const tunnel::AttachedHeader& header) {
  return host.delivery_clocks.RecordAndGetMinAgeNs(now_ns - wait_ns, header.stamp) + wait_ns +
             uint64_t{header.hop.age_us} * 1000 >=
         host.settings.max_packet_age_ns;
}

// Drops the authentic datagram of `state` if it is too old, and notes the map that it offers.
template <typename Memory>
void CheckStamp(const PacketContext<Memory>& context) {
  PacketState& state = context.state;
  HostEntry& host = context.host;
  const tunnel::Stamp& stamp = state.header.stamp;
  if (IsStale(host, state.now_ns, state.wait_ns, state.header))
    return context.Drop(HostDrop::kStalePacket);
  if (stamp.map_version > tunnel::LoadShared(host.offered_map_version)) {
    tunnel::StoreShared(host.offered_map_version, stamp.map_version);
    state.verdict.wakes_agent = stamp.map_version > tunnel::LoadShared(host.known_map_version);
  }
}

// The first step for a datagram with the untrusted `header` and at least its size. Returns
// kDeliver if VerifyDelivery() must follow, and kAnswerProbe if VerifyProbe() must.
inline Action ClassifyDatagram(const tunnel::AttachedHeader& header) {
  if (!header.hop.HasKnownFormat() || header.hop.type != header.stamp.type) {
    return Action::kPassToAgent;
  }
  if (header.hop.type == tunnel::Type::kDelivery) return Action::kDeliver;
  return header.hop.type == tunnel::Type::kShardMessage &&
                 header.stamp.message_type == tunnel::MessageType::kPathProbe
             ? Action::kAnswerProbe
             : Action::kPassToAgent;
}

inline bool IsReachabilityQuery(const PacketHead& head) {
  return head.GetProtocol() == packet::Protocol::kIcmp && head.size == reachability::kSize &&
         head.bytes[0] == packet::ipv4::kVersionWithoutOptions && !head.IsFragment() &&
         Load16(&head.bytes[reachability::kIcmpOffset]) == reachability::kQueryTypeAndCode;
}

// Sets the action to kDeliver, kAnswerQuery or kDrop. `state.vm_slot` is that of the header's VM.
// CheckStamp() must follow unless it is kDrop.
template <typename Memory>
void VerifyDelivery(const PacketContext<Memory>& context) {
  PacketState& state = context.state;
  const PacketHead& head = state.head;
  Ipv4Address vm_address;
  const VmKey* key = FindRecipientKey(context, vm_address);
  if (key == nullptr) return;
  const uint8_t* ip_header = head.GetIpHeader();
  if (head.size < packet::ipv4::kMinHeaderSize || head.size < head.GetTotalSize() ||
      state.header.stamp.HasRange() ||
      state.header.mac != tunnel::ComputePacketMac(key->key, state.header.stamp, ip_header,
                                                   ip_header + PacketHead::kCapacity)) {
    return context.Drop(HostDrop::kAuthenticationFailed);
  }
  if (head.size != head.GetTotalSize()) return context.Drop(HostDrop::kMalformedDatagram);
  if (head.GetDestination() != vm_address) return context.Drop(HostDrop::kWrongRecipient);
  state.verdict.action = IsReachabilityQuery(head) ? Action::kAnswerQuery : Action::kDeliver;
}

// For a verified packet to the VM in `state.vm_slot`, which may stand for several segments.
template <typename Memory>
void DecideDelivery(const PacketContext<Memory>& context, bool is_copy) {
  PacketState& state = context.state;
  FlowCommand& flow = state.flow;
  const auto* vm = context.memory.template GetEntry<VmEntry>(state.vm_slot);
  if (vm == nullptr || !vm->is_used) return context.Drop(HostDrop::kNotAttached);
  state.verdict.action = Action::kDeliver;
  if (ReadFlowPacket(vm->settings.Get().GetAttachmentKey(), state.head, packet::Direction::kInbound,
                     flow.packet)) {
    flow.packet.is_copy = is_copy && !state.head.IsFragment();
    flow.kind = FlowCommand::Kind::kTrackInbound;
    flow.share_index = vm->settings.Get().share_index;
    flow.now_ns = state.now_ns;
    flow.connection_counter =
        tunnel::ToConnectionCounter(ReadSendClockNs(context.host, state.now_ns));
    if (flow.packet.segment.HasFlag(packet::tcp::kSyn)) {
      flow.syn_redirect = GetRedirect(context.host, vm->settings.Get(), state.head.GetSource(),
                                      state.header.hop.slice);
    }
    context.memory.RunFlowCommand(flow);
    if (flow.verdict.action == FlowAction::kFailed) return context.Drop(HostDrop::kDataPathFailed);
    if (!flow.verdict.has_entry && context.host.settings.is_importing) {
      state.SetEvent(AgentEvent::Kind::kPacketWithoutEntry);
      state.event.direction = packet::Direction::kInbound;
    }
    if (flow.verdict.action == FlowAction::kWithhold) {
      const bool is_ack = flow.packet.segment.IsEmpty();
      if (is_ack) state.SetEvent(AgentEvent::Kind::kWithheldAck);
      context.counters.Add(is_ack ? HostCounter::kAcksWithheld : HostCounter::kCopiesWithheld,
                           state.segment_count);
    }
    if (flow.verdict.action != FlowAction::kForward) {
      state.verdict.action = Action::kDrop;
      return;
    }
  }
  context.counters.Add(HostCounter::kPacketsToVms, state.segment_count);
}

// Turns the reachability query in `head` into its answer, with no delay.
inline void TurnQueryIntoAnswer(PacketHead& head) {
  namespace ipv4 = packet::ipv4;
  uint8_t* bytes = head.bytes.data();
  const auto swap_halves = [&]<typename Word>(size_t offset, Word /*type*/) {
    StoreUnaligned(bytes + offset,
                   std::rotl(LoadUnaligned<Word>(bytes + offset), 4 * sizeof(Word)));
  };
  swap_halves(ipv4::kSourceOffset, uint64_t{});
  swap_halves(reachability::kQuoteOffset + ipv4::kSourceOffset, uint64_t{});
  if (packet::Protocol{bytes[reachability::kQuoteOffset + ipv4::kProtocolOffset]} ==
      packet::Protocol::kIcmp) {
    bytes[reachability::kQuotedTransportOffset] = packet::icmp::kEchoReply;
  } else {
    swap_halves(reachability::kQuotedTransportOffset, uint32_t{});
  }
  uint8_t* icmp_header = bytes + reachability::kIcmpOffset;
  Store32(icmp_header, uint32_t{reachability::kAnswerTypeAndCode} << 16);
  Store16(icmp_header + packet::icmp::kChecksumOffset,
          packet::ComputeIpChecksum(icmp_header, reachability::kSize - reachability::kIcmpOffset));
}

// Answers the verified query of `state` through the router. The agent answers it directly too, and
// alone if it announces an expiry, because only the agent knows the host's outages. SignPacket()
// must follow if the action is kSend.
template <typename Memory>
void AnswerQuery(const PacketContext<Memory>& context) {
  PacketState& state = context.state;
  VmEntry* entry = context.FindSender();
  if (entry == nullptr || entry->lacks_device) return context.Drop(HostDrop::kNotAttached);
  const VmSettings& vm = entry->settings.Get();
  const uint8_t* bytes = state.head.bytes.data();
  const uint8_t* quote = bytes + reachability::kQuotedTransportOffset;
  FlowId& id = state.flow.packet.id;
  id.attachment = vm.GetAttachmentKey();
  id.protocol = packet::Protocol{bytes[reachability::kQuoteOffset + packet::ipv4::kProtocolOffset]};
  id.tuple =
      id.protocol == packet::Protocol::kIcmp
          ? MakeTuple(Load16(quote + packet::icmp::kIdentifierOffset), {state.head.GetSource(), 0})
          : MakeTuple(Load16(quote + packet::kSourcePortOffset),
                      {state.head.GetSource(), Load16(quote + packet::kDestinationPortOffset)});
  state.SetEvent(AgentEvent::Kind::kQuery);
  state.event.shard = state.source;
  state.event.slice = SliceId{Load16(bytes + reachability::kIcmpOffset + packet::icmp::kMtuOffset)};
  state.event.idle_duration_ms = Load32(bytes + reachability::kDurationOffset);
  state.verdict.action = Action::kDrop;
  if (state.event.idle_duration_ms != 0 ||
      !entry->limiter.AdmitAnswer(context.host.settings.token_intervals, state.now_ns)) {
    return;
  }
  TurnQueryIntoAnswer(state.head);
  state.verdict.flow_hash = HashFlow(context.host, id);
  // The flow's home may be down while the slice that holds its session delivers replies.
  AddressPacket(context, vm, state.event.slice, {});
}

// Sets the action to kAnswerProbe or kDrop, for a probe of `state.head.size` bytes. The
// conditions are those of VerifyDelivery().
template <typename Memory>
void VerifyProbe(const PacketContext<Memory>& context, const MessageBuffer& buffer) {
  PacketState& state = context.state;
  Ipv4Address vm_address;
  const VmKey* key = FindRecipientKey(context, vm_address);
  if (key == nullptr) return;
  if (state.header.mac != ComputeBufferMac<MessageBuffer::kMessageOffset>(
                              key->key, state.header.stamp, buffer, state.head.size)) {
    return context.Drop(HostDrop::kAuthenticationFailed);
  }
  state.verdict.action = Action::kAnswerProbe;
}

// Turns a verified probe into its echo for the sender: `state.header`, and the first
// `state.head.size` bytes of `buffer`. The action stays kAnswerProbe.
template <typename Memory>
void AnswerProbe(const PacketContext<Memory>& context, MessageBuffer& buffer) {
  PacketState& state = context.state;
  Ipv4Address vm_address;
  const VmKey* key = FindRecipientKey(context, vm_address);
  if (key == nullptr) return;
  const SliceId slice = state.header.hop.slice;  // Selects the worker that has sent the probe.
  StartHeader(context.host, state.now_ns, *key, tunnel::Type::kHostMessage, state.header);
  state.header.hop.slice = slice;
  state.header.stamp.message_type = tunnel::MessageType::kPathEcho;
  Store32(buffer.bytes.data(), vm_address.value);
  state.head.size += MessageBuffer::kMessageOffset;
  state.header.mac = ComputeBufferMac<0>(key->key, state.header.stamp, buffer, state.head.size);
  state.verdict.destination = state.source;
}

}  // namespace shardnat::host
