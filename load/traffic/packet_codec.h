#pragma once

// The packets of the simulated endpoints. This file deliberately does not use src/packet: an error
// in the gateway's parser or checksums must not be repeated by its checker.

#include <array>
#include <cstdint>

#include "base/address.h"
#include "base/bytes.h"
#include "load/workload/workload.h"

namespace shardnat::load {

inline constexpr size_t kIpHeaderSize = 20;
inline constexpr size_t kTcpHeaderSize = 20;
inline constexpr size_t kUdpHeaderSize = 8;
inline constexpr size_t kTagSize = 16;

inline constexpr uint8_t kTcpFin = 0x01;
inline constexpr uint8_t kTcpSyn = 0x02;
inline constexpr uint8_t kTcpRst = 0x04;
inline constexpr uint8_t kTcpPush = 0x08;
inline constexpr uint8_t kTcpAck = 0x10;

constexpr size_t GetHeaderSize(bool is_udp) {
  return kIpHeaderSize + (is_udp ? kUdpHeaderSize : kTcpHeaderSize);
}

// Identifies a packet independently of the translated fields. It is the start of the payload, or a
// TCP option in a segment without payload.
struct PacketTag {
  static constexpr uint32_t kRecipientHashMask = 0xff'ffff;

  uint32_t packet = 0;  // Counts the transmissions of `generator`.
  uint32_t flow = 0;    // Counts the flows of `generator`.
  uint32_t recipient_hash = 0;
  uint16_t generator = 0;
  bool is_after_flow_end = false;
  bool is_invalid = false;  // The gateway must not forward the packet.

  bool operator==(const PacketTag&) const = default;
};

struct PacketFields {
  Endpoint source;
  Endpoint destination;
  uint32_t sequence = 0;  // Zero for UDP, as are the next two fields.
  uint32_t acknowledgment = 0;
  uint8_t tcp_flags = 0;
  bool is_udp = false;
  uint16_t payload_size = 0;  // At least kTagSize; for TCP it may also be 0.
  PacketTag tag;

  bool operator==(const PacketFields&) const = default;
};

using PacketBuffer = std::array<uint8_t, kMaxPacketBytes>;

// The payload after the tag is a function of `fields.tag.packet`.
MutableBytes EncodePacket(const PacketFields& fields, PacketBuffer& buffer);

// For a TCP segment without a SYN or a payload.
MutableBytes EncodeUntaggedSegment(const PacketFields& fields, PacketBuffer& buffer);

// Recomputes the checksum of the IPv4 header at the start of `packet`.
void UpdateIpChecksum(MutableBytes packet);

struct DecodedPacket {
  enum class Kind : uint8_t {
    kTagged,
    // A RST without a tag, or an ICMP error. `fields` holds the protocol and endpoints of the flow
    // that it reports on, with the recipient as the destination.
    kError,
    // A segment with only an ACK and no tag, as a gateway makes from a copy of first data, or a
    // host's keepalive.
    kBareAck,
    kCorrupted,  // Has a wrong length, checksum or payload. `fields` has at most the addresses.
  };

  Kind kind = Kind::kCorrupted;
  PacketFields fields;
};

DecodedPacket DecodePacket(Bytes packet);

}  // namespace shardnat::load
