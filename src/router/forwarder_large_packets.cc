// The part of Forwarder that has one stub translated for many segments of a TCP stream.

#include <functional>

#include "router/forwarder.h"
#include "wire/device_gate.h"

namespace shardnat::router {
namespace {

using packet::LargePacket;
using wire::Frame;
using wire::FrameType;

// Returns a frame in `body` with room for `packet_size` bytes after `header`.
template <typename Header>
Frame MakeFrame(const Header& header, size_t packet_size, std::vector<uint8_t>& body) {
  body.resize(Header::kWireSize + packet_size);
  const Frame frame{Header::kType, 0, body};
  frame.SetHeader(header);
  return frame;
}

template <typename Header>
void ForEachSegmentFrame(const Header& header, const LargePacket& packet,
                         absl::FunctionRef<void(const Frame&)> visit) {
  std::vector<uint8_t> body;
  Frame frame;
  packet::WriteSegments(packet, [&](size_t size) {
    if (!frame.body.empty()) visit(frame);
    frame = MakeFrame(header, size, body);
    return frame.GetPayload<Header>();
  });
  visit(frame);
}

}  // namespace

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
  if (!packet) {
    const Frame frame = MakeFrame(merged_header_, bytes.size(), frame_body_);
    std::copy(bytes.begin(), bytes.end(), frame.GetPayload<wire::OutboundHeader>().begin());
    return ForwardFrame(now, frame);
  }
  // Without DF, the shard must give each segment an IP ID.
  if (packet->view.HasDontFragment() && TrySendLargeStub(now, merged_header_, *packet)) return;
  ForEachSegmentFrame(merged_header_, *packet,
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
      ForEachSegmentFrame(frame.GetHeader<wire::EgressHeader>(), packet, forward_segment);
    }
    return is_forwarded;
  }
  const auto header = frame.GetHeader<wire::DeliveryHeader>();
  const LocalVm* vm = tables_.directory.FindLocalVm(header.vm);
  if (vm != nullptr && vm->host->IsUp()) {
    wire::SendSegments(*vm->host, header, packet);
    counters_.Add(RouterCounter::kFramesToHosts, packet.CountSegments());
  } else {
    ForEachSegmentFrame(header, packet, forward_segment);
  }
  return is_forwarded;
}

}  // namespace shardnat::router
