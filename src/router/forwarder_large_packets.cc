// The part of Forwarder that has one stub translated for many segments of a TCP stream.

#include <functional>

#include "router/forwarder.h"
#include "wire/frame_builder.h"
#include "wire/segment_frames.h"

namespace shardnat::router {

using packet::LargePacket;
using wire::Frame;
using wire::FrameType;

bool Forwarder::TryForwardLargeFromUplink(Time now, const LargePacket& packet) {
  const SliceId slice = tables_.routes.FindSlice(packet.view.GetDestinationAddress());
  return tables_.is_full_mesh && TrySendLargeStub(now, wire::InboundHeader{slice, self_}, packet);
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

bool Forwarder::TryMergeOutbound(Time now, const Frame& frame, bool starts_run) {
  constexpr size_t kHeaderSize = wire::OutboundHeader::kWireSize;
  if (is_merging_ && std::memcmp(&merged_header_, frame.body.data(), kHeaderSize) != 0) {
    FinishMerging(now);
  }
  if (!is_merging_) {
    // Any other next hop needs the segments again.
    if (!starts_run || !has_large_packet_uplink_ || tables_.uplinks.HasLiveRoute()) return false;
    is_merging_ = true;
    merged_header_ = frame.GetHeader<wire::OutboundHeader>();
  }
  coalescer_.AddPacket(frame.GetPayload<wire::OutboundHeader>(),
                       std::bind_front(&Forwarder::ForwardMergedPacket, this, now));
  return true;
}

void Forwarder::FinishMerging(Time now) {
  is_merging_ = false;
  coalescer_.Flush(std::bind_front(&Forwarder::ForwardMergedPacket, this, now));
}

void Forwarder::ForwardMergedPacket(Time now, Bytes bytes, const packet::Offload& offload) {
  const std::optional<LargePacket> packet = packet::ParseLargePacket(bytes, offload);
  if (!packet) return ForwardFrame(now, wire::BuildFrame(merged_header_, bytes, frame_body_));
  // Without DF, the shard must give each segment an IP ID.
  if (packet->view.HasDontFragment() && TrySendLargeStub(now, merged_header_, *packet)) return;
  wire::ForEachSegmentFrame(merged_header_, *packet,
                            [&](const Frame& frame) { ForwardFrame(now, frame); });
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
    if (has_large_packet_uplink_ && !tables_.uplinks.HasLiveRoute()) {
      uplink_device_->WriteLargePacket(bytes, segment_size);
      counters_.Add(RouterCounter::kPacketsToUplink, packet.CountSegments());
    } else {
      wire::ForEachSegmentFrame(frame.GetHeader<wire::EgressHeader>(), packet, forward_segment);
    }
    return is_forwarded;
  }
  const auto header = frame.GetHeader<wire::DeliveryHeader>();
  const LocalVm* vm = tables_.directory.FindLocalVm(header.vm);
  if (vm != nullptr && vm->host->IsUp()) {
    wire::SendSegments(*vm->host, header, packet);
    counters_.Add(RouterCounter::kFramesToHosts, packet.CountSegments());
  } else {
    wire::ForEachSegmentFrame(header, packet, forward_segment);
  }
  return is_forwarded;
}

}  // namespace shardnat::router
