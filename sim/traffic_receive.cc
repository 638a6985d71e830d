// The receiving half of Traffic.

#include "sim/traffic.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;
namespace tcp = packet::tcp;

constexpr uint16_t kDnsPort = 53;

Duration GetIdleTimeout(const Flow& flow, const nat::IdleTimeouts& timeouts) {
  if (flow.key.protocol == Protocol::kIcmp) return timeouts.icmp;
  if (flow.key.protocol == Protocol::kTcp) {
    return flow.is_established ? timeouts.tcp_established
                               : std::min(timeouts.tcp_opening, timeouts.tcp_established);
  }
  return flow.key.remote.port == kDnsPort ? std::min(timeouts.udp, timeouts.answered_dns)
                                          : timeouts.udp;
}

// A copy of first data is cut to its headers. See fastpath::RemovePayloadAndFin().
bool IsIntact(const SentPacket& sent, const packet::PacketView& received, Side receiver,
              bool is_cut_copy) {
  const packet::FlowKey& key = sent.flow->key;
  const Endpoint remote = receiver == Side::kVm ? received.flow_source : received.flow_destination;
  return sent.sender != receiver && received.flow_protocol == key.protocol &&
         remote == key.remote && (is_cut_copy || received.GetPayload().size() == sent.payload_size);
}

}  // namespace

void Traffic::ReceivePacket(std::optional<VmId> vm, Bytes bytes) {
  const packet::PacketView received = packet::ParsePacket(bytes);
  const std::optional<PacketId> id = FindPacketTag(received);
  if (world_.IsTracing(TraceLevel::kPackets)) {
    world_.WriteTrace(TraceLevel::kPackets, "{}{} receives {}",
                      id ? fmt::format("flow {}: ", packets_.at(*id).flow->index) : "",
                      vm ? fmt::format("VM {}", ToNumber(*vm)) : "server", FormatPacket(received));
  }
  const Side receiver = vm ? Side::kVm : Side::kServer;
  const bool is_cut_copy = id && packets_.at(*id).is_first_data && received.GetPayload().empty() &&
                           !received.HasTcpFlag(tcp::kFin);
  if (!received.IsValid() || !packet::HasValidChecksums(bytes) ||
      (id && !IsIntact(packets_.at(*id), received, receiver, is_cut_copy))) {
    return world_.ReportViolation("P0: corrupted " + FormatPacket(received));
  }
  if (!id && IsGatewayMessage(received)) {
    return world_.ReportViolation("P0: an endpoint received the probe " + FormatPacket(received));
  }
  if (!id && vm && AnswerProbe(*vm, received)) return;
  if (!id) {
    raw_packets_.push_back({vm, {bytes.begin(), bytes.end()}});
    if (vm) ObserveGatewayError(*vm, received);
    return;
  }

  SentPacket& sent = packets_[*id];
  Flow& flow = flows_[sent.flow->index];
  if (vm) {
    checker_.CheckVmReceive(sent, *vm, received.flow_destination);
    if (*vm != flow.vm || received.flow_destination != flow.key.inside) return;
    ObserveAtVm(sent);
  } else {
    checker_.CheckServerReceive(sent, received.flow_source);
    ObserveAtServer(sent, received.flow_source);
  }
  if (is_cut_copy) return;  // It has delivered no data.
  if (sent.delivery_time != kNever) {
    ++world_.counters()["duplicate_packets"];
    return;
  }
  sent.delivery_time = world_.now();
  --flow.undelivered_count;
  ++(vm ? flow.vm_receive_count : flow.server_receive_count);
  if (flow.key.protocol != Protocol::kTcp) return;
  UpdateSocket(sent, received);
  AnswerSegment(flow, receiver, received);
}

void Traffic::ObserveAtServer(const SentPacket& sent, Endpoint source) {
  Flow& flow = flows_[sent.flow->index];
  if (sent.send_time >= sent.flow_end_time) flow.session_start_time = world_.now();
  if (flow.public_endpoint == source) return RefreshFlow(flow, sent);
  if (flow.public_endpoint && flow.IsClosed()) return;  // A late packet has opened a new session.
  if (sent.UsesExpiredEndpoint(source)) return;

  flow.expired_endpoint = std::exchange(flow.public_endpoint, source);
  flow.expired_send_deadline =
      std::min(flow.GetEndTime(), world_.now() - GetIdleTimeout(flow, timeouts_));
  flow.admission_time = flow.session_start_time = world_.now();
  flow.is_established = flow.key.protocol != Protocol::kTcp;
  RefreshFlow(flow, sent);
  for (const Loss& loss : losses_) {
    if (sent.send_time > loss.time || !loss.prefix.Contains(source.address)) continue;
    flow.is_lost = true;
    flow.close_time = std::min(flow.close_time, loss.time);
    checker_.ForgetRemotes(loss.prefix);
  }
  if (!flow.IsLive(world_.now())) return;
  checker_.CheckAdmission(flow);
  if (admission_handler_) admission_handler_(flow);
}

void Traffic::ObserveAtVm(const SentPacket& sent) {
  Flow& flow = flows_[sent.flow->index];
  if (flow.public_endpoint != sent.destination) return;
  flow.is_established = true;
  flow.is_answered = flow.key.protocol == Protocol::kIcmp ||
                     (flow.key.protocol == Protocol::kUdp && flow.key.remote.port != kDnsPort);
  RefreshFlow(flow, sent);
}

void Traffic::RefreshFlow(Flow& flow, const SentPacket& sent) const {
  // A flow that was idle for its timeout has ended, even if a later packet still finds its session.
  if (!sent.can_open_session && sent.send_time >= flow.expiry_time) return;
  flow.expiry_time = std::max(flow.expiry_time, sent.send_time + GetIdleTimeout(flow, timeouts_));
}

void Traffic::TcpEndpoint::UpdateGaps(Time now, const packet::PacketView& segment) {
  constexpr Duration kRetransmissionTimeout = 200ms;
  const uint32_t begin = segment.GetTcpSequence();
  const uint32_t end = segment.GetTcpSequenceEnd();
  if (segment.HasTcpFlag(tcp::kFin)) return gaps.clear();
  if (!expected_sequence || begin == end) return;
  if (static_cast<int32_t>(begin - *expected_sequence) > 0) {
    return gaps.push_back({*expected_sequence, begin, now + kRetransmissionTimeout});
  }
  const auto gap = std::ranges::find_if(
      gaps, [&](const Gap& entry) { return begin - entry.begin < entry.end - entry.begin; });
  if (gap == gaps.end()) return;
  const Gap first_part{std::exchange(gap->begin, end), begin, gap->end_time};
  gaps.insert(gap, first_part);
  std::erase_if(
      gaps, [](const Gap& entry) { return static_cast<int32_t>(entry.end - entry.begin) <= 0; });
}

void Traffic::AnswerSegment(const Flow& flow, Side receiver, const packet::PacketView& segment) {
  TcpEndpoint& endpoint = GetTcpEndpoint(flow, receiver);
  const uint32_t end = segment.GetTcpSequenceEnd();
  endpoint.UpdateGaps(world_.now(), segment);
  // An empty segment advances nothing, or the receiver would acknowledge a FIN that was lost.
  if (end != segment.GetTcpSequence() &&
      static_cast<int32_t>(end - endpoint.expected_sequence.value_or(end)) >= 0) {
    endpoint.expected_sequence = end;
  }
  const bool is_live = flow.IsLive(world_.now());
  if (segment.HasTcpFlag(tcp::kSyn) && is_live) {
    SendSegment(flow, receiver, receiver == Side::kServer ? tcp::kSyn : tcp::kAck);
  }
  if (!segment.HasTcpFlag(tcp::kFin) || !flow.is_established) return;
  endpoint.has_received_fin = true;
  if (GetTcpEndpoint(flow, Side::kVm).has_received_fin &&
      GetTcpEndpoint(flow, Side::kServer).has_received_fin) {
    AbandonFlow(flow);
  }
  if (connections_[flow.index].answers_fin && !endpoint.has_sent_fin && is_live) {
    SendFin(flow, receiver);
  } else {
    SendSegment(flow, receiver, tcp::kAck);
  }
}

void Traffic::ObserveGatewayError(VmId vm, const packet::PacketView& error) {
  const packet::FlowKey key{{}, error.flow_protocol, error.flow_destination, error.flow_source};
  const auto entry = flow_indexes_.find({vm, key});
  if (entry == flow_indexes_.end()) return;
  Flow& flow = flows_[entry->second];

  if (error.HasTcpFlag(tcp::kRst) &&
      error.GetTcpSequence() == GetTcpEndpoint(flow, Side::kVm).expected_sequence) {
    checker_.CheckGatewayReset(flow);
    ++flow.gateway_reset_count;
    GetTcpEndpoint(flow, Side::kVm).socket_end_time = world_.now();
    ++world_.counters()["gateway_resets"];
    AbandonFlow(flow);
  }
  if (error.kind != packet::PacketKind::kIcmpError) return;
  const uint16_t quoted_ip_id = Load16(&error.GetPayload()[packet::ipv4::kIdOffset]);
  const size_t age = static_cast<uint16_t>(packets_.size() - 1 - quoted_ip_id);
  if (age >= packets_.size()) return;
  const SentPacket& refused = packets_[packets_.size() - 1 - age];
  if (refused.flow != &flow) return;
  checker_.CheckRefusal(refused);
  ++flow.refusal_count;
}

}  // namespace shardnat::sim
