// The part of Traffic that follows when each endpoint's socket ends.

#include "absl/container/flat_hash_set.h"
#include "base/check.h"
#include "packet/responses.h"
#include "sim/traffic.h"

namespace shardnat::sim {
namespace {

namespace tcp = packet::tcp;

}  // namespace

bool Traffic::IsGatewayMessage(const packet::PacketView& packet) {
  return packet::IsIcmpError(packet, packet::IcmpError::kCloseNotice) ||
         packet::IsIcmpError(packet, packet::IcmpError::kReachabilityQuery) ||
         packet::IsIcmpError(packet, packet::IcmpError::kReachabilityAnswer);
}

void Traffic::AbandonConnect(const Flow& flow) {
  SHARDNAT_CHECK(connections_[flow.index].is_server_silent);
  GetTcpEndpoint(flow, Side::kVm).socket_end_time = world_.now();
  connections_[flow.index].is_dead = true;
  AbandonFlow(flow);
}

void Traffic::LoseHostEntries(VmId vm, bool restarts_vm) {
  for (const Flow& flow : flows_) {
    if (flow.vm != vm || flow.key.protocol != packet::Protocol::kTcp) continue;
    connections_[flow.index].has_lost_entry = true;
    if (!restarts_vm) continue;
    Time& end_time = GetTcpEndpoint(flow, Side::kVm).socket_end_time;
    end_time = std::min(end_time, world_.now());
    AbandonFlow(flow);
  }
}

std::vector<const Flow*> Traffic::ListDeadFlows() const {
  std::vector<const Flow*> dead_flows;
  absl::flat_hash_set<std::pair<VmId, packet::FlowKey>> untracked_tuples;
  for (const Flow& flow : flows_) {
    const Connection& connection = connections_[flow.index];
    // A connect that reaches no server may leave the session of the tuple's last connection.
    if (flow.public_endpoint) untracked_tuples.erase({flow.vm, flow.key});
    if (connection.has_lost_entry) untracked_tuples.emplace(flow.vm, flow.key);
    if (connection.is_dead && !untracked_tuples.contains({flow.vm, flow.key}) &&
        !IsTupleReused(flow)) {
      dead_flows.push_back(&flow);
    }
  }
  return dead_flows;
}

bool Traffic::IsTupleReused(const Flow& flow) const {
  packet::FlowKey key = flow.key;
  key.tenant = {};
  return flow_indexes_.at({flow.vm, key}) != flow.index;
}

bool Traffic::AnswerProbe(VmId vm, const packet::PacketView& segment) {
  if (segment.kind != packet::PacketKind::kTcp) return false;
  const Bytes header = segment.GetTransportBytes();
  const Endpoint inside = segment.flow_destination;
  const Endpoint remote = segment.flow_source;
  packet::ResponseBuffer buffer;
  if (!std::ranges::equal(segment.bytes,
                          packet::BuildTcpSegment(remote, inside, tcp::kAck,
                                                  segment.GetTcpSequence(), segment.GetTcpAck(),
                                                  Load16(&header[tcp::kWindowOffset]), buffer))) {
    return false;
  }
  ++world_.counters()["socket_probes"];
  if (!answers_probes_) return true;
  const auto entry = flow_indexes_.find({vm, {{}, packet::Protocol::kTcp, inside, remote}});
  // A flow whose packets a test builds has no socket.
  TcpEndpoint* endpoint =
      entry != flow_indexes_.end() ? &GetTcpEndpoint(flows_[entry->second], Side::kVm) : nullptr;
  Bytes answer;
  if (endpoint == nullptr || endpoint->socket_end_time <= world_.now()) {
    answer = packet::BuildTcpReset(segment, buffer);
  } else if (endpoint->expected_sequence) {
    answer = packet::BuildTcpSegment(inside, remote, tcp::kAck, endpoint->next_sequence,
                                     GetAck(*endpoint), packet::PacketSpec().window, buffer);
  }
  if (!answer.empty()) gateway_.SendFromVm(vm, {answer.begin(), answer.end()});
  return true;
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
    return;  // A late packet gets no RST, so that it ends no session.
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

}  // namespace shardnat::sim
