#include "host/probe_responder.h"

namespace shardnat::host {

std::optional<Bytes> ProbeResponder::AnswerDelivery(Time now, VmId vm, Bytes delivery,
                                                    packet::ResponseBuffer& buffer) {
  const packet::PacketView packet = packet::ParsePacket(delivery);
  if (packet::IsIcmpError(packet, packet::IcmpError::kReachabilityQuery)) {
    const Duration idle_duration = packet::GetReachabilityDuration(packet);
    const Duration delay = outages_.GetDelay(now - idle_duration);
    if (idle_duration > 0s && delay == 0s) return Bytes();
    return packet::BuildReachabilityMessage(
        packet::IcmpError::kReachabilityAnswer,
        {TenantId{}, packet.flow_protocol, packet.flow_destination, packet.flow_source},
        packet::GetQueryingSlice(packet), buffer, delay);
  }
  if (!packet::IsTcpKeepalive(packet)) {
    closes_.TrackPacket(now, vm, packet, packet::Direction::kInbound);
  } else if (closes_.IsClosed(vm, packet)) {
    return packet::BuildTcpReset(packet, buffer);
  }
  return std::nullopt;
}

}  // namespace shardnat::host
