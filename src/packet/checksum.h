#pragma once

// The Internet checksum (RFC 1071) and its incremental update (RFC 1624). All values are in host
// byte order.

#include <cstdint>

#include "base/bytes.h"
#include "packet/flow_types.h"
#include "packet/headers.h"

namespace shardnat::packet {

// Reduces `sum` to 16 bits in one's complement arithmetic.
constexpr uint16_t FoldSum(uint64_t sum) {
  const auto half = static_cast<uint32_t>((sum + (sum << 32 | sum >> 32)) >> 32);
  return static_cast<uint16_t>((half + (half << 16 | half >> 16)) >> 16);
}

// The checksum of `bytes` and `initial_sum`. It is 0 if `bytes` include a correct checksum.
uint16_t ComputeChecksum(Bytes bytes, uint64_t initial_sum = 0);

// Copies `source` to `destination` and returns its one's complement sum, in one pass.
uint16_t CopyAndSum(Bytes source, uint8_t* destination);

// ComputeChecksum() of an IP header of `header_size` bytes, at least 20.
inline uint16_t ComputeIpChecksum(const uint8_t* ip_header, size_t header_size) {
  const auto load_word = [&](size_t offset) -> uint64_t {
    return LoadUnaligned<uint32_t>(ip_header + offset);
  };
  uint64_t sum = load_word(0) + load_word(4) + load_word(8) + load_word(12) + load_word(16);
  for (size_t offset = ipv4::kMinHeaderSize; offset < header_size; offset += 4) {
    sum += load_word(offset);
  }
  return be16toh(static_cast<uint16_t>(~FoldSum(sum)));
}
inline uint16_t ComputeIpChecksum(const uint8_t* ip_header) {
  return ComputeIpChecksum(ip_header, ipv4::GetHeaderSize(ip_header));
}

// Replaces 0, which in UDP means that there is no checksum, with its equivalent.
constexpr uint16_t ToNonzeroChecksum(uint16_t checksum) {
  return checksum == 0 ? 0xffff : checksum;
}

// The sum of the TCP or UDP pseudo-header for `transport_size` bytes after `ip_header`.
uint16_t SumPseudoHeader(const uint8_t* ip_header, size_t transport_size);

// The offset of the checksum in the transport header.
constexpr size_t GetChecksumOffset(Protocol protocol) {
  if (protocol == Protocol::kTcp) return tcp::kChecksumOffset;
  return protocol == Protocol::kUdp ? udp::kChecksumOffset : icmp::kChecksumOffset;
}

// Recomputes the checksum of `ip_header`.
void StoreIpChecksum(uint8_t* ip_header);
// Recomputes the TCP, UDP or ICMP checksum of the unfragmented IP packet `packet`.
void StoreTransportChecksum(MutableBytes packet);
// ComputeChecksum() of all that follows the header of the valid, unfragmented IP packet `packet`,
// with the pseudo-header of TCP or UDP.
uint16_t ComputeTransportChecksum(Bytes packet);

// Accumulates changes to 16-bit-aligned fields that a checksum covers.
class ChecksumDelta {
 public:
  // Accounts for a 16-bit or 32-bit field.
  void ReplaceField(uint32_t old_value, uint32_t new_value) {
    sum_ += uint64_t{~old_value} + new_value;
  }
  // Returns the updated `checksum`. A checksum that was wrong stays wrong.
  uint16_t ApplyTo(uint16_t checksum) const {
    return ~FoldSum(sum_ + static_cast<uint16_t>(~checksum));
  }

 private:
  uint64_t sum_ = 0;
};

}  // namespace shardnat::packet
