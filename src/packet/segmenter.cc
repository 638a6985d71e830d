#include "packet/segmenter.h"

#include <algorithm>

#include "base/check.h"
#include "packet/checksum.h"

namespace shardnat::packet {
namespace {

// A batch of this size stays in the L2 cache until it is consumed.
constexpr size_t kBatchSize = 256 << 10;
constexpr size_t kMaxOutputPerPacket =
    ipv4::kMaxPacketSize + LargePacket::kMaxSegmentCount * LargePacket::kMaxHeadersSize;

}  // namespace

Segmenter::Segmenter()
    : buffer_(std::make_unique_for_overwrite<uint8_t[]>(kBatchSize + kMaxOutputPerPacket)) {}

bool Segmenter::HasRoom() const { return used_size_ < kBatchSize; }

bool Segmenter::AddPacket(Bytes packet, const Offload& offload) {
  SHARDNAT_CHECK(HasRoom());
  if (packet.empty() || packet.size() > ipv4::kMaxPacketSize) return false;
  if (offload.kind == Offload::Kind::kNone) return AddSinglePacket(packet, offload);

  const std::optional<LargePacket> large_packet = ParseLargePacket(packet, offload);
  if (!large_packet) return false;
  WriteSegments(*large_packet, [this](size_t size) { return AllocatePacket(size); });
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

}  // namespace shardnat::packet
