#include "host/probe_responder.h"

namespace shardnat::host {

Bytes ProbeResponder::AnswerDelivery(Time now, VmId vm, Bytes delivery,
                                     packet::ResponseBuffer& buffer) {
  const packet::PacketView packet = packet::ParsePacket(delivery);
  if (packet::IsIcmpError(packet, packet::IcmpError::kReachabilityQuery)) {
    return packet::BuildReachabilityMessage(
        packet::IcmpError::kReachabilityAnswer,
        {TenantId{}, packet.flow_protocol, packet.flow_destination, packet.flow_source},
        packet::GetQueryingSlice(packet), buffer);
  }
  if (!packet::IsTcpKeepalive(packet)) {
    closes_.TrackPacket(now, vm, packet, packet::Direction::kInbound);
  } else if (closes_.IsClosed(vm, packet)) {
    return packet::BuildTcpReset(packet, buffer);
  }
  return {};
}

}  // namespace shardnat::host
