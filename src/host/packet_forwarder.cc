#include "host/packet_forwarder.h"

#include <algorithm>

#include "host/flow_packet.h"
#include "packet/large_packet.h"

namespace shardnat::host {

void ForEachSegment(Bytes packet, uint16_t segment_size, absl::FunctionRef<void(Bytes)> visit) {
  if (segment_size == 0) return visit(packet);
  // A segment is complete once the next one is allocated.
  tunnel::Buffer segment;
  packet::WriteSegments({packet::ParsePacket(packet), segment_size}, [&](size_t size) {
    if (!segment.empty()) visit(segment);
    segment.resize(size);
    return MutableBytes(segment);
  });
  visit(segment);
}

PacketForwarder::PacketForwarder(HostTables& tables, size_t max_copy_byte_count,
                                 DatagramSender& sender, VmPacketSink& vm_sink,
                                 EventHandler handle_event)
    : tables_(tables),
      max_copy_byte_count_(max_copy_byte_count),
      sender_(sender),
      vm_sink_(vm_sink),
      handle_event_(std::move(handle_event)) {}

void PacketForwarder::ForwardVmPacket(Time now, VmId vm, Bytes packet, uint16_t segment_size) {
  PacketState state{.now_ns = ToNanoseconds(now), .vm_slot = FindVmSlot(tables_, vm)};
  ReadPacketHead(packet, segment_size, state.head);
  DecideVmPacket(MakeContext(state));
  FinishPacket(state, packet);
  if (state.verdict.action != Action::kPassToAgent) return ReportEvents(state);
  tables_.counters().Add(HostCounter::kPacketsToAgent);
  ReportEvents(state, packet);
}

bool PacketForwarder::ForwardDatagram(Time now, Endpoint source, Bytes datagram,
                                      Duration wait_time) {
  if (datagram.size() < sizeof(tunnel::AttachedHeader)) return false;
  PacketState state{.now_ns = ToNanoseconds(now),
                    .wait_ns = static_cast<uint64_t>(wait_time.count()),
                    .source = source,
                    .header = LoadUnaligned<tunnel::AttachedHeader>(datagram.data())};
  const Action action = ClassifyDatagram(state.header);
  if (action == Action::kPassToAgent) return false;
  state.vm_slot = FindVmSlot(tables_, state.header.attachment.vm);
  const Bytes body = datagram.subspan(sizeof(state.header));
  ReadPacketHead(body, /*segment_size=*/0, state.head);
  action == Action::kDeliver ? ForwardDelivery(state, body) : AnswerProbeMessage(state, body);
  return true;
}

void PacketForwarder::ForwardDelivery(PacketState& state, Bytes packet) {
  const PacketContext context = MakeContext(state);
  VerifyDelivery(context);
  if (state.verdict.action != Action::kDrop) CheckStamp(context);
  if (state.verdict.action == Action::kAnswerQuery) {
    AnswerQuery(context);
    FinishPacket(state, state.head.bytes);
  } else if (state.verdict.action == Action::kDeliver) {
    DecideDelivery(context, state.header.hop.IsCopy());
  }
  ReportEvents(state);
  if (state.verdict.action == Action::kDeliver) {
    vm_sink_.WritePacket(state.header.attachment.vm, packet);
  }
}

void PacketForwarder::AnswerProbeMessage(PacketState& state, Bytes message) {
  const PacketContext context = MakeContext(state);
  thread_local MessageBuffer buffer;
  if (message.size() > packet::ipv4::kMaxPacketSize - tunnel::kMaxOverhead) {
    return context.Drop(HostDrop::kMalformedDatagram);
  }
  std::ranges::copy(message, &buffer.bytes[MessageBuffer::kMessageOffset]);
  VerifyProbe(context, buffer);
  if (state.verdict.action != Action::kDrop) CheckStamp(context);
  if (state.verdict.action != Action::kDrop) AnswerProbe(context, buffer);
  if (state.verdict.action == Action::kDrop) return;
  batch_.AddDatagram(state.verdict.destination, SocketIndex::kPrimary, [&](tunnel::Buffer& output) {
    output.resize(output.size() + sizeof(state.header));
    StoreUnaligned(&output[output.size() - sizeof(state.header)], state.header);
    output.insert(output.end(), buffer.bytes.begin(), buffer.bytes.begin() + state.head.size);
  });
  ReportEvents(state);
}

void PacketForwarder::SendPacket(Time now, Duration age, VmSlot slot, SliceId slice,
                                 uint32_t flow_hash, const tunnel::PacketMarks& marks,
                                 Bytes packet) {
  PacketState state{.now_ns = ToNanoseconds(now), .vm_slot = slot};
  const PacketContext context = MakeContext(state);
  const VmEntry* vm = context.FindSender();
  if (vm == nullptr) return context.Drop(HostDrop::kNotAttached);
  ReadPacketHead(packet, /*segment_size=*/0, state.head);
  state.verdict.flow_hash = flow_hash;
  AddressPacket(context, vm->settings.Get(), slice, marks);
  state.header.hop.age_us = age / 1us;
  FinishPacket(state, packet);
  ReportEvents(state);
}

void PacketForwarder::FinishPacket(PacketState& state, Bytes packet) {
  if (state.verdict.action == Action::kSend) SignPacket(MakeContext(state));
  if (state.verdict.action != Action::kSend) return;
  ForEachSegment(packet.first(state.head.GetTotalSize()), state.head.segment_size,
                 [&](Bytes segment) { SendDatagram(state, segment); });
}

void PacketForwarder::SendDatagram(const PacketState& state, Bytes packet) {
  const Verdict& verdict = state.verdict;
  const auto append = [&](tunnel::Buffer& buffer) {
    const size_t offset = buffer.size();
    const auto* header = reinterpret_cast<const uint8_t*>(&state.header);
    buffer.insert(buffer.end(), header, header + sizeof(state.header));
    buffer.insert(buffer.end(), packet.begin(), packet.end());
    if (!verdict.keeps_copy) return;
    overflow_count_ += copies_[RouterId{verdict.router_id}].AddCopy(
        Time(Duration(state.now_ns)), Bytes(buffer).subspan(offset), max_copy_byte_count_);
  };
  batch_.AddDatagram(verdict.destination, SocketIndex::kPrimary, append,
                     verdict.flow_hash % DatagramTrain::kFlowPortCount);
}

void PacketForwarder::ReportEvents(PacketState& state, Bytes packet) {
  if (state.verdict.wakes_agent && state.event.kind == AgentEvent::Kind::kNone) {
    state.SetEvent(AgentEvent::Kind::kWakeup);
  }
  if (state.event.kind != AgentEvent::Kind::kNone) handle_event_(state.event, packet);
}

void PacketForwarder::VisitCopies(RouterId router, std::optional<tunnel::Round> round,
                                  Time /*start_time*/, Visitor visit) {
  copies_[router].VisitCopies([&](Time send_time, Bytes datagram) {
    if (IsOfRound(LoadUnaligned<tunnel::HopHeader>(datagram.data()), round)) {
      visit(send_time, datagram);
    }
  });
}

void PacketForwarder::DiscardCopiesBefore(RouterId router, Time send_time) {
  if (const auto store = copies_.find(router); store != copies_.end()) {
    store->second.DiscardCopiesBefore(send_time);
  }
}

}  // namespace shardnat::host
