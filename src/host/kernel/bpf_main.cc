// The programs of a host: the decisions of datapath/, and the frames around their packets.
//
//   VM -> TC forward_from_vm -> underlay, whose NIC or kernel segments a large packet
//   VM <- TC receive_underlay <- GRO <- XDP verify_underlay <- underlay
//
// XDP only lets GRO merge a stream's segments. Without it, receive_underlay verifies them itself.

#include "bpf/underlay.h"
#include "host/kernel/vm_frame.h"

namespace host = shardnat::host;

SHARDNAT_BPF_ARRAY(hosts, host::HostEntry);
SHARDNAT_BPF_ARRAY(vms, host::VmEntry);
SHARDNAT_BPF_ARRAY(flow_shares, host::FlowShare);
SHARDNAT_BPF_ARRAY(flow_slots, host::FlowSlot);
SHARDNAT_BPF_ARRAY(flow_buckets, host::FlowBuckets);
SHARDNAT_BPF_ARRAY(check_times, host::FlowCheckTimes);
SHARDNAT_BPF_ARRAY(counters, host::PacketCounters);
SHARDNAT_BPF_ARRAY(vm_devices, host::VmDeviceEntry);
SHARDNAT_BPF_ARRAY(device_bindings, host::DeviceBinding);
SHARDNAT_BPF_SIZED_MAP(device_slots, BPF_MAP_TYPE_HASH, sizeof(uint32_t), sizeof(host::VmSlot), 0,
                       host::kVmSlotCount);
SHARDNAT_BPF_SIZED_MAP(agent_queue, BPF_MAP_TYPE_RINGBUF, 0, 0, 0, host::kAgentQueueSize);
SHARDNAT_BPF_ARRAY(queue_shares, host::QueueShare);
SHARDNAT_BPF_ARRAY(underlay, host::UnderlayEntry);
SHARDNAT_BPF_ARRAY(offload_device, uint64_t);  // Its interface index. See offload_device.h.
SHARDNAT_BPF_ARRAY(copy_ring, host::CopyRing);
SHARDNAT_BPF_ARRAY(copy_chunks, host::CopyChunk);
SHARDNAT_BPF_ARRAY(cpu_states, host::CpuState);

namespace shardnat::host {

SHARDNAT_BPF_FUNCTION RunFlowSteps(uint32_t cpu_index);

namespace {

using bpf::kDatagramOffset;
using bpf::kIpOffset;

constexpr int64_t kPacketOffset = kDatagramOffset + sizeof(tunnel::AttachedHeader);
constexpr uint64_t kMaxPacketSize = 1 << 16;
static_assert(kPacketOffset - kIpOffset == tunnel::kMaxOverhead);

struct KernelMemory {
  template <typename Entry>
  static Entry* GetEntry(uint32_t index) {
    void* map = nullptr;
    if constexpr (std::is_same_v<Entry, HostEntry>) map = &hosts;
    if constexpr (std::is_same_v<Entry, VmEntry>) map = &vms;
    if constexpr (std::is_same_v<Entry, FlowShare>) map = &flow_shares;
    if constexpr (std::is_same_v<Entry, FlowSlot>) map = &flow_slots;
    if constexpr (std::is_same_v<Entry, FlowBuckets>) map = &flow_buckets;
    if constexpr (std::is_same_v<Entry, FlowCheckTimes>) map = &check_times;
    if constexpr (std::is_same_v<Entry, PacketCounters>) map = &counters;
    if constexpr (std::is_same_v<Entry, VmDeviceEntry>) map = &vm_devices;
    if constexpr (std::is_same_v<Entry, DeviceBinding>) map = &device_bindings;
    if constexpr (std::is_same_v<Entry, QueueShare>) map = &queue_shares;
    if constexpr (std::is_same_v<Entry, UnderlayEntry>) map = &underlay;
    if constexpr (std::is_same_v<Entry, CopyRing>) map = &copy_ring;
    if constexpr (std::is_same_v<Entry, CopyChunk>) map = &copy_chunks;
    if constexpr (std::is_same_v<Entry, CpuState>) map = &cpu_states;
    return bpf::FindValue<Entry>(map, index);
  }
  // The command is that of the CpuState.
  void RunFlowCommand(FlowCommand& /*command*/) const { RunFlowSteps(cpu_index); }

  uint32_t cpu_index = 0;
};
using Context = PacketContext<KernelMemory>;

// Returns the result of `function(context, cpu)`, or `failure` if a table is missing.
int CallWithContext(uint32_t cpu_index, int failure, const auto& function) {
  KernelMemory memory{cpu_index};
  auto* host_entry = KernelMemory::GetEntry<HostEntry>(0);
  auto* cpu_counters = KernelMemory::GetEntry<PacketCounters>(cpu_index);
  auto* cpu = KernelMemory::GetEntry<CpuState>(cpu_index);
  if (host_entry == nullptr || cpu_counters == nullptr || cpu == nullptr) return failure;
  return function(Context{memory, *host_entry, *cpu_counters, cpu->packet}, *cpu);
}

// Queues `size` bytes from `queued`, unless its VM would use more than remains free. So a flood
// leaves each other VM as much room as it has itself.
bool TryQueueEvent(QueuedEvent& queued, uint64_t size) {
  auto* share = KernelMemory::GetEntry<QueueShare>(queued.vm_slot);
  if (share == nullptr) return false;
  const uint64_t charge = std::max(size, QueueShare::kMinCharge);
  const uint64_t read_byte_count = tunnel::LoadShared(share->read_byte_count);
  const uint64_t share_size = tunnel::LoadShared(share->queued_byte_count) - read_byte_count;
  const auto queue_size =
      bpf::CallHelper<BPF_FUNC_ringbuf_query, uint64_t>(&agent_queue, uint64_t{BPF_RB_AVAIL_DATA});
  if (share_size + charge + queue_size + size > kAgentQueueSize) return false;
  queued.end_byte_count = __sync_fetch_and_add(&share->queued_byte_count, charge) + charge;
  return bpf::CallHelper<BPF_FUNC_ringbuf_output>(&agent_queue, &queued, size, uint64_t{0}) == 0;
}

}  // namespace

// Defines a function for one step of the decisions, which the verifier checks once.
#define SHARDNAT_PACKET_STEP(name, ...)                                              \
  SHARDNAT_BPF_FUNCTION name(uint32_t cpu_index) {                                   \
    return CallWithContext(cpu_index, 0, [](const Context& context, CpuState& cpu) { \
      [[maybe_unused]] PacketState& state = cpu.packet;                              \
      __VA_ARGS__;                                                                   \
      return 0;                                                                      \
    });                                                                              \
  }
#define SHARDNAT_FLOW_STEP(name, step) \
  SHARDNAT_PACKET_STEP(name, RunFlowStep<step>(context.memory, context.host, state.flow))

SHARDNAT_FLOW_STEP(FindFlowStep, FlowStep::kFind)
SHARDNAT_FLOW_STEP(TrackOutboundStep, FlowStep::kTrackOutbound)
SHARDNAT_FLOW_STEP(TrackInboundStep, FlowStep::kTrackInbound)
SHARDNAT_FLOW_STEP(WriteFlowStep, FlowStep::kWrite)
SHARDNAT_PACKET_STEP(DecideVmPacketStep, DecideVmPacket(context))
SHARDNAT_PACKET_STEP(SignPacketStep, SignPacket(context))
SHARDNAT_PACKET_STEP(FindRecipientStep,
                     state.vm_slot = FindVmSlot(context.memory, state.header.attachment.vm))
SHARDNAT_PACKET_STEP(VerifyDeliveryStep, VerifyDelivery(context))
SHARDNAT_PACKET_STEP(VerifyProbeStep, VerifyProbe(context, cpu.buffer))
SHARDNAT_PACKET_STEP(CheckStampStep, CheckStamp(context))
SHARDNAT_PACKET_STEP(DecideDeliveryStep, DecideDelivery(context, state.header.hop.IsCopy()))
SHARDNAT_PACKET_STEP(AnswerQueryStep, AnswerQuery(context))
SHARDNAT_PACKET_STEP(AnswerProbeStep, AnswerProbe(context, cpu.buffer))

SHARDNAT_BPF_FUNCTION RunFlowSteps(uint32_t cpu_index) {
  auto* cpu = KernelMemory::GetEntry<CpuState>(cpu_index);
  if (cpu == nullptr) return 0;
  ExecuteFlowCommand(cpu->packet.flow, [cpu_index]<FlowStep kStep>() {
    if constexpr (kStep == FlowStep::kFind) FindFlowStep(cpu_index);
    if constexpr (kStep == FlowStep::kTrackOutbound) TrackOutboundStep(cpu_index);
    if constexpr (kStep == FlowStep::kTrackInbound) TrackInboundStep(cpu_index);
    if constexpr (kStep == FlowStep::kWrite) WriteFlowStep(cpu_index);
  });
  return 0;
}

// Queues the CPU's event, if it has one, with `packet_size` bytes of its buffer.
SHARDNAT_BPF_FUNCTION ReportEvent(uint32_t cpu_index, uint32_t packet_size) {
  return CallWithContext(cpu_index, 0, [packet_size](const Context& context, CpuState& cpu) {
    PacketState& state = context.state;
    if (state.event.kind == AgentEvent::Kind::kNone) {
      if (!state.verdict.wakes_agent) return 0;
      state.SetEvent(AgentEvent::Kind::kWakeup);
    }
    cpu.queued_event.vm_slot = state.vm_slot;
    cpu.queued_event.event = state.event;
    const bool is_queued = TryQueueEvent(
        cpu.queued_event, sizeof(QueuedEvent) + tunnel::HideValue(packet_size) % kMaxPacketSize);
    if (packet_size == 0) return 0;
    is_queued ? context.counters.Add(HostCounter::kPacketsToAgent)
              : context.counters.Add(HostDrop::kAgentQueueFull);
    return 0;
  });
}

// Records the CPU's header, and the packet at `offset` of the frame.
SHARDNAT_BPF_FUNCTION KeepCopy(__sk_buff* buffer, uint32_t cpu_index, uint32_t offset) {
  const auto* cpu = KernelMemory::GetEntry<CpuState>(cpu_index);
  auto* ring = KernelMemory::GetEntry<CopyRing>(0);
  if (cpu == nullptr || ring == nullptr) return 0;
  const PacketState& state = cpu->packet;
  const uint64_t size = state.head.GetTotalSize();
  const uint64_t position = __sync_fetch_and_add(&ring->end_position, CopyRecord::GetSize(size));
  auto* chunk = KernelMemory::GetEntry<CopyChunk>(position / CopyChunk::kSize % ring->chunk_count);
  if (chunk == nullptr) return 0;
  auto* record =
      reinterpret_cast<CopyRecord*>(&chunk->bytes[tunnel::HideValue(position) % CopyChunk::kSize]);
  record->send_time_ns = state.now_ns;
  record->packet_size = size;
  record->segment_size = state.head.segment_size;
  record->router_id = state.verdict.router_id;
  record->header = state.header;
  if (SocketBuffer(buffer).CopyBytes<kMaxPacketSize>(offset, size, record + 1)) {
    tunnel::StoreShared(record->tag, position ^ ring->tag_secret);
  }
  return 0;
}

// Writes the CPU's header and the outer ones to a frame that has room for them, and returns the TC
// action that sends it. The kernel resolves the route and the neighbor. An echo returns as its
// probe came.
SHARDNAT_BPF_FUNCTION SendDatagram(__sk_buff* buffer, uint32_t cpu_index) {
  return CallWithContext(cpu_index, TC_ACT_SHOT, [=](const Context& context, CpuState& cpu) {
    const SocketBuffer frame(buffer);
    const auto* underlay_entry = KernelMemory::GetEntry<UnderlayEntry>(0);
    uint8_t* headers = cpu.outer_headers.data();
    const Verdict& verdict = context.state.verdict;
    const bool is_echo = verdict.action == Action::kAnswerProbe;
    Endpoint source = context.host.settings.listen;
    if (!is_echo) source.port = tunnel::GetSourcePort(verdict.flow_hash);
    bpf::WriteUdpHeaders(headers, source, verdict.destination, frame.GetSize() - kDatagramOffset);
    StoreUnaligned(headers + kDatagramOffset, context.state.header);
    constexpr uint64_t kSize = tunnel::kMaxOverhead;
    if (underlay_entry == nullptr ||
        !frame.WriteBytes<kSize>(kIpOffset, kSize, headers + kIpOffset)) {
      context.Drop(HostDrop::kDataPathFailed);
      return TC_ACT_SHOT;
    }
    // None of these may come from the VM: they select the route and the NIC's queue.
    tunnel::StoreShared(buffer->mark, 0);
    tunnel::StoreShared(buffer->priority, 0);
    tunnel::StoreShared(buffer->queue_mapping, 0);
    bpf::CallHelper<BPF_FUNC_set_hash>(buffer, uint64_t{verdict.flow_hash});
    const uint64_t interface_index =
        is_echo ? tunnel::LoadShared(buffer->ifindex)
                : tunnel::GetElement(underlay_entry->interface_indexes, verdict.router_id);
    return bpf::CallHelper<BPF_FUNC_redirect_neigh, int>(interface_index, uint64_t{0}, uint64_t{0},
                                                         uint64_t{0});
  });
}

// For a verified packet without outer headers. Returns its TC action.
SHARDNAT_BPF_FUNCTION DeliverFrame(__sk_buff* buffer, uint32_t cpu_index) {
  DecideDeliveryStep(cpu_index);
  ReportEvent(cpu_index, 0);
  return CallWithContext(cpu_index, TC_ACT_SHOT, [=](const Context& context, CpuState& cpu) {
    if (context.state.verdict.action != Action::kDeliver) return TC_ACT_SHOT;
    const auto* vm = KernelMemory::GetEntry<VmEntry>(context.state.vm_slot);
    const auto* device = KernelMemory::GetEntry<VmDeviceEntry>(context.state.vm_slot);
    if (vm == nullptr || device == nullptr || device->vm != vm->vm) return TC_ACT_SHOT;
    WriteVmEthernetHeader(*device, cpu.outer_headers.data());
    if (!SocketBuffer(buffer).WriteBytes<ETH_HLEN>(0, ETH_HLEN, cpu.outer_headers.data())) {
      return TC_ACT_SHOT;
    }
    return SocketBuffer::Redirect(device->interface_index);
  });
}

namespace {

// `frame` is a SocketBuffer or a bpf::Frame.
bool ReadHead(const auto& frame, uint64_t offset, PacketHead& head) {
  head.size = frame.GetSize() - offset;
  return frame.template CopyBytes<PacketHead::kCapacity>(
      offset, std::min<uint64_t>(head.size, PacketHead::kCapacity), head.bytes.data());
}

// Windows drivers leave the total length of a large TCP packet to the device.
void CompleteTotalSize(const SocketBuffer& frame, PacketHead& head) {
  namespace ipv4 = packet::ipv4;
  if (head.segment_size == 0 || head.size < ipv4::kMinHeaderSize || head.GetTotalSize() != 0)
    return;
  packet::ChecksumDelta delta;
  delta.ReplaceField(0, head.size);
  Store16(&head.bytes[ipv4::kLengthOffset], head.size);
  Store16(&head.bytes[ipv4::kChecksumOffset],
          delta.ApplyTo(Load16(&head.bytes[ipv4::kChecksumOffset])));
  frame.WriteBytes<ipv4::kMinHeaderSize>(kIpOffset, ipv4::kMinHeaderSize, head.bytes.data());
}

// Returns the device with `interface_index` and sets `slot`, or returns null.
VmDeviceEntry* FindVmDevice(uint32_t interface_index, VmSlot& slot) {
  const auto* stored_slot = bpf::FindValue<VmSlot>(&device_slots, interface_index);
  if (stored_slot == nullptr) return nullptr;
  slot = *stored_slot;
  const auto* vm = KernelMemory::GetEntry<VmEntry>(slot);
  auto* device = KernelMemory::GetEntry<VmDeviceEntry>(slot);
  return vm != nullptr && device != nullptr && vm->is_used && device->vm == vm->vm &&
                 device->interface_index == interface_index
             ? device
             : nullptr;
}

// Returns the action of ClassifyDatagram() for a frame whose first kDatagramOffset bytes start at
// `begin`. Unless that is kPassToAgent, it has read the header and the head.
Action ReadDatagram(const Context& context, const auto& frame, const uint8_t* begin,
                    const uint8_t* end) {
  PacketState& state = context.state;
  Endpoint destination;
  const uint64_t size = frame.GetSize();
  if (!bpf::IsIpv4(begin, end) || !bpf::ReadUdpEndpoints(begin, end, state.source, destination) ||
      destination != context.host.settings.listen || size <= kPacketOffset ||
      Load16(begin + kIpOffset + packet::ipv4::kLengthOffset) != size - kIpOffset) {
    return Action::kPassToAgent;
  }
  constexpr uint64_t kCapacity = sizeof(state.header) + PacketHead::kCapacity;
  if (!frame.template CopyBytes<kCapacity>(kDatagramOffset,
                                           std::min(size - kDatagramOffset, kCapacity),
                                           reinterpret_cast<uint8_t*>(&state.header))) {
    return Action::kPassToAgent;
  }
  state.Reset(bpf::ReadClockNs());
  state.head.size = size - kPacketOffset;
  state.head.segment_size = 0;
  return ClassifyDatagram(state.header);
}

// For a UDP datagram without IP options.
// Behind a virtual device, a datagram's UDP checksum may still be left to the NIC. The kernel
// forgets that only if TC removes the UDP header, and would otherwise write the sum into another
// packet.
bool MayHavePartialChecksum(const uint8_t* ip_header) {
  const uint8_t* addresses = ip_header + packet::ipv4::kSourceOffset;
  const uint8_t* udp_header = ip_header + packet::ipv4::kMinHeaderSize;
  return Load16(udp_header + packet::udp::kChecksumOffset) ==
         packet::FoldSum(uint64_t{Load32(addresses)} + Load32(addresses + sizeof(Ipv4Address)) +
                         ToNumber(packet::Protocol::kUdp) +
                         Load16(udp_header + packet::udp::kLengthOffset));
}

// Whether the kernel must finish a VM's frame. A large UDP packet can stand for datagrams, for
// fragments or for a tunnel's segments, and its unfinished checksum can be that of a tunneled
// packet. Only a plain datagram whose own checksum is unfinished goes on to the NIC as it is.
bool HasUnknownOffload(const SocketBuffer& frame, const Context& context) {
  const PacketHead& head = context.state.head;
  if (head.GetProtocol() != packet::Protocol::kUdp) return false;
  if (head.segment_size != 0) return true;
  return !(MayHavePartialChecksum(head.GetIpHeader()) &&
           CountDatagrams(head, context.host.settings.tunnel_mtu) != 0) &&
         frame.HasPartialChecksum();
}

// The MAC addresses of a frame in the offload device, which each of its segments keeps.
struct OffloadAddresses {
  static constexpr uint64_t kSize = 2 * ETH_ALEN;

  uint64_t destination;  // Not the peer's, so its IP stack takes no frame if the program is gone.
  uint32_t vm_interface_index;
};

// Returns the TC action of a VM's frame that needs the offload device.
int SendToOffloadDevice(const SocketBuffer& frame, const Context& context) {
  // The segments wait in the CPU's backlog, which holds 1,000 packets of all devices by default.
  constexpr uint64_t kMaxFinishedSegmentCount = 512;
  const PacketHead& head = context.state.head;
  if (head.segment_size != 0 && head.size > kMaxFinishedSegmentCount * head.segment_size) {
    return context.Drop(HostDrop::kMalformedPacket), TC_ACT_SHOT;
  }
  const auto* interface_index = bpf::FindValue<uint64_t>(&offload_device, uint32_t{0});
  const OffloadAddresses addresses{kGatewayMacAddress, tunnel::LoadShared(frame.context().ifindex)};
  if (interface_index == nullptr || *interface_index == 0 ||
      !frame.WriteBytes<OffloadAddresses::kSize>(0, OffloadAddresses::kSize, &addresses)) {
    return context.Drop(HostDrop::kDataPathFailed), TC_ACT_SHOT;
  }
  return SocketBuffer::Redirect(*interface_index);
}

// Returns the TC action that sends the answer into which a received frame has been turned.
int SendAnswer(const SocketBuffer& frame, uint32_t cpu_index) {
  // See MayHavePartialChecksum().
  return frame.AdjustRoom(-kDatagramOffset, 0) && frame.AdjustRoom(kDatagramOffset, 0)
             ? SendDatagram(&frame.context(), cpu_index)
             : TC_ACT_SHOT;
}

int ReceiveMarkedFrame(const SocketBuffer& frame, const Context& context,
                       const DeliveryMarker& marker) {
  PacketState& state = context.state;
  state.Reset(bpf::ReadClockNs());
  state.vm_slot = marker.vm_slot;
  const uint16_t copy_flag = marker.serial_and_copy_flag & DeliveryMarker::kCopyFlag;
  const auto* binding = KernelMemory::GetEntry<DeviceBinding>(state.vm_slot);
  if (binding == nullptr || DeliveryMarker::EncodeSerial(tunnel::LoadShared(binding->serial)) !=
                                (marker.serial_and_copy_flag ^ copy_flag)) {
    return context.Drop(HostDrop::kWrongRecipient), TC_ACT_SHOT;
  }
  state.header.hop.flags = copy_flag != 0 ? tunnel::HopHeader::kCopyFlag : 0;
  if (frame.context().gso_size != 0) {
    state.segment_count = frame.context().gso_segs;
  } else {
    // What the NIC has verified was the outer checksum.
    bpf::CallHelper<BPF_FUNC_csum_level>(&frame.context(), uint64_t{BPF_CSUM_LEVEL_RESET});
  }
  if (!ReadHead(frame, kIpOffset, state.head)) return TC_ACT_SHOT;
  return DeliverFrame(&frame.context(), context.memory.cpu_index);
}

int ReceiveDelivery(const SocketBuffer& frame, const Context& context) {
  const uint32_t cpu_index = context.memory.cpu_index;
  const PacketState& state = context.state;
  VerifyDeliveryStep(cpu_index);
  if (state.verdict.action != Action::kDrop) CheckStampStep(cpu_index);
  if (state.verdict.action == Action::kDeliver) {
    if (frame.AdjustRoom(kIpOffset - kPacketOffset, 0)) {
      return DeliverFrame(&frame.context(), cpu_index);
    }
    context.Drop(HostDrop::kDataPathFailed);
  }
  if (state.verdict.action != Action::kAnswerQuery) return TC_ACT_SHOT;
  AnswerQueryStep(cpu_index);
  if (state.verdict.action == Action::kSend) SignPacketStep(cpu_index);
  const bool has_answer = state.verdict.action == Action::kSend &&
                          frame.WriteBytes<reachability::kSize>(kPacketOffset, reachability::kSize,
                                                                state.head.bytes.data());
  if (has_answer && state.verdict.keeps_copy) KeepCopy(&frame.context(), cpu_index, kPacketOffset);
  ReportEvent(cpu_index, 0);
  return has_answer ? SendAnswer(frame, cpu_index) : TC_ACT_SHOT;
}

int ReceiveProbe(const SocketBuffer& frame, const Context& context, CpuState& cpu) {
  const uint32_t cpu_index = context.memory.cpu_index;
  const PacketState& state = context.state;
  uint8_t* bytes = cpu.buffer.bytes.data();
  if (!frame.CopyBytes<kMaxPacketSize>(kPacketOffset, state.head.size,
                                       bytes + MessageBuffer::kMessageOffset)) {
    return TC_ACT_UNSPEC;
  }
  VerifyProbeStep(cpu_index);
  if (state.verdict.action != Action::kDrop) CheckStampStep(cpu_index);
  if (state.verdict.action != Action::kDrop) AnswerProbeStep(cpu_index);
  if (state.verdict.action == Action::kDrop) return TC_ACT_SHOT;
  // The kernel resizes no frame above about 16 KB, so the agent answers such a probe.
  if (!frame.Resize(kPacketOffset + state.head.size)) return TC_ACT_UNSPEC;
  if (!frame.WriteBytes<kMaxPacketSize>(kPacketOffset, state.head.size, bytes)) return TC_ACT_SHOT;
  ReportEvent(cpu_index, 0);
  return SendAnswer(frame, cpu_index);
}

}  // namespace

// For an untrusted IPv4 frame of the VM in the CPU's `vm_slot`. Returns its TC action.
// `is_finished` is 1 if the frame has passed the offload device.
SHARDNAT_BPF_FUNCTION ForwardVmFrame(__sk_buff* buffer, uint32_t cpu_index, uint32_t is_finished) {
  return CallWithContext(cpu_index, TC_ACT_SHOT, [=](const Context& context, CpuState& cpu) {
    const SocketBuffer frame(buffer);
    PacketState& state = context.state;
    if (!ReadHead(frame, kIpOffset, state.head) || state.head.size >= kMaxPacketSize) {
      return context.Drop(HostDrop::kMalformedPacket), TC_ACT_SHOT;
    }
    state.head.segment_size = buffer->gso_size;
    CompleteTotalSize(frame, state.head);

    if (HasUnknownOffload(frame, context)) {
      if (is_finished == 0) return SendToOffloadDevice(frame, context);
      return context.Drop(HostDrop::kDataPathFailed), TC_ACT_SHOT;
    }
    DecideVmPacketStep(cpu_index);
    if (state.verdict.action == Action::kSend) SignPacketStep(cpu_index);
    if (state.verdict.action == Action::kPassToAgent) {
      if (frame.CopyBytes<kMaxPacketSize>(kIpOffset, state.head.size, cpu.buffer.bytes.data())) {
        ReportEvent(cpu_index, state.head.size);
      }
      return TC_ACT_SHOT;
    }
    const bool is_sent = state.verdict.action == Action::kSend;
    if (is_sent && state.verdict.keeps_copy) KeepCopy(buffer, cpu_index, kIpOffset);
    ReportEvent(cpu_index, 0);
    if (!is_sent) return TC_ACT_SHOT;
    // Without these flags the kernel could not segment the packet, and a NIC would not find its
    // checksum. The kernel refuses them if the VM's own tunnel has set them.
    constexpr uint64_t kFlags =
        BPF_F_ADJ_ROOM_FIXED_GSO | BPF_F_ADJ_ROOM_ENCAP_L3_IPV4 | BPF_F_ADJ_ROOM_ENCAP_L4_UDP;
    const uint64_t size = state.head.GetTotalSize();
    if ((size != state.head.size && !frame.Resize(kIpOffset + size)) ||
        !(frame.AdjustRoom(tunnel::kMaxOverhead, kFlags) ||
          (state.head.segment_size == 0 && frame.AdjustRoom(tunnel::kMaxOverhead, 0)))) {
      return context.Drop(HostDrop::kDataPathFailed), TC_ACT_SHOT;
    }
    return SendDatagram(buffer, cpu_index);
  });
}

// On the ingress of each VM's Ethernet device.
SHARDNAT_TC_PROGRAM forward_from_vm(__sk_buff* buffer) {
  const uint32_t cpu_index = bpf::GetCpuIndex();
  return CallWithContext(cpu_index, TC_ACT_SHOT, [=](const Context& context, CpuState& cpu) {
    const SocketBuffer frame(buffer);
    PacketState& state = context.state;
    state.Reset(bpf::ReadClockNs());
    VmDeviceEntry* device = FindVmDevice(buffer->ifindex, state.vm_slot);
    if (device == nullptr) return context.Drop(HostDrop::kNotAttached), TC_ACT_SHOT;
    const int action = ClassifyVmFrame(frame, *device, cpu.frame_head, context.counters);
    if (action != kForwardToGateway) return action;
    return ForwardVmFrame(buffer, cpu_index, /*is_finished=*/0);
  });
}

// On the ingress of the offload device's peer.
SHARDNAT_TC_PROGRAM forward_finished(__sk_buff* buffer) {
  const uint32_t cpu_index = bpf::GetCpuIndex();
  return CallWithContext(cpu_index, TC_ACT_SHOT, [=](const Context& context, CpuState&) {
    context.state.Reset(bpf::ReadClockNs());
    OffloadAddresses addresses{};
    if (!SocketBuffer(buffer).CopyBytes<OffloadAddresses::kSize>(0, OffloadAddresses::kSize,
                                                                 &addresses) ||
        addresses.destination != kGatewayMacAddress) {
      return TC_ACT_SHOT;
    }
    if (FindVmDevice(addresses.vm_interface_index, context.state.vm_slot) == nullptr) {
      return context.Drop(HostDrop::kNotAttached), TC_ACT_SHOT;
    }
    return ForwardVmFrame(buffer, cpu_index, /*is_finished=*/1);
  });
}

// On the ingress of the underlay's interface. All else goes on to other filters and the IP stack.
SHARDNAT_TC_PROGRAM receive_underlay(__sk_buff* buffer) {
  const uint32_t cpu_index = bpf::GetCpuIndex();
  return CallWithContext(cpu_index, TC_ACT_UNSPEC, [=](const Context& context, CpuState& cpu) {
    const SocketBuffer frame(buffer);
    const auto* underlay_entry = KernelMemory::GetEntry<UnderlayEntry>(0);
    uint8_t* begin = cpu.outer_headers.data();
    if (underlay_entry == nullptr ||
        !frame.CopyBytes<kDatagramOffset>(0, std::min<uint64_t>(frame.GetSize(), kDatagramOffset),
                                          begin)) {
      return TC_ACT_UNSPEC;
    }
    if (const auto marker = LoadUnaligned<DeliveryMarker>(begin);
        marker.secret == underlay_entry->marker_secret) {
      return ReceiveMarkedFrame(frame, context, marker);
    }
    // The socket splits a train of datagrams.
    if (buffer->gso_size != 0) return TC_ACT_UNSPEC;
    const Action action = ReadDatagram(context, frame, begin, begin + kDatagramOffset);
    if (action == Action::kPassToAgent) return TC_ACT_UNSPEC;
    FindRecipientStep(cpu_index);
    return action == Action::kDeliver ? ReceiveDelivery(frame, context)
                                      : ReceiveProbe(frame, context, cpu);
  });
}

// In the driver of the underlay's interface. It replaces a delivery's outer headers with a marker.
extern "C" __attribute__((section("xdp.frags"), used)) int verify_underlay(xdp_md* buffer) {
  const uint32_t cpu_index = bpf::GetCpuIndex();
  return CallWithContext(cpu_index, XDP_PASS, [=](const Context& context, CpuState&) -> int {
    bpf::Frame frame(buffer);
    const PacketState& state = context.state;
    const auto* underlay_entry = KernelMemory::GetEntry<UnderlayEntry>(0);
    const uint8_t* outer = frame.GetBegin();
    const uint8_t* end = frame.GetEnd();
    if (underlay_entry == nullptr || outer + kDatagramOffset > end ||
        MayHavePartialChecksum(outer + kIpOffset) ||
        ReadDatagram(context, frame, outer, end) != Action::kDeliver ||
        IsReachabilityQuery(state.head)) {
      return XDP_PASS;
    }
    FindRecipientStep(cpu_index);
    const auto* binding = KernelMemory::GetEntry<DeviceBinding>(state.vm_slot);
    const auto* device = KernelMemory::GetEntry<VmDeviceEntry>(state.vm_slot);
    if (binding == nullptr || device == nullptr) return XDP_PASS;
    // In this order: a serial that is read first is never that of a later VM.
    const uint16_t serial = DeliveryMarker::EncodeSerial(tunnel::LoadShared(binding->serial));
    if (tunnel::LoadShared(device->vm) != state.header.attachment.vm) return XDP_PASS;
    VerifyDeliveryStep(cpu_index);
    if (state.verdict.action != Action::kDrop) CheckStampStep(cpu_index);
    if (state.verdict.action == Action::kDrop) return XDP_DROP;
    if (state.verdict.wakes_agent) ReportEvent(cpu_index, 0);
    if (!frame.MoveBegin(tunnel::kMaxOverhead)) return XDP_ABORTED;
    uint8_t* begin = frame.GetBegin();
    if (begin + kIpOffset > frame.GetEnd()) return XDP_ABORTED;
    StoreUnaligned(begin, underlay_entry->marker_secret);
    StoreUnaligned<uint16_t>(begin + offsetof(DeliveryMarker, vm_slot), state.vm_slot);
    StoreUnaligned<uint16_t>(begin + offsetof(DeliveryMarker, serial_and_copy_flag),
                             serial | (state.header.hop.IsCopy() ? DeliveryMarker::kCopyFlag : 0));
    Store16(begin + bpf::kEtherTypeOffset, ETH_P_IP);
    return XDP_PASS;
  });
}

// On the egress of a device of the agent, whose packets have the index of its CpuState as their
// mark. Neither a signal nor another packet interrupts it there, so the agent never keeps a lock.
SHARDNAT_TC_PROGRAM run_flow_command(__sk_buff* buffer) {
  if (buffer->mark != 0) RunFlowSteps(buffer->mark);
  return TC_ACT_STOLEN;
}

// These two join a TUN device, which may be in a VM's network namespace, to a veth pair.
SHARDNAT_TC_PROGRAM leave_tun(__sk_buff* buffer) {
  const auto type = static_cast<uint16_t>(buffer->protocol);
  if (bpf::CallHelper<BPF_FUNC_skb_change_head>(buffer, uint64_t{ETH_HLEN}, uint64_t{0}) != 0 ||
      !SocketBuffer(buffer).WriteBytes<sizeof(type)>(bpf::kEtherTypeOffset, sizeof(type), &type)) {
    return TC_ACT_SHOT;
  }
  return SocketBuffer::Redirect(buffer->ifindex ^ kTunPeerFlag);
}
SHARDNAT_TC_PROGRAM enter_tun(__sk_buff* buffer) {
  return SocketBuffer::Redirect(buffer->ifindex ^ kTunPeerFlag, BPF_F_INGRESS);
}

}  // namespace shardnat::host
