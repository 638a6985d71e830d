// The part of Traffic that follows when each endpoint's socket ends, and answers the gateway's
// keepalives as Linux does.

#include "base/check.h"
#include "sim/traffic.h"

namespace shardnat::sim {
namespace {

namespace tcp = packet::tcp;

constexpr uint32_t kReceiveWindow = 65'535;

}  // namespace

bool Traffic::IsKeepalive(const packet::PacketView& packet) {
  return packet.tcp_flags == tcp::kAck && packet.GetPayload().empty() &&
         Load16(&packet.GetTransportBytes()[tcp::kWindowOffset]) == 0;
}

void Traffic::AbandonConnect(const Flow& flow) {
  SHARDNAT_CHECK(connections_[flow.index].is_server_silent);
  GetTcpEndpoint(flow, Side::kVm).socket_end_time = world_.now();
  connections_[flow.index].is_dead = true;
  AbandonFlow(flow);
}

std::vector<const Flow*> Traffic::ListDeadFlows() const {
  std::vector<const Flow*> dead_flows;
  for (const Flow& flow : flows_) {
    if (connections_[flow.index].is_dead && !IsTupleReused(flow)) dead_flows.push_back(&flow);
  }
  return dead_flows;
}

bool Traffic::IsTupleReused(const Flow& flow) const {
  packet::FlowKey key = flow.key;
  key.tenant = {};
  return flow_indexes_.at({flow.vm, key}) != flow.index;
}

void Traffic::UpdateSocket(const SentPacket& sent, const packet::PacketView& segment) {
  const Flow& flow = *sent.flow;
  const Time now = world_.now();
  const Side receiver = sent.sender == Side::kVm ? Side::kServer : Side::kVm;
  Connection& connection = connections_[flow.index];
  TcpEndpoint& endpoint = GetTcpEndpoint(flow, receiver);
  if (segment.HasTcpFlag(tcp::kRst)) {
    if (segment.GetTcpSequence() == endpoint.expected_sequence) {
      endpoint.socket_end_time = std::min(endpoint.socket_end_time, now);
    }
    connection.is_dead |= GetTcpEndpoint(flow, Side::kVm).socket_end_time <= now;
  } else if (endpoint.socket_end_time <= now) {
    // Only the answer to a keepalive gets a RST, so that other late packets end no session.
    if (!keepalive_answer_ids_.contains(sent.id)) return;
    TransmitPacket(flow, receiver, {.tcp_flags = tcp::kRst, .sequence = segment.GetTcpAck()}, 0);
  } else if (segment.HasTcpFlag(tcp::kFin)) {
    if (endpoint.has_sent_fin && !endpoint.has_received_fin) {
      endpoint.socket_end_time = now + time_wait_duration_;
    }
  } else if (endpoint.has_sent_fin && endpoint.has_received_fin &&
             endpoint.socket_end_time == kNever && segment.GetTcpAck() == endpoint.next_sequence) {
    endpoint.socket_end_time = now;  // From LAST-ACK.
    connection.is_dead = true;
  }
}

void Traffic::AnswerKeepalive(VmId vm, const packet::PacketView& keepalive) {
  ++world_.counters()["keepalives"];
  const packet::FlowKey key{
      {}, packet::Protocol::kTcp, keepalive.flow_destination, keepalive.flow_source};
  const auto entry = flow_indexes_.find({vm, key});
  if (entry == flow_indexes_.end()) return;  // A test builds this flow's packets.
  Flow& flow = flows_[entry->second];
  TcpEndpoint& endpoint = GetTcpEndpoint(flow, Side::kVm);
  const Time now = world_.now();

  const bool is_syn_sent = !endpoint.expected_sequence;
  if (endpoint.socket_end_time <= now ||
      (is_syn_sent && keepalive.GetTcpAck() != endpoint.initial_sequence + 1)) {
    // The RST gives up the session of a pending connect, until the next SYN.
    if (is_syn_sent) {
      flow.expiry_time = std::min(flow.expiry_time, now);
      flow.keepalive_reset_time = now;
    }
    gateway_.SendFromVm(vm, packet::BuildPacket({.source = key.inside,
                                                 .destination = key.remote,
                                                 .tcp_flags = tcp::kRst,
                                                 .sequence = keepalive.GetTcpAck()}));
  } else if (!is_syn_sent &&
             keepalive.GetTcpSequence() - *endpoint.expected_sequence > kReceiveWindow) {
    if (endpoint.socket_end_time != kNever) endpoint.socket_end_time = now + time_wait_duration_;
    keepalive_answer_ids_.insert(packets_.size());
    SendSegment(flow, Side::kVm, tcp::kAck);
  }
}

}  // namespace shardnat::sim
