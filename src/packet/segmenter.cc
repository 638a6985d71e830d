#include "packet/segmenter.h"

#include <algorithm>

#include "base/check.h"
#include "packet/checksum.h"

namespace shardnat::packet {
namespace {

// A batch of this size stays in the L2 cache until it is consumed.
constexpr size_t kBatchSize = 256 << 10;
constexpr size_t kMaxHeadersSize = 120;
constexpr size_t kMaxOutputPerPacket =
    ipv4::kMaxPacketSize + Segmenter::kMaxSegmentsPerPacket * kMaxHeadersSize;

// The headers of a TCP or UDP packet with zeros in the fields that differ between its segments.
struct HeaderTemplate {
  explicit HeaderTemplate(const PacketView& packet)
      : size(packet.bytes.size() - packet.GetPayload().size()) {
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

  std::array<uint8_t, kMaxHeadersSize> bytes;
  size_t size;
  uint16_t ip_sum;
  uint16_t transport_sum;  // Includes the pseudo-header without its length.
};

}  // namespace

Segmenter::Segmenter()
    : buffer_(std::make_unique_for_overwrite<uint8_t[]>(kBatchSize + kMaxOutputPerPacket)) {}

bool Segmenter::HasRoom() const { return used_size_ < kBatchSize; }

bool Segmenter::AddPacket(Bytes packet, const Offload& offload) {
  SHARDNAT_CHECK(HasRoom());
  if (packet.empty() || packet.size() > ipv4::kMaxPacketSize) return false;
  if (offload.kind == Offload::Kind::kNone) return AddSinglePacket(packet, offload);

  const PacketView view = ParsePacket(packet);
  const auto expected_kind =
      offload.kind == Offload::Kind::kTcp ? PacketKind::kTcp : PacketKind::kUdp;
  if (view.kind != expected_kind || offload.segment_size == 0) return false;
  if (view.GetPayload().size() > kMaxSegmentsPerPacket * offload.segment_size) return false;
  AddSegments(view, offload.segment_size);
  return true;
}

void Segmenter::Clear() {
  used_size_ = 0;
  packets_.clear();
}

MutableBytes Segmenter::AllocatePacket(size_t size) {
  const MutableBytes packet(&buffer_[used_size_], size);
  used_size_ += size;
  packets_.emplace_back(packet);
  return packet;
}

bool Segmenter::AddSinglePacket(Bytes packet, const Offload& offload) {
  const size_t field_offset = size_t{offload.checksum_start} + offload.checksum_offset;
  if (offload.needs_checksum && field_offset + sizeof(uint16_t) > packet.size()) return false;
  const MutableBytes copy = AllocatePacket(packet.size());
  std::copy(packet.begin(), packet.end(), copy.begin());
  if (offload.needs_checksum) {
    Store16(&copy[field_offset],
            ToNonzeroChecksum(ComputeChecksum(copy.subspan(offload.checksum_start))));
  }
  return true;
}

// The checksums come from sums in registers, because loading a field just stored would stall.
void Segmenter::AddSegments(const PacketView& packet, size_t segment_size) {
  const Bytes payload = packet.GetPayload();
  const HeaderTemplate headers(packet);
  uint16_t ip_id = packet.GetIpId();
  size_t offset = 0;
  do {
    const Bytes part = payload.subspan(offset, std::min(segment_size, payload.size() - offset));
    const MutableBytes segment = AllocatePacket(headers.size + part.size());
    std::copy_n(headers.bytes.begin(), headers.size, segment.begin());
    Store16(&segment[ipv4::kLengthOffset], segment.size());
    Store16(&segment[ipv4::kIdOffset], ip_id);
    Store16(&segment[ipv4::kChecksumOffset], ~FoldSum(headers.ip_sum + segment.size() + ip_id));

    uint8_t* const transport = &segment[packet.ip_header_size];
    const size_t transport_size = segment.size() - packet.ip_header_size;
    const uint64_t sum =
        headers.transport_sum + transport_size + CopyAndSum(part, segment.data() + headers.size);
    if (packet.kind == PacketKind::kTcp) {
      const uint32_t sequence = packet.GetTcpSequence() + offset;
      uint8_t flags = packet.tcp_flags;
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

}  // namespace shardnat::packet
