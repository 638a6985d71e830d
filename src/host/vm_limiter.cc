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
  // Unlike the flow hash, it is the same for a flow's fragments and its whole packets.
  const uint64_t tuple = uint64_t{packet.flow_source.port} << 48 |
                         uint64_t{packet.flow_destination.port} << 32 |
                         packet.flow_destination.address.value;
  return AdmitConnectionlessFlow(now, shared_flows, {attachment, tuple});
}

bool VmLimiter::AdmitConnectionlessFlow(Time now, AdmittedFlowTable& shared_flows,
                                        const FlowTableKey& key) {
  if (now >= rotation_time_ || current_flows_.size() >= kMinFlowCount) {
    previous_flows_ = std::exchange(current_flows_, {});
    rotation_time_ = now + kMinRetention;
  }
  if (current_flows_.contains(key.tuple)) return true;
  const bool is_known = previous_flows_.contains(key.tuple) || shared_flows.HasFlow(now, key);
  if (!is_known && !first_packets_.TryTakeToken(now)) return false;
  current_flows_.insert(key.tuple);
  shared_flows.RecordFlow(now, key);
  return true;
}

}  // namespace shardnat::host
