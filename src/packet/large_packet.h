#pragma once

#include <optional>

#include "absl/functional/function_ref.h"
#include "packet/offload.h"
#include "packet/packet_view.h"

namespace shardnat::packet {

// A TCP or UDP packet of up to 64 KB that stands for consecutive segments, as in GSO and GRO. Its
// transport checksum is ignored.
struct LargePacket {
  // Linux TCP sends segments of as few as 8 bytes.
  static constexpr size_t kMaxSegmentCount = 8192;
  static constexpr size_t kMaxHeadersSize = 120;

  PacketView view;
  uint16_t segment_size = 0;  // The payload of each segment but the last. Not 0.

  size_t CountSegments() const {
    return (view.GetPayload().size() + segment_size - 1) / segment_size;
  }
};

// Sets a total length of 0 in the IP header of the untrusted `bytes` to their size, if `offload`
// asks for TCP segmentation. Windows drivers leave that field to the device, and Linux accepts it.
void CompleteTotalSize(MutableBytes bytes, const Offload& offload);

// Returns nullopt unless `offload` asks for segmentation, fits the untrusted `bytes` and gives at
// most kMaxSegmentCount segments.
std::optional<LargePacket> ParseLargePacket(Bytes bytes, const Offload& offload);

// Writes each segment, with its checksums, to the bytes that `allocate(size)` returns.
void WriteSegments(const LargePacket& packet, absl::FunctionRef<MutableBytes(size_t)> allocate);

// Returns the offload with which the kernel segments the valid TCP `packet`, and stores the
// partial checksum that it requires.
Offload PrepareTcpOffload(MutableBytes packet, uint16_t segment_size);

}  // namespace shardnat::packet
