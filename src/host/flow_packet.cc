#include "host/flow_packet.h"

#include "packet/options.h"

namespace shardnat::host {
namespace {

TcpSegment ReadSegment(const packet::PacketView& packet) {
  namespace tcp = packet::tcp;
  constexpr uint8_t kSackOption = 5;
  constexpr uint8_t kTimestampsOption = 8;
  const Bytes header = packet.GetTransportBytes();
  TcpSegment segment{.sequence = Load32(&header[tcp::kSequenceOffset]),
                     .ack = Load32(&header[tcp::kAckOffset]),
                     .window = Load16(&header[tcp::kWindowOffset]),
                     .flags = header[tcp::kFlagsOffset]};
  if (packet.kind == packet::PacketKind::kFragment) {
    // Its end is unknown, so it counts as one byte or its SYN, and never as a FIN.
    segment.sequence_end = segment.sequence + 1;
    segment.flags &= ~tcp::kFin;
    return segment;
  }
  segment.sequence_end = packet.GetTcpSequenceEnd();
  packet::VisitOptions(header.first(tcp::GetHeaderSize(header.data())).subspan(tcp::kMinHeaderSize),
                       [&](uint8_t type, size_t, size_t) {
                         segment.has_unknown_option |=
                             type != kSackOption && type != kTimestampsOption;
                       });
  return segment;
}

}  // namespace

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
  if (packet.kind == packet::PacketKind::kIcmpError || packet.GetFragmentOffset() != 0) {
    return std::nullopt;
  }
  FlowPacket result{.id = GetFlowId(attachment, packet, direction)};
  const Bytes header = packet.GetTransportBytes();  // A first fragment has at least 8 bytes.
  if (packet.flow_protocol == packet::Protocol::kTcp) {
    result.has_header = header.size() >= packet::tcp::kMinHeaderSize;
    if (result.has_header) result.segment = ReadSegment(packet);
  } else if (packet.flow_protocol == packet::Protocol::kUdp) {
    result.has_header = header.size() >= packet::udp::kHeaderSize + sizeof(result.dns_id);
    if (result.has_header) result.dns_id = Load16(&header[packet::udp::kHeaderSize]);
  } else if (header[0] != (direction == packet::Direction::kOutbound ? packet::icmp::kEchoRequest
                                                                     : packet::icmp::kEchoReply)) {
    return std::nullopt;
  }
  return result;
}

}  // namespace shardnat::host
