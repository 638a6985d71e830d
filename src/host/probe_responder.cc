#include "host/probe_responder.h"

namespace shardnat::host {

std::optional<Bytes> ProbeResponder::AnswerDelivery(Time now, const wire::Attachment& vm,
                                                    Bytes delivery,
                                                    packet::ResponseBuffer& buffer) {
  const packet::PacketView packet = packet::ParsePacket(delivery);
  if (packet::IsIcmpError(packet, packet::IcmpError::kReachabilityQuery)) {
    const Duration idle_duration = packet::GetReachabilityDuration(packet);
    if (idle_duration == packet::kExpiredSessionDuration) return Bytes();
    const Duration delay = outages_.GetDelay(now - idle_duration);
    if (idle_duration > 0s && delay == 0s) return Bytes();
    const packet::FlowKey flow{TenantId{}, packet.flow_protocol, packet.flow_destination,
                               packet.flow_source};
    std::optional<packet::ConnectionProbe> probe = packet::ReadConnectionProbe(packet);
    // An unanswered probe is repeated much sooner than one whose connection is unknown.
    if (probe && connections_.IsImporting(MakeAttachmentKey(vm.vm, vm.move_counter)))
      return Bytes();
    if (probe) probe->report = connections_.GetReport(vm, flow);
    return packet::BuildReachabilityMessage(packet::IcmpError::kReachabilityAnswer, flow,
                                            packet::GetQueryingSlice(packet), buffer, delay, probe);
  }
  if (packet::IsTcpKeepalive(packet)) return Bytes();
  if (!connections_.TrackPacket(now, vm, packet, packet::Direction::kInbound)) return Bytes();
  return std::nullopt;
}

}  // namespace shardnat::host
