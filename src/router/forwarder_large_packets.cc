// The part of Forwarder that has one stub translated for many segments of a TCP stream.

#include "router/forwarder.h"
#include "wire/segment_frames.h"

namespace shardnat::router {

using packet::LargePacket;
using wire::Frame;
using wire::FrameType;

bool Forwarder::TryForwardLargeFromUplink(Time now, const LargePacket& packet) {
  const SliceId slice = tables_.routes.FindSlice(packet.view.GetDestinationAddress());
  return tables_.is_full_mesh && TrySendLargeStub(now, wire::InboundHeader{slice, self_}, packet);
}

bool Forwarder::TryForwardLargeOutbound(Time now, const wire::OutboundHeader& header,
                                        const LargePacket& packet) {
  // Without DF, the shard must give each segment an IP ID.
  return packet.view.HasDontFragment() && TrySendLargeStub(now, header, packet);
}

template <typename Header>
bool Forwarder::TrySendLargeStub(Time now, const Header& header, const LargePacket& packet) {
  wire::Link* shard = FindDirectOwner(header.slice);
  const bool is_plain_data = (packet.view.tcp_flags & ~packet::tcp::kPsh) == packet::tcp::kAck;
  if (shard == nullptr || !is_plain_data || !IsLarge(packet.view.bytes) ||
      !TrySendStub(now, *shard, header, packet.view, packet.segment_size)) {
    return false;
  }
  counters_.Add(RouterCounter::kFramesToShards);
  return true;
}

bool Forwarder::TryForwardLargeFrame(Time now, const Frame& frame, uint16_t segment_size) {
  const bool is_egress = frame.type == FrameType::kEgress;
  const MutableBytes bytes =
      is_egress ? frame.GetPayload<wire::EgressHeader>() : frame.GetPayload<wire::DeliveryHeader>();
  const LargePacket packet{packet::ParsePacket(bytes), segment_size};
  if (packet.view.kind != packet::PacketKind::kTcp) return DropFrame(RouterDrop::kMalformedMessage);
  // All segments have one next hop, so either all or none of them have to wait.
  bool is_forwarded = true;
  const auto forward_segment = [&](const Frame& segment) {
    is_forwarded = is_forwarded && TryForward(now, segment);
  };
  if (is_egress) {
    if (HasLargePacketUplink()) {
      uplink_device_->WriteLargePacket(bytes, segment_size);
      counters_.Add(RouterCounter::kPacketsToUplink, packet.CountSegments());
    } else {
      wire::ForEachSegmentFrame(frame.GetHeader<wire::EgressHeader>(), packet, forward_segment);
    }
    return is_forwarded;
  }
  const auto header = frame.GetHeader<wire::DeliveryHeader>();
  const LocalVm* vm = tables_.directory.FindLocalVm(header.vm);
  if (vm != nullptr && vm->host->IsUp() && !IsAvoided(*vm->host)) {
    wire::SendSegments(*vm->host, header, packet);
    counters_.Add(RouterCounter::kFramesToHosts, packet.CountSegments());
  } else {
    wire::ForEachSegmentFrame(header, packet, forward_segment);
  }
  return is_forwarded;
}

}  // namespace shardnat::router
