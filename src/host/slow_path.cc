#include "host/slow_path.h"

#include "host/flow_packet.h"
#include "packet/fragmenter.h"
#include "packet/large_packet.h"
#include "packet/responses.h"

namespace shardnat::host {
namespace {

// An attachment that is older than the timeout has an entry for each live connection. So a later
// entry that starts in mid-stream is that of an expired one.
tunnel::FlowTag GetAnswerTag(const HostEntry& host, const FlowStore::Attachment& attachment,
                             const FlowEntry& entry) {
  if (!entry.id.IsTcp() || entry.flow_tag != tunnel::kUnknownFlowTag) return entry.GetFlowTag();
  if (!attachment.timeouts || !entry.HasOwnNumber()) return tunnel::kLostFlowTag;
  const Time complete_time = attachment.start_time + attachment.timeouts->tcp_established_ms * 1ms;
  return entry.number.GetCounter() >
                 tunnel::ToConnectionCounter(ReadSendClockNs(host, ToNanoseconds(complete_time)))
             ? tunnel::kExpiredFlowTag
             : tunnel::kLostFlowTag;
}

}  // namespace

using packet::PacketKind;
using packet::PacketView;

static_assert(reachability::kQueryTypeAndCode == ToNumber(packet::IcmpError::kReachabilityQuery) &&
              reachability::kAnswerTypeAndCode == ToNumber(packet::IcmpError::kReachabilityAnswer));

void SlowPath::ForwardVmPacket(Time now, const AttachedVm& vm, const AgentEvent& event,
                               Bytes packet, absl::FunctionRef<void(const AgentEvent&)> report) {
  const Duration age = std::max(now - Time(Duration(event.time_ns)), Duration{});
  if (ToNanoseconds(Time(age)) >= tables_.host().settings.max_packet_age_ns) {
    return tables_.counters().Add(HostDrop::kStaleDevicePacket);
  }
  if (event.segment_size != 0) {
    const packet::LargePacket large{packet::ParsePacket(packet), event.segment_size};
    // UDP is in the pinned queue only from the programs of 0.7.0, during an upgrade.
    if ((large.view.kind != PacketKind::kTcp && large.view.kind != PacketKind::kUdp) ||
        large.CountSegments() > kMaxSegmentCount) {
      return tables_.counters().Add(HostDrop::kMalformedPacket);
    }
  }
  ForEachSegment(packet, event.segment_size,
                 [&](Bytes segment) { ForwardSegment(now, age, vm, segment, report); });
}

void SlowPath::ForwardSegment(Time now, Duration age, const AttachedVm& vm, Bytes bytes,
                              absl::FunctionRef<void(const AgentEvent&)> report) {
  const size_t mtu = tables_.host().settings.tunnel_mtu;
  const PacketView packet = packet::ParsePacket(bytes);
  if (!packet.IsValid() || (packet.bytes.size() > mtu && packet.HasDontFragment())) {
    return RejectPacket(vm.token.vm, packet);
  }
  PacketState state{.now_ns = ToNanoseconds(now),
                    .vm_slot = vm.slot,
                    .segment_count = static_cast<uint32_t>((packet.bytes.size() + mtu - 1) / mtu)};
  const PacketContext<HostTables> context{tables_, tables_.host(), tables_.counters(), state};
  if (packet.GetSourceAddress() != vm.token.inside_address) {
    return context.Drop(HostDrop::kSpoofedSource);
  }
  constexpr auto kOutbound = packet::Direction::kOutbound;
  FlowId id = GetFlowId(vm.GetKey(), packet, kOutbound);
  const bool is_fragment = packet.kind == PacketKind::kFragment;
  const std::tuple key(vm.token.vm, packet.GetDestinationAddress(), id.protocol, packet.GetIpId());
  FragmentedPacket& recent =
      recent_packets_[(ToNumber(vm.token.vm) + packet.GetDestinationAddress().value +
                       packet.GetIpId()) %
                      recent_packets_.size()];
  FragmentedPacket decision{key, SelectSlice(vm, id, tunnel::kAnySlice)};
  if (const std::optional<FlowPacket> tracked = ReadFlowPacket(vm.GetKey(), packet, kOutbound)) {
    state.flow.packet = *tracked;
    TrackVmPacket(context, GetEntry(vm).settings.Get());
    if (state.event.kind != AgentEvent::Kind::kNone) report(state.event);
    decision.verdict = state.flow.verdict;
    if (is_fragment) recent = decision;
  } else {
    if (is_fragment && recent.key == key) {
      decision = packet.HasMoreFragments() ? recent : std::exchange(recent, {});
    } else if (const auto entry = is_fragment ? std::nullopt : flows_.FindEntry(id)) {
      decision.verdict.redirect = entry->redirect;
    }
    FlowAction& action = decision.verdict.action;
    if (action == FlowAction::kForward && !AdmitPacket(now, vm, state.segment_count)) {
      action = FlowAction::kDropForRate;
    }
    CountFlowDrop(context, action);
  }
  if (decision.verdict.action != FlowAction::kForward) return;
  if (is_fragment) {
    id.tuple = MakeTuple(0, {packet.GetDestinationAddress()});  // All fragments have one hash.
  } else if (decision.verdict.redirect != tunnel::kAnySlice) {
    decision.slice = decision.verdict.redirect;
  }
  packet::ForEachFragment(packet, mtu, [&](Bytes part) {
    forwarder_.SendPacket(now, age, vm.slot, decision.slice, HashFlow(tables_.host(), id),
                          decision.verdict.marks, part);
  });
}

void SlowPath::RejectPacket(VmId vm, const PacketView& packet) {
  PacketCounters& counters = tables_.counters();
  if (packet.kind == PacketKind::kMalformed) return counters.Add(HostDrop::kMalformedPacket);
  if (!packet.IsValid()) return counters.Add(HostDrop::kUnsupportedPacket);
  counters.Add(HostDrop::kPacketTooBig);
  // The errors have no rate limit, because each returns only to the VM that caused it.
  packet::ResponseBuffer buffer;
  const Bytes error = packet::BuildIcmpError(packet, packet::IcmpError::kFragmentationNeeded,
                                             packet.GetDestinationAddress(), buffer,
                                             tables_.host().settings.tunnel_mtu);
  if (!error.empty()) vm_sink_.WritePacket(vm, error);
}

bool SlowPath::AdmitPacket(Time now, const AttachedVm& vm, uint32_t segment_count) {
  return GetEntry(vm).limiter.AdmitPacket(tables_.host().settings.token_intervals,
                                          ToNanoseconds(now), /*is_first_packet=*/false,
                                          segment_count);
}

void SlowPath::SendSegmentFromVm(Time now, const AttachedVm& vm, const FlowEntry& entry,
                                 const TcpSegment& segment) {
  if (!vm.keys || !AdmitPacket(now, vm, /*segment_count=*/1)) return;
  packet::ResponseBuffer buffer;
  forwarder_.SendPacket(
      now, /*age=*/0s, vm.slot, SelectSlice(vm, entry.id, entry.redirect),
      HashFlow(tables_.host(), entry.id), {.flow_tag = entry.flow_tag},
      packet::BuildTcpSegment({vm.token.inside_address, GetInsidePort(entry.id.tuple)},
                              GetRemote(entry.id.tuple), segment.flags, segment.sequence,
                              segment.ack, segment.window, buffer));
}

void SlowPath::SendSegmentToVm(const AttachedVm& vm, const FlowId& id, const TcpSegment& segment) {
  packet::ResponseBuffer buffer;
  vm_sink_.WritePacket(vm.token.vm,
                       packet::BuildTcpSegment(
                           GetRemote(id.tuple), {vm.token.inside_address, GetInsidePort(id.tuple)},
                           segment.flags, segment.sequence, segment.ack, segment.window, buffer));
}

void SlowPath::AnswerQuery(Time now, const AttachedVm& vm, const AgentEvent& event,
                           const OutageHistory& outages, tunnel::DatagramBatch& batch) {
  // The announcement of an expiry gets an answer only if that delays the expiry.
  const Duration idle_duration = event.idle_duration_ms * 1ms;
  const Duration delay = outages.GetDelay(now - idle_duration);
  if (!vm.keys || (idle_duration > 0s && delay == 0s)) return;
  const FlowId& id = event.packet.id;
  const HostEntry& host = tables_.host();
  packet::ResponseBuffer answer_buffer;
  const Bytes answer =
      packet::BuildReachabilityMessage(packet::IcmpError::kReachabilityAnswer,
                                       {TenantId{},
                                        id.protocol,
                                        {vm.token.inside_address, GetInsidePort(id.tuple)},
                                        GetRemote(id.tuple)},
                                       event.slice, answer_buffer, delay);
  if (idle_duration > 0s &&
      GetEntry(vm).limiter.AdmitAnswer(host.settings.token_intervals, ToNanoseconds(now))) {
    forwarder_.SendPacket(now, /*age=*/0s, vm.slot, event.slice, HashFlow(host, id), {}, answer);
  }
  // It matters most when no router works, so it also goes directly.
  const VmKey& key = GetEntry(vm).settings.Get().current;
  tunnel::AttachedHeader header;
  StartHeader(host, ToNanoseconds(now), key, tunnel::Type::kOutbound, header);
  header.hop.slice = event.slice;
  if (const std::optional<FlowSnapshot> entry = flows_.FindEntry(id)) {
    header.SetMarks({.flow_tag = GetAnswerTag(host, flows_.GetAttachment(id.attachment), *entry)});
  } else {
    header.SetMarks({.is_previous_closed = true});  // The data path's answer has no tag either.
  }
  batch.AddDatagram(event.shard, SocketIndex::kPrimary, [&](tunnel::Buffer& buffer) {
    tunnel::AppendAttachedDatagram(tunnel::Type::kOutbound, header, key.key, answer, buffer);
  });
}

SliceId SlowPath::SelectSlice(const AttachedVm& vm, const FlowId& id, SliceId redirect) const {
  return host::SelectSlice(tables_.host(), GetEntry(vm).settings.Get(), GetRemote(id.tuple).address,
                           redirect);
}

}  // namespace shardnat::host
