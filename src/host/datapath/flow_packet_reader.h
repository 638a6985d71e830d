#pragma once

// Reads an IPv4 packet from a copy of its first bytes, in which the BPF verifier needs no bound
// checks.

#include <array>
#include <cstdint>

#include "host/datapath/flow_entry.h"
#include "packet/checksum.h"
#include "packet/options.h"
#include "tunnel/bounded_loop.h"
#include "tunnel/mac.h"

namespace shardnat::host {

struct PacketHead {
  static constexpr size_t kCapacity = tunnel::kMaxAuthenticatedSize;

  const uint8_t* GetIpHeader() const { return bytes.data(); }
  const uint8_t* GetTransportHeader() const { return bytes.data() + GetIpHeaderSize(); }
  size_t GetIpHeaderSize() const { return packet::ipv4::GetHeaderSize(bytes.data()); }
  size_t GetTotalSize() const { return Load16(&bytes[packet::ipv4::kLengthOffset]); }
  packet::Protocol GetProtocol() const {
    return packet::Protocol{bytes[packet::ipv4::kProtocolOffset]};
  }
  Ipv4Address GetSource() const { return {Load32(&bytes[packet::ipv4::kSourceOffset])}; }
  Ipv4Address GetDestination() const { return {Load32(&bytes[packet::ipv4::kDestinationOffset])}; }
  uint16_t GetFragmentField() const { return Load16(&bytes[packet::ipv4::kFragmentFieldOffset]); }
  bool IsFragment() const {
    return (GetFragmentField() &
            (packet::ipv4::kMoreFragments | packet::ipv4::kFragmentOffsetMask)) != 0;
  }

  alignas(8) std::array<uint8_t, kCapacity> bytes;  // Those beyond `size` are arbitrary.
  uint32_t size;                                    // Of the packet, with any padding.
  uint32_t segment_size;  // Unless 0, the packet stands for segments with this much payload.
};

// Sets `segment.has_unknown_option`.
inline void ReadOptions(const uint8_t* tcp_header, TcpSegment& segment) {
  constexpr uint8_t kSackOption = 5;
  constexpr uint8_t kTimestampsOption = 8;
  constexpr uint16_t kMaxOptionCount = 40;
  uint64_t offset = tunnel::HideValue(packet::tcp::kMinHeaderSize);
  tunnel::RunBoundedLoop(kMaxOptionCount, [tcp_header, segment = &segment, &offset](uint32_t) {
    const size_t header_size = packet::tcp::GetHeaderSize(tcp_header);
    if (offset + 1 >= header_size) return false;
    const uint8_t* option = tcp_header + tunnel::HideValue(offset) % 64;
    const bool is_padding = option[0] == packet::kNoOperationOption;
    offset += is_padding ? 1 : option[1];
    if (is_padding) return true;
    if (option[0] == packet::kEndOfOptions || option[1] < 2 || offset > header_size) return false;
    segment->has_unknown_option = option[0] != kSackOption && option[0] != kTimestampsOption;
    return !segment->has_unknown_option;
  });
}

inline void ReadTcpSegment(const PacketHead& head, size_t transport_size, TcpSegment& segment) {
  namespace tcp = packet::tcp;
  const uint8_t* header = head.GetTransportHeader();
  segment.sequence = Load32(header + tcp::kSequenceOffset);
  segment.ack = Load32(header + tcp::kAckOffset);
  segment.window = Load16(header + tcp::kWindowOffset);
  segment.flags = header[tcp::kFlagsOffset];
  if (head.IsFragment()) {
    // Its end is unknown, so it counts as one byte or its SYN, and never as a FIN.
    segment.sequence_end = segment.sequence + 1;
    segment.flags &= ~tcp::kFin;
    return;
  }
  segment.sequence_end = segment.sequence + (transport_size - tcp::GetHeaderSize(header)) +
                         segment.HasFlag(tcp::kSyn) + segment.HasFlag(tcp::kFin);
  if (segment.IsEmpty()) ReadOptions(header, segment);
}

// `head` is that of a valid packet. Returns false if that affects no entry: an ICMP error, a
// fragment other than the first, an outbound echo reply or an inbound echo request.
inline bool ReadFlowPacket(AttachmentKey attachment, const PacketHead& head,
                           packet::Direction direction, FlowPacket& result) {
  using packet::Protocol;
  const bool is_outbound = direction == packet::Direction::kOutbound;
  const uint8_t* header = head.GetTransportHeader();
  const size_t transport_size = head.GetTotalSize() - head.GetIpHeaderSize();
  const Ipv4Address remote = is_outbound ? head.GetDestination() : head.GetSource();
  result = {};
  result.id.attachment = attachment;
  result.id.protocol = head.GetProtocol();
  if ((head.GetFragmentField() & packet::ipv4::kFragmentOffsetMask) != 0) return false;
  if (result.id.protocol == Protocol::kIcmp) {
    result.id.tuple = MakeTuple(Load16(header + packet::icmp::kIdentifierOffset), {remote, 0});
    return header[0] == (is_outbound ? packet::icmp::kEchoRequest : packet::icmp::kEchoReply);
  }
  const uint16_t source_port = Load16(header + packet::kSourcePortOffset);
  const uint16_t destination_port = Load16(header + packet::kDestinationPortOffset);
  result.id.tuple = is_outbound ? MakeTuple(source_port, {remote, destination_port})
                                : MakeTuple(destination_port, {remote, source_port});
  if (result.id.protocol == Protocol::kUdp) {
    result.has_header = transport_size >= packet::udp::kHeaderSize + sizeof(result.dns_id);
    if (result.has_header) result.dns_id = Load16(header + packet::udp::kHeaderSize);
    return true;
  }
  result.has_header = transport_size >= packet::tcp::kMinHeaderSize;
  if (result.has_header) ReadTcpSegment(head, transport_size, result.segment);
  return result.id.protocol == Protocol::kTcp;
}

// Returns the size of the IP and transport headers of a VM's untrusted packet, or 0 unless it is a
// valid TCP segment, UDP datagram or echo request without IP options, and no fragment.
inline size_t GetPlainHeadersSize(const PacketHead& head) {
  using packet::Protocol;
  constexpr size_t kIpSize = packet::ipv4::kMinHeaderSize;
  const uint8_t* header = &head.bytes[kIpSize];
  const size_t total_size = head.GetTotalSize();
  if (head.size < kIpSize + packet::udp::kHeaderSize || total_size > head.size ||
      head.bytes[0] != packet::ipv4::kVersionWithoutOptions || head.IsFragment() ||
      packet::ComputeIpChecksum(head.GetIpHeader(), kIpSize) != 0) {
    return 0;
  }
  size_t header_size = packet::udp::kHeaderSize;
  if (head.GetProtocol() == Protocol::kTcp) {
    header_size = packet::tcp::GetHeaderSize(header);
    if (header_size < packet::tcp::kMinHeaderSize) return 0;
  } else if (head.GetProtocol() == Protocol::kUdp) {
    const size_t size = Load16(header + packet::udp::kLengthOffset);
    if (size < header_size || kIpSize + size > total_size) return 0;
  } else if (head.GetProtocol() != Protocol::kIcmp || header[0] != packet::icmp::kEchoRequest) {
    return 0;
  }
  return kIpSize + header_size <= total_size ? kIpSize + header_size : 0;
}

}  // namespace shardnat::host
