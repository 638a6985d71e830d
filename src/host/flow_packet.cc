#include "host/flow_packet.h"

#include <algorithm>

namespace shardnat::host {

void ReadPacketHead(Bytes packet, uint16_t segment_size, PacketHead& head) {
  head.bytes = {};
  std::ranges::copy(packet.first(std::min(packet.size(), head.bytes.size())), head.bytes.begin());
  head.size = packet.size();
  head.segment_size = segment_size;
}

FlowId GetFlowId(AttachmentKey attachment, const packet::PacketView& packet,
                 packet::Direction direction) {
  return {attachment,
          direction == packet::Direction::kOutbound
              ? MakeTuple(packet.flow_source.port, packet.flow_destination)
              : MakeTuple(packet.flow_destination.port, packet.flow_source),
          packet.flow_protocol};
}

std::optional<FlowPacket> ReadFlowPacket(AttachmentKey attachment, const packet::PacketView& packet,
                                         packet::Direction direction) {
  PacketHead head;
  ReadPacketHead(packet.bytes, /*segment_size=*/0, head);
  FlowPacket result;
  return ReadFlowPacket(attachment, head, direction, result) ? std::optional(result) : std::nullopt;
}

}  // namespace shardnat::host
