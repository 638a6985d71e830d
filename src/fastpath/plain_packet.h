#pragma once

// The fast path's reading of an IPv4 packet. It has only fixed offsets, which the BPF verifier can
// follow, and leaves every other packet to packet::ParsePacket() in the worker.

#include <cstdint>

#include "packet/checksum.h"
#include "packet/ip_header.h"
#include "packet/rewrite.h"

namespace shardnat::fastpath {

inline constexpr size_t kTransportOffset = packet::ipv4::kMinHeaderSize;

enum class PacketShape : uint8_t {
  kUnknownFlow,   // A fragment, or it has IP options or too few bytes.
  kUnsupported,   // It cannot belong to a session.
  kKnownFlow,     // Other ICMP, or it is malformed, or its TTL has expired.
  kTranslatable,  // TCP, UDP, an outbound echo request or an inbound echo reply.
};

// The endpoints are oriented as in packet::PacketView. They are set from kKnownFlow on.
struct PacketSummary {
  Endpoint source;
  Endpoint destination;
  packet::Protocol protocol = packet::Protocol::kTcp;
  PacketShape shape = PacketShape::kUnknownFlow;
  uint16_t size = 0;  // As the IP header states it.
};

// Reads the flow from an IP header without options and the 8 bytes after it.
inline bool ReadFlow(const uint8_t* ip_header, PacketSummary& summary) {
  using packet::Protocol;
  const uint8_t* transport = ip_header + kTransportOffset;
  summary.protocol = Protocol{ip_header[packet::ipv4::kProtocolOffset]};
  summary.source = {{Load32(ip_header + packet::ipv4::kSourceOffset)}};
  summary.destination = {{Load32(ip_header + packet::ipv4::kDestinationOffset)}};
  if (summary.protocol == Protocol::kTcp || summary.protocol == Protocol::kUdp) {
    summary.source.port = Load16(transport + packet::kSourcePortOffset);
    summary.destination.port = Load16(transport + packet::kDestinationPortOffset);
    return true;
  }
  if (summary.protocol != Protocol::kIcmp) return false;
  const uint16_t identifier = Load16(transport + packet::icmp::kIdentifierOffset);
  if (transport[0] == packet::icmp::kEchoRequest) summary.source.port = identifier;
  if (transport[0] == packet::icmp::kEchoReply) summary.destination.port = identifier;
  return transport[0] == packet::icmp::kEchoRequest || transport[0] == packet::icmp::kEchoReply;
}

inline bool HasPlainHeader(const uint8_t* ip_header, const uint8_t* end) {
  namespace ipv4 = packet::ipv4;
  return ip_header + kTransportOffset + packet::udp::kHeaderSize <= end &&
         ip_header[0] == ipv4::kVersionWithoutOptions &&
         (Load16(ip_header + ipv4::kFragmentFieldOffset) &
          (ipv4::kMoreFragments | ipv4::kFragmentOffsetMask)) == 0;
}

inline PacketShape ReadQuotedFlow(const uint8_t* ip_header, const uint8_t* end,
                                  PacketSummary& summary) {
  namespace icmp = packet::icmp;
  const uint8_t type = ip_header[kTransportOffset];
  if (summary.protocol != packet::Protocol::kIcmp ||
      (type != icmp::kDestinationUnreachable && type != icmp::kTimeExceeded &&
       type != icmp::kParameterProblem)) {
    return PacketShape::kUnsupported;
  }
  const uint8_t* quote = ip_header + kTransportOffset + icmp::kHeaderSize;
  if (!HasPlainHeader(quote, end)) return PacketShape::kUnknownFlow;
  if (!ReadFlow(quote, summary)) return PacketShape::kUnsupported;
  std::swap(summary.source, summary.destination);
  return PacketShape::kKnownFlow;
}

inline bool IsTranslatable(const uint8_t* ip_header, const uint8_t* end,
                           packet::Direction direction, const PacketSummary& summary) {
  const uint8_t* transport = ip_header + kTransportOffset;
  if (summary.size > end - ip_header || ip_header[packet::ipv4::kTtlOffset] <= 1 ||
      packet::ComputeIpChecksum(ip_header, kTransportOffset) != 0) {
    return false;
  }
  if (summary.protocol == packet::Protocol::kUdp) {
    const size_t size = Load16(transport + packet::udp::kLengthOffset);
    return size >= packet::udp::kHeaderSize && kTransportOffset + size <= summary.size;
  }
  if (summary.protocol == packet::Protocol::kIcmp) {
    namespace icmp = packet::icmp;
    const bool is_outbound = direction == packet::Direction::kOutbound;
    return transport[0] == (is_outbound ? icmp::kEchoRequest : icmp::kEchoReply) &&
           transport[icmp::kCodeOffset] == 0 &&
           kTransportOffset + icmp::kHeaderSize <= summary.size;
  }
  if (transport + packet::tcp::kMinHeaderSize > end) return false;
  const size_t header_size = packet::tcp::GetHeaderSize(transport);
  return header_size >= packet::tcp::kMinHeaderSize &&
         kTransportOffset + header_size <= summary.size;
}

// The untrusted packet lies between `ip_header` and `end`, and may be followed by padding.
inline PacketSummary SummarizePacket(const uint8_t* ip_header, const uint8_t* end,
                                     packet::Direction direction) {
  PacketSummary summary;
  if (!HasPlainHeader(ip_header, end)) return summary;
  summary.size = Load16(ip_header + packet::ipv4::kLengthOffset);
  if (!ReadFlow(ip_header, summary)) {
    summary.shape = ReadQuotedFlow(ip_header, end, summary);
  } else {
    summary.shape = IsTranslatable(ip_header, end, direction, summary) ? PacketShape::kTranslatable
                                                                       : PacketShape::kKnownFlow;
  }
  return summary;
}

}  // namespace shardnat::fastpath
