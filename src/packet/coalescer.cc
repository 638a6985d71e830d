#include "packet/coalescer.h"

#include <algorithm>
#include <utility>

#include "packet/checksum.h"
#include "packet/large_packet.h"

namespace shardnat::packet {
namespace {

// Segments with IP options are not merged.
constexpr size_t kTcpOffset = ipv4::kMinHeaderSize;

bool IsMergeable(const PacketView& segment) {
  return segment.ip_header_size == kTcpOffset && (segment.tcp_flags & ~tcp::kPsh) == tcp::kAck &&
         !segment.GetPayload().empty();
}

// Copies the payload of `segment` and returns whether its checksum is correct.
bool CopyAndVerifyPayload(const PacketView& segment, uint8_t* destination) {
  const Bytes transport = segment.GetTransportBytes();
  const Bytes payload = segment.GetPayload();
  const uint64_t sum = SumPseudoHeader(segment.bytes.data(), transport.size());
  return ComputeChecksum(transport.first(transport.size() - payload.size()),
                         sum + CopyAndSum(payload, destination)) == 0;
}

}  // namespace

void Coalescer::AddPacket(Bytes packet, Writer write) {
  const PacketView segment = ParsePacket(packet);
  if (segment.kind != PacketKind::kTcp) return write(packet, {});
  const bool is_pushed = segment.HasTcpFlag(tcp::kPsh);

  if (MergedPacket* merged = FindMergedPacket(segment)) {
    if (TryAppend(*merged, segment)) {
      if (is_pushed || segment.GetPayload().size() < merged->segment_size)
        WriteMergedPacket(*merged, write);
      return;
    }
    WriteMergedPacket(*merged, write);
  }
  if (is_pushed || !TryStartMergedPacket(segment, write)) write(packet, {});
}

void Coalescer::Flush(Writer write) {
  if (!std::exchange(needs_flush_, false)) return;
  for (MergedPacket& merged : merged_packets_) {
    if (merged.size != 0) WriteMergedPacket(merged, write);
  }
}

bool Coalescer::CanAppend(const MergedPacket& merged, const PacketView& segment) {
  const auto is_range_equal = [&](size_t begin, size_t end) {
    return std::memcmp(merged.bytes.get() + begin, segment.bytes.data() + begin, end - begin) == 0;
  };
  const size_t payload_size = segment.GetPayload().size();
  const uint32_t next_sequence =
      Load32(&merged.bytes[kTcpOffset + tcp::kSequenceOffset]) + merged.size - merged.header_size;
  // The kernel numbers the segments consecutively. IDs matter only if they may be fragmented.
  if (!segment.HasDontFragment()) {
    const auto id_offset =
        static_cast<uint16_t>(segment.GetIpId() - Load16(&merged.bytes[ipv4::kIdOffset]));
    if (merged.header_size + id_offset * merged.segment_size != merged.size) return false;
  }
  // Every field must be equal except for the lengths, IP ID, sequence number, PSH and checksums.
  return segment.bytes.size() - payload_size == merged.header_size &&
         payload_size <= merged.segment_size &&
         merged.size + payload_size <= ipv4::kMaxPacketSize &&
         segment.GetTcpSequence() == next_sequence && is_range_equal(0, ipv4::kLengthOffset) &&
         is_range_equal(ipv4::kFragmentFieldOffset, ipv4::kChecksumOffset) &&
         is_range_equal(kTcpOffset + tcp::kAckOffset, kTcpOffset + tcp::kFlagsOffset) &&
         is_range_equal(kTcpOffset + tcp::kWindowOffset, kTcpOffset + tcp::kChecksumOffset) &&
         is_range_equal(kTcpOffset + tcp::kMinHeaderSize, merged.header_size);
}

bool Coalescer::TryAppend(MergedPacket& merged, const PacketView& segment) {
  if (!IsMergeable(segment) || !CanAppend(merged, segment) ||
      !CopyAndVerifyPayload(segment, &merged.bytes[merged.size])) {
    return false;
  }
  merged.size += segment.GetPayload().size();
  merged.bytes[kTcpOffset + tcp::kFlagsOffset] = segment.tcp_flags;
  return true;
}

void Coalescer::WriteMergedPacket(MergedPacket& merged, Writer write) {
  const MutableBytes bytes(merged.bytes.get(), std::exchange(merged.size, 0));
  Offload offload;
  if (bytes.size() > merged.header_size + merged.segment_size) {
    Store16(&bytes[ipv4::kLengthOffset], bytes.size());
    StoreIpChecksum(bytes.data());
    offload = PrepareTcpOffload(bytes, merged.segment_size);
  }
  write(bytes, offload);
}

Coalescer::MergedPacket* Coalescer::FindMergedPacket(const PacketView& segment) {
  for (MergedPacket& merged : merged_packets_) {
    if (merged.size != 0 && merged.source == segment.flow_source &&
        merged.destination == segment.flow_destination) {
      return &merged;
    }
  }
  return nullptr;
}

bool Coalescer::TryStartMergedPacket(const PacketView& segment, Writer write) {
  if (!IsMergeable(segment)) return false;
  auto merged = std::find_if(merged_packets_.begin(), merged_packets_.end(),
                             [](const MergedPacket& packet) { return packet.size == 0; });
  if (merged == merged_packets_.end()) {
    merged = merged_packets_.begin() + next_evicted_index_++ % kMaxFlowCount;
    WriteMergedPacket(*merged, write);
  }
  if (merged->bytes == nullptr) {
    merged->bytes = std::make_unique_for_overwrite<uint8_t[]>(ipv4::kMaxPacketSize);
  }
  merged->segment_size = segment.GetPayload().size();
  merged->header_size = segment.bytes.size() - merged->segment_size;
  if (!CopyAndVerifyPayload(segment, &merged->bytes[merged->header_size])) return false;
  std::copy_n(segment.bytes.begin(), merged->header_size, merged->bytes.get());
  merged->size = segment.bytes.size();
  needs_flush_ = true;
  merged->source = segment.flow_source;
  merged->destination = segment.flow_destination;
  return true;
}

}  // namespace shardnat::packet
