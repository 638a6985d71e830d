#include "host/vm_limiter.h"

#include <utility>

namespace shardnat::host {
namespace {

// `packet` is whole, or a first fragment, which has at least 8 bytes of its transport header.
bool MayOpenSession(const packet::PacketView& packet) {
  if (packet.kind != packet::PacketKind::kFragment) return packet.CanOpenSession();
  const Bytes header = packet.GetTransportBytes();
  if (packet.flow_protocol == packet::Protocol::kTcp) {
    return header.size() <= packet::tcp::kFlagsOffset ||
           (header[packet::tcp::kFlagsOffset] & packet::tcp::kSyn) != 0;
  }
  return packet.flow_protocol == packet::Protocol::kUdp || header[0] == packet::icmp::kEchoRequest;
}

// Unlike the flow hash, it is the same for a flow's fragments and its whole packets.
uint64_t MakeTuple(Endpoint inside, Endpoint remote) {
  return uint64_t{inside.port} << 48 | uint64_t{remote.port} << 32 | remote.address.value;
}

}  // namespace

bool VmLimiter::AdmitPacket(Time now, const packet::PacketView& packet, uint64_t flow_hash,
                            uint32_t segment_count, AdmittedFlowTable& shared_flows,
                            AttachmentKey attachment) {
  const bool is_fragment = packet.kind == packet::PacketKind::kFragment;
  const bool has_flow = !is_fragment || packet.GetFragmentOffset() == 0;
  const std::pair packet_id(flow_hash, packet.GetIpId());
  const bool is_admitted =
      packets_.HasToken(now) &&
      (has_flow ? AdmitFlow(now, packet, shared_flows, attachment) : refused_packet_ != packet_id);
  if (is_fragment && has_flow)
    refused_packet_ = is_admitted ? std::nullopt : std::optional(packet_id);
  if (is_admitted) packets_.TakeTokens(now, segment_count);
  return is_admitted;
}

bool VmLimiter::AdmitFlow(Time now, const packet::PacketView& packet,
                          AdmittedFlowTable& shared_flows, AttachmentKey attachment) {
  if (!MayOpenSession(packet)) return true;
  if (packet.flow_protocol == packet::Protocol::kTcp) return first_packets_.TryTakeToken(now);
  const uint64_t tuple = MakeTuple(packet.flow_source, packet.flow_destination);
  return AdmitConnectionlessFlow(now, shared_flows, {attachment, tuple});
}

bool VmLimiter::AdmitConnectionlessFlow(Time now, AdmittedFlowTable& shared_flows,
                                        const FlowTableKey& key) {
  const auto flow = current_flows_.find(key.tuple);
  const bool is_current = flow != current_flows_.end();
  if (is_current && now < flow->second) return true;
  const bool is_known =
      is_current || previous_flows_.contains(key.tuple) || shared_flows.HasFlow(key);
  if (!is_known && !first_packets_.TryTakeToken(now)) return false;
  if (current_flows_.size() >= kMinFlowCount) previous_flows_ = std::exchange(current_flows_, {});
  current_flows_[key.tuple] = now + kRecordInterval;
  shared_flows.RecordFlow(now, key);
  return true;
}

void VmLimiter::EraseFlow(Endpoint inside, Endpoint remote, AdmittedFlowTable& shared_flows,
                          AttachmentKey attachment) {
  const uint64_t tuple = MakeTuple(inside, remote);
  current_flows_.erase(tuple);
  previous_flows_.erase(tuple);
  shared_flows.EraseFlow({attachment, tuple});
}

}  // namespace shardnat::host
