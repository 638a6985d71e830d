#include "load/traffic/packet_codec.h"

#include <netinet/in.h>

#include <algorithm>

namespace shardnat::load {
namespace {

constexpr uint8_t kVersionAndHeaderLength = 0x45;
constexpr uint16_t kDontFragment = 0x4000;
constexpr uint8_t kTimeToLive = 64;
constexpr uint16_t kTcpWindow = 65'535;
constexpr uint8_t kExperimentalTcpOption = 253;  // RFC 4727.
constexpr uint8_t kAfterFlowEndFlag = 1;
constexpr uint8_t kInvalidFlag = 2;
constexpr size_t kIcmpHeaderSize = 8;
constexpr size_t kPortPairSize = 4;
constexpr size_t kPatternOffsetCount = 1021;
// A SYN-ACK starts with it, as those of real servers do. Any other would take the gateway's slow
// path. Its value, 1,200, needs no clamping at any MTU.
constexpr std::array<uint8_t, 4> kMssOption = {2, 4, 1200 >> 8, 1200 & 0xff};

size_t GetMssOptionSize(const PacketFields& fields) {
  return !fields.is_udp && fields.tcp_flags == (kTcpSyn | kTcpAck) ? kMssOption.size() : 0;
}

// Returns the bytes that follow the tag in the payload of packet number `packet`.
const uint8_t* GetPayloadPattern(uint32_t packet) {
  static const auto kPattern = [] {
    std::array<uint8_t, kPatternOffsetCount + kMaxPacketBytes> pattern{};
    RandomStream random;
    for (uint8_t& byte : pattern) byte = random.DrawBits();
    return pattern;
  }();
  return &kPattern[packet % kPatternOffsetCount];
}

// The sums are in the machine's byte order, which RFC 1071 allows.
uint64_t SumWords(Bytes bytes) {
  uint64_t low_sum = 0;
  uint64_t high_sum = 0;
  size_t offset = 0;
  for (; offset + sizeof(uint64_t) <= bytes.size(); offset += sizeof(uint64_t)) {
    const auto word = LoadUnaligned<uint64_t>(&bytes[offset]);
    low_sum += word & UINT32_MAX;
    high_sum += word >> 32;
  }
  uint64_t tail = 0;
  std::memcpy(&tail, bytes.data() + offset, bytes.size() - offset);
  return low_sum + high_sum + (tail & UINT32_MAX) + (tail >> 32);
}

// Returns 0 for the sum of data that includes its valid checksum.
uint16_t FinishChecksum(uint64_t sum) {
  while (sum > UINT16_MAX) sum = (sum & UINT16_MAX) + (sum >> 16);
  return ~sum;
}

uint16_t ComputeTransportChecksum(Bytes packet) {
  const Bytes transport = packet.subspan(kIpHeaderSize);
  return FinishChecksum(SumWords(packet.subspan(12, 8)) + htons(packet[9]) +
                        htons(transport.size()) + SumWords(transport));
}

void EncodeTag(const PacketTag& tag, uint8_t* bytes) {
  const uint8_t flags =
      (tag.is_after_flow_end ? kAfterFlowEndFlag : 0) | (tag.is_invalid ? kInvalidFlag : 0);
  bytes[0] = kExperimentalTcpOption;
  bytes[1] = kTagSize;
  Store16(bytes + 2, tag.generator);
  Store32(bytes + 4, tag.recipient_hash << 8 | flags);
  Store32(bytes + 8, tag.flow);
  Store32(bytes + 12, tag.packet);
}

PacketTag DecodeTag(const uint8_t* bytes) {
  return {.packet = Load32(bytes + 12),
          .flow = Load32(bytes + 8),
          .recipient_hash = Load32(bytes + 4) >> 8,
          .generator = Load16(bytes + 2),
          .is_after_flow_end = (bytes[7] & kAfterFlowEndFlag) != 0,
          .is_invalid = (bytes[7] & kInvalidFlag) != 0};
}

DecodedPacket::Kind DecodeIcmpError(Bytes message, PacketFields& fields) {
  if (message.size() < kIcmpHeaderSize + kIpHeaderSize + kPortPairSize ||
      FinishChecksum(SumWords(message)) != 0) {
    return DecodedPacket::Kind::kCorrupted;
  }
  const uint8_t* quote = &message[kIcmpHeaderSize];
  fields.is_udp = quote[9] == IPPROTO_UDP;
  fields.destination = {{Load32(quote + 12)}, Load16(quote + kIpHeaderSize)};
  fields.source = {{Load32(quote + 16)}, Load16(quote + kIpHeaderSize + 2)};
  return DecodedPacket::Kind::kError;
}

DecodedPacket::Kind DecodeTransport(Bytes packet, PacketFields& fields) {
  using Kind = DecodedPacket::Kind;
  const size_t header_size = GetHeaderSize(fields.is_udp);
  if (packet.size() < header_size || ComputeTransportChecksum(packet) != 0) return Kind::kCorrupted;
  const uint8_t* transport = &packet[kIpHeaderSize];
  fields.source.port = Load16(transport);
  fields.destination.port = Load16(transport + 2);
  if (fields.is_udp) {
    fields.payload_size = Load16(transport + 4) - kUdpHeaderSize;
  } else {
    fields.sequence = Load32(transport + 4);
    fields.acknowledgment = Load32(transport + 8);
    fields.payload_size = packet.size() - kIpHeaderSize - (transport[12] >> 4) * 4;
    fields.tcp_flags = transport[13];
  }
  const size_t mss_size = GetMssOptionSize(fields);
  if (packet.size() < header_size + mss_size ||
      std::memcmp(packet.data() + header_size, kMssOption.data(), mss_size) != 0) {
    return Kind::kCorrupted;
  }
  const Bytes body = packet.subspan(header_size + mss_size);
  if (body.empty() && fields.tcp_flags == kTcpAck) return Kind::kBareAck;
  if (body.size() < kTagSize || body[0] != kExperimentalTcpOption || body[1] != kTagSize) {
    return (fields.tcp_flags & kTcpRst) != 0 ? Kind::kError : Kind::kCorrupted;
  }
  fields.tag = DecodeTag(body.data());
  const bool is_intact = body.size() == std::max<size_t>(fields.payload_size, kTagSize) &&
                         std::memcmp(body.data() + kTagSize, GetPayloadPattern(fields.tag.packet),
                                     body.size() - kTagSize) == 0;
  return is_intact ? Kind::kTagged : Kind::kCorrupted;
}

}  // namespace

MutableBytes EncodePacket(const PacketFields& fields, PacketBuffer& buffer) {
  const size_t mss_size = GetMssOptionSize(fields);
  const size_t header_size = GetHeaderSize(fields.is_udp) + mss_size;
  const size_t body_size = std::max<size_t>(fields.payload_size, kTagSize);
  const MutableBytes packet(buffer.data(), header_size + body_size);
  std::fill_n(buffer.begin(), GetHeaderSize(false), 0);
  packet[0] = kVersionAndHeaderLength;
  Store16(&packet[2], packet.size());
  Store16(&packet[4], fields.tag.packet);
  Store16(&packet[6], kDontFragment);
  packet[8] = kTimeToLive;
  packet[9] = fields.is_udp ? IPPROTO_UDP : IPPROTO_TCP;
  Store32(&packet[12], fields.source.address.value);
  Store32(&packet[16], fields.destination.address.value);
  UpdateIpChecksum(packet);

  uint8_t* transport = &packet[kIpHeaderSize];
  Store16(transport, fields.source.port);
  Store16(transport + 2, fields.destination.port);
  std::copy_n(kMssOption.begin(), mss_size, &packet[header_size - mss_size]);
  EncodeTag(fields.tag, &packet[header_size]);
  std::copy_n(GetPayloadPattern(fields.tag.packet), body_size - kTagSize,
              packet.data() + header_size + kTagSize);
  if (fields.is_udp) {
    Store16(transport + 4, kUdpHeaderSize + body_size);
    const uint16_t checksum = ComputeTransportChecksum(packet);
    StoreUnaligned<uint16_t>(transport + 6, checksum == 0 ? UINT16_MAX : checksum);
  } else {
    Store32(transport + 4, fields.sequence);
    Store32(transport + 8, fields.acknowledgment);
    transport[12] = (kTcpHeaderSize + mss_size + body_size - fields.payload_size) / 4 << 4;
    transport[13] = fields.tcp_flags;
    Store16(transport + 14, kTcpWindow);
    StoreUnaligned(transport + 16, ComputeTransportChecksum(packet));
  }
  return packet;
}

MutableBytes EncodeUntaggedSegment(const PacketFields& fields, PacketBuffer& buffer) {
  const MutableBytes packet = EncodePacket(fields, buffer).first(GetHeaderSize(/*is_udp=*/false));
  Store16(&packet[2], packet.size());
  UpdateIpChecksum(packet);
  uint8_t* transport = &packet[kIpHeaderSize];
  transport[12] = kTcpHeaderSize / 4 << 4;
  Store16(transport + 16, 0);
  StoreUnaligned(transport + 16, ComputeTransportChecksum(packet));
  return packet;
}

void UpdateIpChecksum(MutableBytes packet) {
  Store16(&packet[10], 0);
  StoreUnaligned(&packet[10], FinishChecksum(SumWords(packet.first(kIpHeaderSize))));
}

DecodedPacket DecodePacket(Bytes packet) {
  DecodedPacket decoded;
  if (packet.size() < kIpHeaderSize) return decoded;
  PacketFields& fields = decoded.fields;
  fields.source.address = {Load32(&packet[12])};
  fields.destination.address = {Load32(&packet[16])};
  if (packet[0] != kVersionAndHeaderLength || Load16(&packet[2]) != packet.size() ||
      packet.size() > kMaxPacketBytes ||
      FinishChecksum(SumWords(packet.first(kIpHeaderSize))) != 0) {
    return decoded;
  }
  const uint8_t protocol = packet[9];
  fields.is_udp = protocol == IPPROTO_UDP;
  if (protocol == IPPROTO_ICMP) {
    decoded.kind = DecodeIcmpError(packet.subspan(kIpHeaderSize), fields);
  } else if (protocol == IPPROTO_TCP || protocol == IPPROTO_UDP) {
    decoded.kind = DecodeTransport(packet, fields);
  }
  return decoded;
}

}  // namespace shardnat::load
