#include "packet/large_packet.h"

#include <algorithm>
#include <array>

#include "packet/checksum.h"

namespace shardnat::packet {
namespace {

// The headers of a TCP or UDP packet with zeros in the fields that differ between its segments.
struct HeaderTemplate {
  explicit HeaderTemplate(const PacketView& packet) : size(packet.GetHeadersSize()) {
    std::copy_n(packet.bytes.begin(), size, bytes.begin());
    const MutableBytes transport = MutableBytes(bytes).first(size).subspan(packet.ip_header_size);
    for (const size_t offset : {ipv4::kLengthOffset, ipv4::kIdOffset, ipv4::kChecksumOffset}) {
      Store16(&bytes[offset], 0);
    }
    Store16(&transport[GetChecksumOffset(packet.flow_protocol)], 0);
    if (packet.kind == PacketKind::kTcp) {
      Store32(&transport[tcp::kSequenceOffset], 0);
      transport[tcp::kFlagsOffset] = 0;
    } else {
      Store16(&transport[udp::kLengthOffset], 0);
    }
    ip_sum = ~ComputeIpChecksum(bytes.data());
    transport_sum = ~ComputeChecksum(transport, SumPseudoHeader(bytes.data(), 0));
  }

  std::array<uint8_t, LargePacket::kMaxHeadersSize> bytes;
  size_t size;
  uint16_t ip_sum;
  uint16_t transport_sum;  // Includes the pseudo-header without its length.
};

}  // namespace

void CompleteTotalSize(MutableBytes bytes, const Offload& offload) {
  if (offload.kind != Offload::Kind::kTcp || bytes.size() < ipv4::kMinHeaderSize ||
      bytes.size() > ipv4::kMaxPacketSize || Load16(&bytes[ipv4::kLengthOffset]) != 0) {
    return;
  }
  ChecksumDelta delta;
  delta.ReplaceField(0, bytes.size());
  Store16(&bytes[ipv4::kLengthOffset], bytes.size());
  Store16(&bytes[ipv4::kChecksumOffset], delta.ApplyTo(Load16(&bytes[ipv4::kChecksumOffset])));
}

std::optional<LargePacket> ParseLargePacket(Bytes bytes, const Offload& offload) {
  if (offload.kind == Offload::Kind::kNone || offload.segment_size == 0) return std::nullopt;
  const LargePacket packet{ParsePacket(bytes), offload.segment_size};
  const auto expected_kind =
      offload.kind == Offload::Kind::kTcp ? PacketKind::kTcp : PacketKind::kUdp;
  if (packet.view.kind != expected_kind || packet.CountSegments() > LargePacket::kMaxSegmentCount) {
    return std::nullopt;
  }
  return packet;
}

// The checksums come from sums in registers, because loading a field just stored would stall.
void WriteSegments(const LargePacket& packet, absl::FunctionRef<MutableBytes(size_t)> allocate) {
  const PacketView& view = packet.view;
  const Bytes payload = view.GetPayload();
  const HeaderTemplate headers(view);
  uint16_t ip_id = view.GetIpId();
  size_t offset = 0;
  do {
    const Bytes part =
        payload.subspan(offset, std::min<size_t>(packet.segment_size, payload.size() - offset));
    const MutableBytes segment = allocate(headers.size + part.size());
    std::copy_n(headers.bytes.begin(), headers.size, segment.begin());
    Store16(&segment[ipv4::kLengthOffset], segment.size());
    Store16(&segment[ipv4::kIdOffset], ip_id);
    Store16(&segment[ipv4::kChecksumOffset], ~FoldSum(headers.ip_sum + segment.size() + ip_id));

    uint8_t* const transport = &segment[view.ip_header_size];
    const size_t transport_size = segment.size() - view.ip_header_size;
    const uint64_t sum =
        headers.transport_sum + transport_size + CopyAndSum(part, segment.data() + headers.size);
    if (view.kind == PacketKind::kTcp) {
      const uint32_t sequence = view.GetTcpSequence() + offset;
      uint8_t flags = view.tcp_flags;
      if (offset > 0) flags &= ~tcp::kCwr;
      if (offset + part.size() < payload.size()) flags &= ~(tcp::kFin | tcp::kPsh);
      Store32(transport + tcp::kSequenceOffset, sequence);
      transport[tcp::kFlagsOffset] = flags;
      Store16(transport + tcp::kChecksumOffset, ~FoldSum(sum + sequence + flags));
    } else {
      Store16(transport + udp::kLengthOffset, transport_size);
      Store16(transport + udp::kChecksumOffset, ToNonzeroChecksum(~FoldSum(sum + transport_size)));
    }
    ++ip_id;
    offset += part.size();
  } while (offset < payload.size());
}

Offload PrepareTcpOffload(MutableBytes packet, uint16_t segment_size) {
  const size_t tcp_offset = ipv4::GetHeaderSize(packet.data());
  Store16(&packet[tcp_offset + tcp::kChecksumOffset],
          SumPseudoHeader(packet.data(), packet.size() - tcp_offset));
  return {
      .kind = Offload::Kind::kTcp,
      .segment_size = segment_size,
      .header_size = static_cast<uint16_t>(tcp_offset + tcp::GetHeaderSize(&packet[tcp_offset])),
      .needs_checksum = true,
      .checksum_start = static_cast<uint16_t>(tcp_offset),
      .checksum_offset = tcp::kChecksumOffset};
}

}  // namespace shardnat::packet
