#pragma once

#include <cstdint>

namespace shardnat::packet {

// The work that remains to be done on a packet, as the fields of a virtio_net_hdr state it.
struct Offload {
  enum class Kind : uint8_t { kNone, kTcp, kUdp };

  // Unless kNone, the payload must be split into packets with `segment_size` payload bytes.
  Kind kind = Kind::kNone;
  uint16_t segment_size = 0;
  uint16_t header_size = 0;  // The IP and transport headers. Only a hint on input.

  // If set, the checksum of the bytes from `checksum_start` must be stored `checksum_offset` bytes
  // after that position. Until then the field holds the sum of the pseudo-header.
  bool needs_checksum = false;
  uint16_t checksum_start = 0;
  uint16_t checksum_offset = 0;
};

}  // namespace shardnat::packet
