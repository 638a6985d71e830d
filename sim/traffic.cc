// The sending half of Traffic. The receiving half is in traffic_receive.cc.

#include "sim/traffic.h"

#include "base/check.h"
#include "fastpath/copy_rules.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;
namespace tcp = packet::tcp;

constexpr uint16_t kFirstInsidePort = 10'000;
constexpr uint16_t kInsidePortCount = 55'000;

}  // namespace

const Flow& Traffic::OpenFlow(const FlowSpec& spec) {
  packet::FlowKey key{{}, spec.protocol, {spec.vm.address, spec.inside_port}, spec.remote};
  if (key.inside.port == 0) {
    key.inside.port = kFirstInsidePort + opened_flow_counts_[spec.vm.id]++ % kInsidePortCount;
  }
  if (key.protocol == Protocol::kIcmp) key.remote.port = 0;
  flow_indexes_[{spec.vm.id, key}] = flows_.size();
  key.tenant = spec.vm.tenant;

  const Flow& flow = flows_.emplace_back(Flow{flows_.size(), spec.vm.id, key, world_.now()});
  Connection& connection = connections_.emplace_back();
  connection.is_server_silent = spec.is_server_silent;
  connection.icmp_code = spec.icmp_code;
  for (TcpEndpoint& endpoint : connection.endpoints) {
    endpoint.initial_sequence = static_cast<uint32_t>(world_.random()());
    endpoint.next_sequence = endpoint.initial_sequence + 1;
  }
  SendPacket(flow, Side::kVm);
  return flow;
}

void Traffic::SendPacket(const Flow& flow, Side side, size_t payload_size) {
  if (flow.key.protocol != Protocol::kTcp) return TransmitPacket(flow, side, {}, payload_size);
  if (!flow.is_established) return SendSegment(flow, side, tcp::kSyn);
  if (GetTcpEndpoint(flow, side).has_sent_fin) return SendSegment(flow, side, tcp::kFin);
  SendSegment(flow, side, tcp::kPsh, payload_size);
}

void Traffic::SendFin(const Flow& flow, Side side) {
  SHARDNAT_CHECK(flow.is_established);
  TcpEndpoint& endpoint = GetTcpEndpoint(flow, side);
  if (!std::exchange(endpoint.has_sent_fin, true)) ++endpoint.next_sequence;
  SendSegment(flow, side, tcp::kFin);
}

void Traffic::CloseFlow(const Flow& flow, Side side) {
  connections_[flow.index].answers_fin = true;
  SendFin(flow, side);
}

void Traffic::ResetFlow(const Flow& flow, Side side) {
  SendSegment(flow, side, tcp::kRst);
  GetTcpEndpoint(flow, side).has_sent_reset = true;
  GetTcpEndpoint(flow, side).socket_end_time = world_.now();
  AbandonFlow(flow);
}

void Traffic::AbandonFlow(const Flow& flow) {
  flows_[flow.index].close_time = std::min(flow.close_time, world_.now());
}

void Traffic::LoseFlows(Ipv4Prefix prefix) {
  losses_.push_back({prefix, world_.now()});
  checker_.ForgetRemotes(prefix);
  for (Flow& flow : flows_) {
    if (!flow.public_endpoint || !prefix.Contains(flow.public_endpoint->address)) continue;
    flow.is_lost = true;
    AbandonFlow(flow);
  }
}

void Traffic::RecordStrandedPacket(PacketId id, Time replica_start_time) {
  // The buddy learns of a commit within a heartbeat interval or two, and its clock may be slow.
  const Duration session_start_duration =
      Duration(fastpath::GetCopyCommitMarginNs(max_packet_age_.count())) * 102 / 100 + 30ms;
  SentPacket& packet = packets_[id];
  const Flow& flow = *packet.flow;
  flows_[flow.index].has_stranded_reset |= packet.is_reset && packet.sender == Side::kVm;
  const bool is_replica_new = replica_start_time <= packet.send_time &&
                              packet.send_time - session_start_duration < replica_start_time;
  const bool is_session_new = flow.key.protocol == Protocol::kTcp ||
                              packet.send_time >= packet.flow_end_time || is_replica_new ||
                              packet.send_time - session_start_duration < flow.session_start_time;
  packet.needs_retry |=
      packet.is_first_data || (packet.can_open_session && is_session_new && !packet.is_answered);
}

int Traffic::CountPacketsLostAtFailures() const {
  return static_cast<int>(std::ranges::count_if(packets_, &SentPacket::IsLostAtFailure));
}

void Traffic::RetransmitLostSyns() {
  for (size_t id = 0, count = packets_.size(); id < count; ++id) {
    const Flow& flow = *packets_[id].flow;
    if (packets_[id].IsLostAtFailure() && flow.key.protocol == Protocol::kTcp &&
        !flow.is_established) {
      SendPacket(flow, Side::kVm);
    }
  }
}

Traffic::TcpEndpoint& Traffic::GetTcpEndpoint(const Flow& flow, Side side) {
  SHARDNAT_CHECK(flow.key.protocol == Protocol::kTcp);
  return connections_[flow.index].endpoints.at(ToNumber(side));
}

uint32_t Traffic::GetAck(TcpEndpoint& endpoint) const {
  std::erase_if(endpoint.gaps, [&](const Gap& gap) { return gap.end_time <= world_.now(); });
  return endpoint.gaps.empty() ? endpoint.expected_sequence.value() : endpoint.gaps.front().begin;
}

void Traffic::SendSegment(const Flow& flow, Side side, uint8_t tcp_flags, size_t payload_size) {
  if (side == Side::kServer && connections_[flow.index].is_server_silent) return;
  TcpEndpoint& endpoint = GetTcpEndpoint(flow, side);
  if (endpoint.has_sent_reset) return;
  packet::PacketSpec spec{.tcp_flags = tcp_flags, .sequence = endpoint.next_sequence};
  if (tcp_flags == tcp::kSyn) spec.sequence = endpoint.initial_sequence;
  if (tcp_flags == tcp::kFin) --spec.sequence;
  if (endpoint.expected_sequence) {
    spec.tcp_flags |= tcp::kAck;
    spec.ack = GetAck(endpoint);
  }
  endpoint.next_sequence += payload_size;
  TransmitPacket(flow, side, std::move(spec), payload_size);
}

void Traffic::TransmitPacket(const Flow& flow, Side side, packet::PacketSpec spec,
                             size_t payload_size) {
  if (side == Side::kVm) {
    spec.source = flow.key.inside;
    spec.destination = flow.key.remote;
  } else {
    if (!flow.public_endpoint) return;
    spec.source = flow.key.remote;
    spec.destination = *flow.public_endpoint;
    spec.icmp_type = packet::icmp::kEchoReply;
  }
  const auto id = static_cast<PacketId>(packets_.size());
  spec.protocol = flow.key.protocol;
  spec.icmp_code = connections_[flow.index].icmp_code;
  spec.ip_id = static_cast<uint16_t>(id);  // An ICMP error need not quote the tag.
  spec.payload.assign(payload_size, static_cast<char>(id));
  AddPacketTag(spec, id);

  const bool is_opening = spec.protocol != Protocol::kTcp || spec.tcp_flags == tcp::kSyn;
  // Linux accepts a SYN cookie also from the next three sequence numbers.
  const bool is_first_data = !is_opening && side == Side::kVm &&
                             (payload_size > 0 || (spec.tcp_flags & tcp::kFin) != 0) &&
                             spec.sequence - GetTcpEndpoint(flow, side).initial_sequence <= 4;
  const bool is_handshake_ack = !is_opening && side == Side::kVm && payload_size == 0 &&
                                spec.tcp_flags == tcp::kAck &&
                                spec.sequence == GetTcpEndpoint(flow, side).initial_sequence + 1;
  flows_[flow.index].has_expired |= flow.public_endpoint && !flow.IsLive(world_.now());
  packets_.push_back({.id = id,
                      .flow = &flow,
                      .sender = side,
                      .destination = spec.destination,
                      .payload_size = static_cast<uint16_t>(spec.payload.size()),
                      .can_open_session = side == Side::kVm && is_opening,
                      .is_first_data = is_first_data,
                      .is_handshake_ack = is_handshake_ack,
                      .is_reset = (spec.tcp_flags & tcp::kRst) != 0,
                      .is_answered = flow.is_answered && !flow.has_expired,
                      .send_time = world_.now(),
                      .flow_end_time = flow.GetEndTime()});
  ++flows_[flow.index].undelivered_count;

  packet::PacketBuffer bytes = packet::BuildPacket(spec);
  if (world_.IsTracing(TraceLevel::kPackets)) {
    world_.WriteTrace(TraceLevel::kPackets, "flow {}: {} sends {}", flow.index,
                      side == Side::kVm ? fmt::format("VM {}", ToNumber(flow.vm)) : "server",
                      FormatPacket(packet::ParsePacket(bytes)));
  }
  if (side == Side::kVm) {
    gateway_.SendFromVm(flow.vm, std::move(bytes));
  } else {
    gateway_.SendFromInternet(std::move(bytes));
  }
}

}  // namespace shardnat::sim
