#pragma once

// BPF programs include this.

#include "base/address_types.h"
#include "packet/checksum.h"
#include "packet/ip_header.h"

namespace shardnat::packet {

// Writes the IPv4 header, with DF, and the UDP header, without a checksum, of a datagram.
inline void WriteUdpHeaders(uint8_t* ip_header, Endpoint source, Endpoint destination,
                            uint16_t datagram_size) {
  const uint16_t udp_size = udp::kHeaderSize + datagram_size;
  Store32(ip_header,
          uint32_t{ipv4::kVersionWithoutOptions} << 24 | (ipv4::kMinHeaderSize + udp_size));
  Store32(ip_header + ipv4::kIdOffset, ipv4::kDontFragment);
  Store32(ip_header + ipv4::kTtlOffset,
          uint32_t{ipv4::kDefaultTtl} << 24 | uint32_t{ToNumber(Protocol::kUdp)} << 16);
  Store32(ip_header + ipv4::kSourceOffset, source.address.value);
  Store32(ip_header + ipv4::kDestinationOffset, destination.address.value);
  Store16(ip_header + ipv4::kChecksumOffset, ComputeIpChecksum(ip_header, ipv4::kMinHeaderSize));
  Store32(ip_header + ipv4::kMinHeaderSize, uint32_t{source.port} << 16 | destination.port);
  Store32(ip_header + ipv4::kMinHeaderSize + udp::kLengthOffset, uint32_t{udp_size} << 16);
}

}  // namespace shardnat::packet
