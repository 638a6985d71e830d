#include "packet/testing/packet_builder.h"

namespace shardnat::packet {
namespace {

uint16_t ComputeReferenceChecksum(Bytes bytes, uint64_t sum = 0) {
  for (size_t index = 0; index < bytes.size(); ++index) {
    sum += index % 2 == 0 ? bytes[index] << 8 : bytes[index];
  }
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return ~sum;
}

uint16_t ComputeReferenceTransportChecksum(Bytes packet) {
  const Bytes transport = packet.subspan(ipv4::GetHeaderSize(packet.data()));
  const uint8_t protocol = packet[ipv4::kProtocolOffset];
  if (Protocol{protocol} == Protocol::kIcmp) return ComputeReferenceChecksum(transport);
  return ComputeReferenceChecksum(transport, transport.size() + protocol +
                                                 Load32(&packet[ipv4::kSourceOffset]) +
                                                 Load32(&packet[ipv4::kDestinationOffset]));
}

PacketBuffer AllocateHeader(size_t fixed_size, const std::vector<uint8_t>& options) {
  PacketBuffer header(fixed_size + (options.size() + 3) / 4 * 4);
  std::copy(options.begin(), options.end(), header.begin() + fixed_size);
  return header;
}

PacketBuffer BuildTransportHeader(const PacketSpec& spec) {
  const bool is_tcp = spec.protocol == Protocol::kTcp;
  PacketBuffer header = is_tcp ? AllocateHeader(tcp::kMinHeaderSize, spec.tcp_options)
                               : PacketBuffer(udp::kHeaderSize);
  if (spec.protocol == Protocol::kIcmp) {
    header[0] = spec.icmp_type;
    header[icmp::kCodeOffset] = spec.icmp_code;
    uint8_t* identifier = &header[icmp::kIdentifierOffset];
    if (spec.icmp_type == icmp::kEchoRequest) Store16(identifier, spec.source.port);
    if (spec.icmp_type == icmp::kEchoReply) Store16(identifier, spec.destination.port);
    return header;
  }
  Store16(&header[kSourcePortOffset], spec.source.port);
  Store16(&header[kDestinationPortOffset], spec.destination.port);
  if (is_tcp) {
    Store32(&header[tcp::kSequenceOffset], spec.sequence);
    Store32(&header[tcp::kAckOffset], spec.ack);
    header[tcp::kHeaderSizeOffset] = header.size() / 4 << 4;
    header[tcp::kFlagsOffset] = spec.tcp_flags;
    Store16(&header[tcp::kWindowOffset], spec.window);
  } else {
    Store16(&header[udp::kLengthOffset], header.size() + spec.payload.size());
  }
  return header;
}

}  // namespace

PacketBuffer BuildPacket(const PacketSpec& spec) {
  PacketBuffer packet = AllocateHeader(ipv4::kMinHeaderSize, spec.ip_options);
  const size_t header_size = packet.size();
  const PacketBuffer transport_header = BuildTransportHeader(spec);
  packet.insert(packet.end(), transport_header.begin(), transport_header.end());
  packet.insert(packet.end(), spec.payload.begin(), spec.payload.end());

  packet[0] = 0x40 | header_size / 4;
  packet[ipv4::kTosOffset] = spec.tos;
  Store16(&packet[ipv4::kLengthOffset], packet.size());
  Store16(&packet[ipv4::kIdOffset], spec.ip_id);
  Store16(&packet[ipv4::kFragmentFieldOffset], spec.dont_fragment ? ipv4::kDontFragment : 0);
  packet[ipv4::kTtlOffset] = spec.ttl;
  packet[ipv4::kProtocolOffset] = ToNumber(spec.protocol);
  Store32(&packet[ipv4::kSourceOffset], spec.source.address.value);
  Store32(&packet[ipv4::kDestinationOffset], spec.destination.address.value);
  Store16(&packet[ipv4::kChecksumOffset], ComputeReferenceChecksum({packet.data(), header_size}));

  const uint16_t checksum = ComputeReferenceTransportChecksum(packet);
  uint8_t* transport = &packet[header_size];
  if (spec.protocol == Protocol::kTcp) {
    Store16(transport + tcp::kChecksumOffset, checksum);
  } else if (spec.protocol == Protocol::kUdp) {
    Store16(transport + udp::kChecksumOffset, checksum == 0 ? 0xffff : checksum);
  } else {
    Store16(transport + icmp::kChecksumOffset, checksum);
  }
  return packet;
}

bool HasValidChecksums(Bytes packet) {
  const size_t header_size = ipv4::GetHeaderSize(packet.data());
  if (ComputeReferenceChecksum(packet.first(header_size)) != 0) return false;
  const uint16_t fragment_field = Load16(&packet[ipv4::kFragmentFieldOffset]);
  if ((fragment_field & (ipv4::kMoreFragments | ipv4::kFragmentOffsetMask)) != 0) return true;
  if (Protocol{packet[ipv4::kProtocolOffset]} == Protocol::kUdp &&
      Load16(&packet[header_size + udp::kChecksumOffset]) == 0) {
    return true;
  }
  return ComputeReferenceTransportChecksum(packet) == 0;
}

}  // namespace shardnat::packet
