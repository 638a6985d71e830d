#include "load/traffic/recorder.h"

#include <algorithm>

namespace shardnat::load {
namespace {

// A flow that opens this late in the following second still counts for its scheduled second.
constexpr Micros kOpenDelayTolerance = 20ms;

uint32_t HashRecipient(uint32_t vm, Endpoint endpoint) {
  const uint64_t endpoint_bits = uint64_t{endpoint.address.value} << 16 | endpoint.port;
  return RandomStream(endpoint_bits).DeriveStream(vm).DrawBits() & PacketTag::kRecipientHashMask;
}

uint8_t GetTcpFlags(const Message& message) {
  switch (message.kind) {
    case MessageKind::kSyn:
      return message.sender == Side::kVm ? kTcpSyn : kTcpSyn | kTcpAck;
    case MessageKind::kFin:
      return kTcpFin | kTcpAck;
    case MessageKind::kRst:
      return kTcpRst | kTcpAck;
    default:
      // With PSH, a host agent's device does not merge segments.
      return message.payload_size > 0 ? kTcpAck | kTcpPush : kTcpAck;
  }
}

PacketFields BuildFields(const Flow& flow, const Message& message, Endpoint vm_endpoint,
                         const PacketTag& tag) {
  PacketFields fields{.source = vm_endpoint,
                      .destination = flow.server->endpoint,
                      .sequence = message.sequence,
                      .acknowledgment = message.acknowledgment,
                      .tcp_flags = flow.record.is_udp ? uint8_t{0} : GetTcpFlags(message),
                      .is_udp = flow.record.is_udp,
                      .payload_size = message.payload_size,
                      .tag = tag};
  if (message.sender == Side::kServer) std::swap(fields.source, fields.destination);
  return fields;
}

void CloseFlow(Micros time, FlowRecord& flow) {
  if (time >= flow.end) return;
  flow.end = time;
  flow.is_closed = true;
}

}  // namespace

TrafficProgress& TrafficProgress::operator+=(const TrafficProgress& other) {
  opened_flow_count += other.opened_flow_count;
  delivered_packet_count += other.delivered_packet_count;
  lost_packet_count += other.lost_packet_count;
  for (const auto& [address, count] : other.open_flow_counts) open_flow_counts[address] += count;
  return *this;
}

Recorder::Recorder(const GeneratorConfig& config, FlowTable& flows, PacketOutput& output)
    : config_(config), flows_(flows), output_(output) {
  record_.buckets.resize(GetBucketIndex(config.workload.phases.GetEnd()) + 1);
  record_.packet_delays.resize(config.workload.phases.GetEnd() / 1s + 1);
}

void Recorder::RecordScheduledFlow(Micros scheduled_time, Micros open_time) {
  TrafficBucket& bucket = GetBucket(scheduled_time);
  ++bucket.scheduled_flow_count;
  if (open_time == kNoTime) return;
  if (open_time / 1s == scheduled_time / 1s || open_time - scheduled_time <= kOpenDelayTolerance) {
    ++bucket.offered_flow_count;
  }
  ++progress_.opened_flow_count;
  record_.flows.emplace_back();
}

void Recorder::SendMessage(Micros now, Flow& flow, const Message& message) {
  FlowRecord& record = flow.record;
  const bool is_outbound = message.sender == Side::kVm;
  const bool is_live = record.IsLive(now);
  const PacketTag tag{
      .packet = static_cast<uint32_t>(first_packet_ + transmissions_.size()),
      .flow = flow.handle.index,
      .recipient_hash = is_outbound ? HashRecipient(kNoVm, flow.server->endpoint)
                                    : HashRecipient(record.vm, {.port = record.inside_port}),
      .generator = config_.id,
      .is_after_flow_end = now >= record.end};
  transmissions_.push_back(
      {now, flow.handle, ++flow.transmission_counts[ToNumber(message.sender)], message, is_live});
  if (is_live) {
    ++GetBucket(now).live_packet_count;
    // The gateway cannot end a flow by dropping its packets.
    PostponeExpiry(now, record);
  }
  if (message.kind == MessageKind::kRst) CloseFlow(now, record);

  const Endpoint vm_endpoint = is_outbound ? GetInsideEndpoint(record) : record.GetPublicEndpoint();
  const Bytes packet = EncodePacket(BuildFields(flow, message, vm_endpoint, tag), buffer_);
  if (is_outbound) {
    output_.SendFromVm(record.vm, packet);
  } else {
    output_.SendFromServer(packet);
  }
}

std::optional<Recorder::Delivery> Recorder::RecordVmReception(Micros now, uint32_t vm,
                                                              const PacketFields& fields) {
  if (!CheckRecipient(now, vm, fields)) return std::nullopt;
  Transmission* transmission = FindTransmission(fields.tag);
  Flow* flow = transmission != nullptr ? flows_.FindFlow(transmission->flow) : nullptr;
  if (flow == nullptr) return std::nullopt;
  return RecordDelivery(now, fields, GetInsideEndpoint(flow->record), *flow, *transmission);
}

std::optional<Recorder::Delivery> Recorder::RecordServerReception(const ServerArrival& arrival) {
  const PacketFields& fields = arrival.fields;
  if (!CheckRecipient(arrival.time, kNoVm, fields)) return std::nullopt;
  const StrayPacket stray{arrival.time, fields.tag.flow, fields.source};
  Transmission* transmission = FindTransmission(fields.tag);
  Flow* flow = transmission != nullptr ? flows_.FindFlow(transmission->flow) : nullptr;
  if (flow == nullptr) {
    AppendRow(&RunRecord::stray_packets, stray);
    return std::nullopt;
  }
  const FlowRecord& record = flow->record;
  if (!record.IsAdmitted()) AdmitFlow(arrival, *flow);
  if (fields.source != record.GetPublicEndpoint()) {
    AppendRow(&RunRecord::stray_packets, stray);
    transmission->is_delivered = true;
    if (!record.is_unanswered) ResetUnknownEndpoint(fields);
    return std::nullopt;
  }
  // An earlier packet can conflict only with a reuse that is itself too early.
  if (arrival.time >= record.end + config_.workload.timeouts.port_reuse_delay / 2) {
    AppendRow(&RunRecord::stray_packets, stray);
  }
  return RecordDelivery(arrival.time, fields, fields.source, *flow, *transmission);
}

void Recorder::RecordDefect(Micros time, PacketDefect defect, uint32_t vm,
                            const PacketFields& fields) {
  if (++record_.defect_counts[ToNumber(defect)] > kMaxExampleCount) return;
  record_.defective_packets.push_back(
      {.time = time,
       .defect = defect,
       .vm = vm,
       .tenant = vm == kNoVm ? 0 : config_.population.vms[vm].tenant,
       .source = fields.source,
       .destination = fields.destination,
       .is_udp = fields.is_udp,
       .has_tag = fields.tag != PacketTag{} && !fields.tag.is_invalid,
       .generator = fields.tag.generator,
       .generator_flow = fields.tag.flow});
}

void Recorder::RecordDataDelivery(Micros time, Flow& flow, Side sender) {
  const Micros first_transmission =
      std::exchange(flow.GetStream(sender).undelivered_since, kNoTime);
  const int64_t stall_ms = std::clamp<int64_t>((time - first_transmission) / 1ms, 0, UINT16_MAX);
  flow.record.application_stall_ms = std::max<int64_t>(flow.record.application_stall_ms, stall_ms);
}

void Recorder::RecordFlowStop(Micros now, Flow& flow) {
  // Data that is still outstanding has stalled until now. But the VM's data of the last round trip
  // may have been delivered, and be crossing the simulated internet.
  RecordDataDelivery(std::min(now - flow.server->round_trip, flow.record.end), flow, Side::kVm);
  RecordDataDelivery(std::min(now, flow.record.end), flow, Side::kServer);
  if (!flow.record.IsAdmitted()) flow.record.end = now;
  if (std::exchange(flow.is_counted_open, false)) {
    --progress_.open_flow_counts[flow.record.public_address];
  }
}

void Recorder::SaveFlow(Micros now, Flow& flow) {
  if (flow.phase != FlowPhase::kStopped) RecordFlowStop(now, flow);
  record_.flows[flow.handle.index] = flow.record;
}

void Recorder::RetireTransmissions(Micros time) {
  while (!transmissions_.empty() && transmissions_.front().time < time) {
    if (!transmissions_.front().is_delivered) RecordLoss(transmissions_.front());
    transmissions_.pop_front();
    ++first_packet_;
  }
}

TrafficBucket& Recorder::GetBucket(Micros time) {
  return record_.buckets[std::min(GetBucketIndex(time), record_.buckets.size() - 1)];
}

Micros Recorder::GetIdleTimeout(const FlowRecord& flow) const {
  return flow.GetIdleTimeout(config_.workload.timeouts);
}

void Recorder::PostponeExpiry(Micros time, FlowRecord& flow) const {
  if (!flow.is_closed && time < flow.end)
    flow.end = std::max(flow.end, time + GetIdleTimeout(flow));
}

Endpoint Recorder::GetInsideEndpoint(const FlowRecord& flow) const {
  return {config_.population.vms[flow.vm].address, flow.inside_port};
}

bool Recorder::CheckRecipient(Micros time, uint32_t vm, const PacketFields& fields) {
  const PacketTag& tag = fields.tag;
  const uint32_t recipient_hash = HashRecipient(
      vm, vm == kNoVm ? fields.destination : Endpoint{.port = fields.destination.port});
  if (tag.is_invalid) {
    RecordDefect(time, PacketDefect::kInvalidForwarded, vm, fields);
    return false;
  }
  if (tag.recipient_hash == recipient_hash && tag.generator == config_.id &&
      tag.flow < record_.flows.size()) {
    return true;
  }
  if (!tag.is_after_flow_end) RecordDefect(time, PacketDefect::kMisdelivered, vm, fields);
  return false;
}

Recorder::Transmission* Recorder::FindTransmission(const PacketTag& tag) {
  const uint32_t position = tag.packet - first_packet_;
  if (position >= transmissions_.size()) return nullptr;
  Transmission& transmission = transmissions_[position];
  return transmission.flow.index == tag.flow ? &transmission : nullptr;
}

void Recorder::AdmitFlow(const ServerArrival& arrival, Flow& flow) {
  FlowRecord& record = flow.record;
  record.admit = std::max(arrival.time, record.start);
  record.public_address = arrival.fields.source.address;
  record.public_port = arrival.fields.source.port;
  record.is_established = record.is_udp;
  record.end = record.admit + GetIdleTimeout(record);
  if (flow.phase != FlowPhase::kStopped) {
    flow.is_counted_open = true;
    ++progress_.open_flow_counts[record.public_address];
  }
}

void Recorder::ResetUnknownEndpoint(const PacketFields& received) {
  if (received.is_udp || (received.tcp_flags & (kTcpSyn | kTcpRst)) != 0) return;
  const PacketFields reset{.source = received.destination,
                           .destination = received.source,
                           .sequence = received.acknowledgment,
                           .tcp_flags = kTcpRst,
                           .tag = {.flow = Flow::kFreeSlot, .is_after_flow_end = true}};
  output_.SendFromServer(EncodePacket(reset, buffer_));
}

std::optional<Recorder::Delivery> Recorder::RecordDelivery(Micros time, const PacketFields& fields,
                                                           Endpoint vm_endpoint, Flow& flow,
                                                           Transmission& transmission) {
  const Message& message = transmission.message;
  const uint32_t recipient_vm = message.sender == Side::kServer ? flow.record.vm : kNoVm;
  PacketFields expected = BuildFields(flow, message, vm_endpoint, fields.tag);
  if (fields != expected) {
    // A gateway removes the FIN from the copy of a connection's first segment after the handshake.
    if (message.IsFirstData()) expected.tcp_flags &= ~kTcpFin;
    RecordDefect(time, fields == expected ? PacketDefect::kDuplicate : PacketDefect::kCorrupted,
                 recipient_vm, fields);
    return std::nullopt;
  }
  if (std::exchange(transmission.is_delivered, true)) {
    RecordDefect(time, PacketDefect::kDuplicate, recipient_vm, fields);
    return std::nullopt;
  }
  ++progress_.delivered_packet_count;
  TrafficBucket& bucket = GetBucket(time);
  ++bucket.delivered_packet_count;
  bucket.delivered_byte_count += GetHeaderSize(fields.is_udp) + fields.payload_size;
  if (const size_t second = transmission.time / 1s;
      transmission.was_live && second < record_.packet_delays.size()) {
    record_.packet_delays[second].AddDelay(time - transmission.time);
  }

  FlowRecord& record = flow.record;
  if (message.sender == Side::kServer) {
    record.last_inbound_ordinal = std::max(record.last_inbound_ordinal, transmission.ordinal);
    if (message.kind == MessageKind::kSyn && !record.is_established &&
        flow.phase != FlowPhase::kStopped && record.IsLive(time)) {
      record.is_established = true;
      record.end = time + GetIdleTimeout(record);
    }
  }
  PostponeExpiry(time, record);
  if (message.kind == MessageKind::kFin) {
    flow.GetStream(message.sender).is_fin_delivered = true;
    if (flow.GetStream(GetOtherSide(message.sender)).is_fin_delivered) CloseFlow(time, record);
  }
  return Delivery{&flow, message};
}

void Recorder::RecordLoss(const Transmission& transmission) {
  const Message& message = transmission.message;
  Flow* flow = flows_.FindFlow(transmission.flow);
  FlowRecord& record = flow != nullptr ? flow->record : record_.flows[transmission.flow.index];
  if (message.sender == Side::kVm && transmission.ordinal == 1) record.has_lost_first_packet = true;
  if (message.kind == MessageKind::kFin || message.kind == MessageKind::kRst) {
    record.has_lost_closing_packet = true;
  }
  // The gateway need not deliver the packets of a flow that has ended.
  if (!transmission.was_live && transmission.time >= record.end && record.IsAdmitted()) return;
  ++progress_.lost_packet_count;
  AppendRow(
      &RunRecord::lost_packets,
      LostPacket{transmission.time, transmission.flow.index, transmission.ordinal, message.sender,
                 transmission.was_live, message.IsFirstData(), message.kind == MessageKind::kSyn});
}

}  // namespace shardnat::load
