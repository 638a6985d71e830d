#pragma once

// Builds and verifies packets for tests. It shares no checksum code with the product.

#include <cstdint>
#include <string>
#include <vector>

#include "packet/packet_view.h"

namespace shardnat::packet {

using PacketBuffer = std::vector<uint8_t>;

// Written with designated initializers:
//   BuildPacket({.source = vm, .destination = server, .tcp_flags = tcp::kSyn})
struct PacketSpec {
  Protocol protocol = Protocol::kTcp;
  // The identifier is `source.port` in an echo request and `destination.port` in an echo reply.
  Endpoint source;
  Endpoint destination;
  uint8_t tcp_flags = tcp::kAck;
  uint32_t sequence = 0;
  uint32_t ack = 0;
  uint16_t window = 0xffff;
  uint8_t icmp_type = icmp::kEchoRequest;
  uint8_t icmp_code = 0;
  std::string payload;  // In an ICMP error, the quoted packet.
  uint8_t ttl = ipv4::kDefaultTtl;
  uint8_t tos = 0;
  uint16_t ip_id = 0;
  bool dont_fragment = true;
  std::vector<uint8_t> ip_options;   // Padded with zeros to a multiple of 4 bytes.
  std::vector<uint8_t> tcp_options;  // Padded likewise.
};

PacketBuffer BuildPacket(const PacketSpec& spec);

// Recomputes the IP checksum of the well-formed `packet` and, unless it is a fragment or UDP
// without a checksum, the transport checksum.
bool HasValidChecksums(Bytes packet);

}  // namespace shardnat::packet
