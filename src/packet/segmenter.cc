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
  const size_t segment_count = std::max<size_t>(
      (view.GetPayload().size() + offload.segment_size - 1) / offload.segment_size, 1);
  if (segment_count > kMaxSegmentsPerPacket) return false;
  for (size_t index = 0; index < segment_count; ++index)
    AddSegment(view, offload.segment_size, index);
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
    const uint16_t checksum = ComputeChecksum(copy.subspan(offload.checksum_start));
    Store16(&copy[field_offset], checksum == 0 ? 0xffff : checksum);
  }
  return true;
}

void Segmenter::AddSegment(const PacketView& packet, size_t segment_size, size_t segment_index) {
  const size_t headers_size = packet.bytes.size() - packet.GetPayload().size();
  const Bytes remainder = packet.GetPayload().subspan(segment_index * segment_size);
  const Bytes payload = remainder.first(std::min(segment_size, remainder.size()));
  const MutableBytes segment = AllocatePacket(headers_size + payload.size());
  std::copy_n(packet.bytes.begin(), headers_size, segment.begin());
  std::copy(payload.begin(), payload.end(), segment.begin() + headers_size);

  Store16(&segment[ipv4::kLengthOffset], segment.size());
  Store16(&segment[ipv4::kIdOffset], packet.GetIpId() + segment_index);
  uint8_t* transport = &segment[packet.ip_header_size];
  if (packet.kind == PacketKind::kTcp) {
    Store32(transport + tcp::kSequenceOffset,
            packet.GetTcpSequence() + segment_index * segment_size);
    if (segment_index > 0) transport[tcp::kFlagsOffset] &= ~tcp::kCwr;
    if (payload.size() < remainder.size()) transport[tcp::kFlagsOffset] &= ~(tcp::kFin | tcp::kPsh);
  } else {
    Store16(transport + udp::kLengthOffset, udp::kHeaderSize + payload.size());
  }
  StoreIpChecksum(segment.data());
  StoreTransportChecksum(segment);
}

}  // namespace shardnat::packet
