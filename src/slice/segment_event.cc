#include "slice/segment_event.h"

#include "slice/fast_table.h"

namespace shardnat::slice {
namespace {

namespace ipv4 = packet::ipv4;
namespace tcp = packet::tcp;

using HeaderBuffer = std::array<uint8_t, ipv4::kMinHeaderSize + tcp::kMinHeaderSize>;

// A view that has only what the trackers read.
packet::PacketView RebuildPacket(const fastpath::SegmentEvent& event, packet::Protocol protocol,
                                 HeaderBuffer& buffer) {
  uint8_t* transport = &buffer[ipv4::kMinHeaderSize];
  packet::PacketView view{.bytes = buffer, .ip_header_size = ipv4::kMinHeaderSize};
  if (protocol != packet::Protocol::kTcp) {
    view.kind = packet::PacketKind::kUdp;
    Store16(&buffer[ipv4::kLengthOffset], buffer.size());
    Store32(transport + packet::udp::kHeaderSize, event.sequence);
    return view;
  }
  view.kind = packet::PacketKind::kTcp;
  view.tcp_flags = event.tcp_flags;
  const uint32_t payload_size = event.numbers.sequence_end - event.sequence -
                                view.HasTcpFlag(tcp::kSyn) - view.HasTcpFlag(tcp::kFin);
  Store16(&buffer[ipv4::kLengthOffset], buffer.size() + payload_size);
  Store32(transport + tcp::kSequenceOffset, event.sequence);
  Store32(transport + tcp::kAckOffset, event.numbers.ack);
  transport[tcp::kHeaderSizeOffset] = tcp::kMinHeaderSize / 4 << 4;
  return view;
}

}  // namespace

bool TrackSegmentEvent(Time now, const fastpath::SegmentEvent& event, nat::Session& session,
                       nat::PacketTracker& tracker) {
  if (session.status != nat::SessionStatus::kLive) return true;
  const bool is_tcp = session.protocol == packet::Protocol::kTcp;
  if (is_tcp) tracker.CatchUp(now, session, ToLastSegments(event.previous_numbers));
  HeaderBuffer buffer{};
  tracker.TrackPacket(now, session, RebuildPacket(event, session.protocol, buffer),
                      event.direction);
  return !is_tcp || !session.tcp_tracker.HasUnconfirmedFin();
}

}  // namespace shardnat::slice
