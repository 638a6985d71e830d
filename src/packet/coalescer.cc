#include "packet/coalescer.h"

#include <algorithm>

#include "packet/checksum.h"

namespace shardnat::packet {
namespace {

// Segments with IP options are not merged.
constexpr size_t kTcpOffset = ipv4::kMinHeaderSize;

bool IsMergeable(const PacketView& segment) {
  const Bytes transport = segment.GetTransportBytes();
  return segment.ip_header_size == kTcpOffset && (segment.tcp_flags & ~tcp::kPsh) == tcp::kAck &&
         !segment.GetPayload().empty() &&
         ComputeChecksum(transport, SumPseudoHeader(segment.bytes.data(), transport.size())) == 0;
}

}  // namespace

void Coalescer::AddPacket(Bytes packet, Writer write) {
  const PacketView segment = ParsePacket(packet);
  if (segment.kind != PacketKind::kTcp) return write(packet, {});
  const bool is_pushed = segment.HasTcpFlag(tcp::kPsh);

  if (MergedPacket* merged = FindMergedPacket(segment)) {
    if (CanAppend(*merged, segment) && IsMergeable(segment)) {
      const Bytes payload = segment.GetPayload();
      merged->bytes.insert(merged->bytes.end(), payload.begin(), payload.end());
      merged->bytes[kTcpOffset + tcp::kFlagsOffset] = segment.tcp_flags;
      if (is_pushed || payload.size() < merged->segment_size) WriteMergedPacket(*merged, write);
      return;
    }
    WriteMergedPacket(*merged, write);
  }
  if (is_pushed || !IsMergeable(segment)) return write(packet, {});
  StartMergedPacket(segment, write);
}

void Coalescer::Flush(Writer write) {
  for (MergedPacket& merged : merged_packets_) {
    if (!merged.bytes.empty()) WriteMergedPacket(merged, write);
  }
}

bool Coalescer::CanAppend(const MergedPacket& merged, const PacketView& segment) {
  const auto is_range_equal = [&](size_t begin, size_t end) {
    return std::memcmp(merged.bytes.data() + begin, segment.bytes.data() + begin, end - begin) == 0;
  };
  const size_t payload_size = segment.GetPayload().size();
  const uint32_t next_sequence = Load32(&merged.bytes[kTcpOffset + tcp::kSequenceOffset]) +
                                 merged.bytes.size() - merged.header_size;
  // The kernel numbers the segments consecutively. IDs matter only if they may be fragmented.
  const size_t segment_count = (merged.bytes.size() - merged.header_size) / merged.segment_size;
  const auto next_id =
      static_cast<uint16_t>(Load16(&merged.bytes[ipv4::kIdOffset]) + segment_count);
  if (!segment.HasDontFragment() && segment.GetIpId() != next_id) return false;
  // Every field must be equal except for the lengths, IP ID, sequence number, PSH and checksums.
  return segment.bytes.size() - payload_size == merged.header_size &&
         payload_size <= merged.segment_size &&
         merged.bytes.size() + payload_size <= ipv4::kMaxPacketSize &&
         segment.GetTcpSequence() == next_sequence && is_range_equal(0, ipv4::kLengthOffset) &&
         is_range_equal(ipv4::kFragmentFieldOffset, ipv4::kChecksumOffset) &&
         is_range_equal(kTcpOffset + tcp::kAckOffset, kTcpOffset + tcp::kFlagsOffset) &&
         is_range_equal(kTcpOffset + tcp::kWindowOffset, kTcpOffset + tcp::kChecksumOffset) &&
         is_range_equal(kTcpOffset + tcp::kMinHeaderSize, merged.header_size);
}

void Coalescer::WriteMergedPacket(MergedPacket& merged, Writer write) {
  std::vector<uint8_t>& bytes = merged.bytes;
  Offload offload;
  if (bytes.size() > merged.header_size + merged.segment_size) {
    Store16(&bytes[ipv4::kLengthOffset], bytes.size());
    StoreIpChecksum(bytes.data());
    Store16(&bytes[kTcpOffset + tcp::kChecksumOffset],
            SumPseudoHeader(bytes.data(), bytes.size() - kTcpOffset));
    offload = {.kind = Offload::Kind::kTcp,
               .segment_size = static_cast<uint16_t>(merged.segment_size),
               .header_size = static_cast<uint16_t>(merged.header_size),
               .needs_checksum = true,
               .checksum_start = kTcpOffset,
               .checksum_offset = tcp::kChecksumOffset};
  }
  write(bytes, offload);
  bytes.clear();
}

Coalescer::MergedPacket* Coalescer::FindMergedPacket(const PacketView& segment) {
  for (MergedPacket& merged : merged_packets_) {
    if (!merged.bytes.empty() && merged.source == segment.flow_source &&
        merged.destination == segment.flow_destination) {
      return &merged;
    }
  }
  return nullptr;
}

void Coalescer::StartMergedPacket(const PacketView& segment, Writer write) {
  auto merged = std::find_if(merged_packets_.begin(), merged_packets_.end(),
                             [](const MergedPacket& packet) { return packet.bytes.empty(); });
  if (merged == merged_packets_.end()) {
    merged = merged_packets_.begin() + next_evicted_index_++ % kMaxFlowCount;
    WriteMergedPacket(*merged, write);
  }
  merged->bytes.assign(segment.bytes.begin(), segment.bytes.end());
  merged->source = segment.flow_source;
  merged->destination = segment.flow_destination;
  merged->segment_size = segment.GetPayload().size();
  merged->header_size = segment.bytes.size() - merged->segment_size;
}

}  // namespace shardnat::packet
