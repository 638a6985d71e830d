#pragma once

// Changes to single header fields, with incremental checksums. The kernel's fast path and the
// worker both translate with these. The caller has checked that the headers are in bounds.

#include "base/bytes.h"
#include "packet/checksum.h"

namespace shardnat::packet {

// The offsets of an endpoint's address in the IP header and of its port in a TCP or UDP header.
struct EndpointOffsets {
  size_t address;
  size_t port;
};
inline constexpr EndpointOffsets kSourceOffsets{ipv4::kSourceOffset, kSourcePortOffset};
inline constexpr EndpointOffsets kDestinationOffsets{ipv4::kDestinationOffset,
                                                     kDestinationPortOffset};

inline constexpr uint8_t kMssOption = 2;
inline constexpr size_t kMssOptionSize = 4;

inline void Replace16(uint8_t* field, uint16_t value, ChecksumDelta& delta) {
  delta.ReplaceField(Load16(field), value);
  Store16(field, value);
}

inline ChecksumDelta ReplaceAddress(uint8_t* field, Ipv4Address address) {
  ChecksumDelta delta;
  delta.ReplaceField(Load32(field), address.value);
  Store32(field, address.value);
  return delta;
}

inline void UpdateChecksum(uint8_t* field, const ChecksumDelta& delta) {
  Store16(field, delta.ApplyTo(Load16(field)));
}

// Replaces one endpoint of a TCP, UDP or echo packet. `transport_size` is at least 8, and may end
// before a quoted TCP checksum. Returns the change to the IP header, whose checksum it leaves to
// the caller.
inline ChecksumDelta ReplaceEndpoint(uint8_t* ip_header, Protocol protocol, uint8_t* transport,
                                     size_t transport_size, EndpointOffsets offsets,
                                     Endpoint endpoint) {
  const ChecksumDelta ip_delta = ReplaceAddress(ip_header + offsets.address, endpoint.address);
  const bool is_icmp = protocol == Protocol::kIcmp;
  ChecksumDelta delta = is_icmp ? ChecksumDelta() : ip_delta;  // ICMP has no pseudo-header.
  Replace16(transport + (is_icmp ? icmp::kIdentifierOffset : offsets.port), endpoint.port, delta);

  const size_t checksum_offset = GetChecksumOffset(protocol);
  if (checksum_offset + sizeof(uint16_t) > transport_size) return ip_delta;
  uint8_t* checksum = transport + checksum_offset;
  if (protocol == Protocol::kUdp && Load16(checksum) == 0) return ip_delta;
  const uint16_t value = delta.ApplyTo(Load16(checksum));
  // 0 means "no checksum" in UDP, and is wrong for an echo reply whose bytes are all zero.
  Store16(checksum, protocol == Protocol::kTcp ? value : ToNonzeroChecksum(value));
  return ip_delta;
}

// Lowers the value of the MSS option at `option_offset` of `tcp_header` to `limit`.
inline void ClampMssOption(uint8_t* tcp_header, size_t option_offset, uint16_t limit) {
  uint8_t* field = tcp_header + option_offset + 2;
  if (Load16(field) <= limit) return;
  const int shift = option_offset % 2 * 8;  // At an odd offset the field straddles two words.
  ChecksumDelta delta;
  delta.ReplaceField(Load16(field) << shift, limit << shift);
  Store16(field, limit);
  UpdateChecksum(tcp_header + tcp::kChecksumOffset, delta);
}

// Also applies `ip_delta`, the earlier changes to `ip_header`, to its checksum.
inline void DecrementTtl(uint8_t* ip_header, ChecksumDelta ip_delta) {
  uint8_t* ttl_and_protocol = ip_header + ipv4::kTtlOffset;
  Replace16(ttl_and_protocol, Load16(ttl_and_protocol) - (1 << 8), ip_delta);
  UpdateChecksum(ip_header + ipv4::kChecksumOffset, ip_delta);
}

inline void ReplaceIpId(uint8_t* ip_header, uint16_t id) {
  ChecksumDelta delta;
  Replace16(ip_header + ipv4::kIdOffset, id, delta);
  UpdateChecksum(ip_header + ipv4::kChecksumOffset, delta);
}

}  // namespace shardnat::packet
