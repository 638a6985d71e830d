#pragma once

// Sizes, field offsets and flag values of the IPv4, TCP, UDP and ICMP headers.

#include <cstddef>
#include <cstdint>

namespace shardnat::packet {

namespace ipv4 {
inline constexpr size_t kMinHeaderSize = 20;
inline constexpr size_t kMaxHeaderSize = 60;
inline constexpr size_t kMaxPacketSize = 65'535;
inline constexpr size_t kMinMtu = 68;
inline constexpr size_t kFragmentUnit = 8;

inline constexpr size_t kTosOffset = 1;
inline constexpr size_t kLengthOffset = 2;
inline constexpr size_t kIdOffset = 4;
inline constexpr size_t kFragmentFieldOffset = 6;
inline constexpr size_t kTtlOffset = 8;
inline constexpr size_t kProtocolOffset = 9;
inline constexpr size_t kChecksumOffset = 10;
inline constexpr size_t kSourceOffset = 12;
inline constexpr size_t kDestinationOffset = 16;

inline constexpr uint8_t kVersionWithoutOptions = 0x45;  // The header's first byte.
inline constexpr uint16_t kDontFragment = 0x4000;
inline constexpr uint16_t kMoreFragments = 0x2000;
inline constexpr uint16_t kFragmentOffsetMask = 0x1fff;
inline constexpr uint8_t kEcnMask = 0x03;  // Both bits set mean Congestion Experienced.
inline constexpr uint8_t kDefaultTtl = 64;

inline size_t GetHeaderSize(const uint8_t* header) { return (header[0] & 0x0fU) * size_t{4}; }
}  // namespace ipv4

// TCP and UDP have their ports at the same offsets.
inline constexpr size_t kSourcePortOffset = 0;
inline constexpr size_t kDestinationPortOffset = 2;

namespace tcp {
inline constexpr size_t kMinHeaderSize = 20;

inline constexpr size_t kSequenceOffset = 4;
inline constexpr size_t kAckOffset = 8;
inline constexpr size_t kHeaderSizeOffset = 12;
inline constexpr size_t kFlagsOffset = 13;
inline constexpr size_t kWindowOffset = 14;
inline constexpr size_t kChecksumOffset = 16;

inline constexpr uint8_t kFin = 0x01;
inline constexpr uint8_t kSyn = 0x02;
inline constexpr uint8_t kRst = 0x04;
inline constexpr uint8_t kPsh = 0x08;
inline constexpr uint8_t kAck = 0x10;
inline constexpr uint8_t kCwr = 0x80;

inline size_t GetHeaderSize(const uint8_t* header) {
  return (header[kHeaderSizeOffset] >> 4) * size_t{4};
}
}  // namespace tcp

namespace udp {
inline constexpr size_t kHeaderSize = 8;
inline constexpr size_t kLengthOffset = 4;
inline constexpr size_t kChecksumOffset = 6;

inline constexpr uint16_t kDnsPort = 53;
}  // namespace udp

namespace icmp {
inline constexpr size_t kHeaderSize = 8;
inline constexpr size_t kMinQuotedTransportSize = 8;

inline constexpr size_t kCodeOffset = 1;
inline constexpr size_t kChecksumOffset = 2;
inline constexpr size_t kIdentifierOffset = 4;
inline constexpr size_t kMtuOffset = 6;

inline constexpr uint8_t kEchoReply = 0;
inline constexpr uint8_t kDestinationUnreachable = 3;
inline constexpr uint8_t kEchoRequest = 8;
inline constexpr uint8_t kTimeExceeded = 11;
inline constexpr uint8_t kParameterProblem = 12;
}  // namespace icmp

}  // namespace shardnat::packet
