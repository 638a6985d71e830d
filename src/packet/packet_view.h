#pragma once

#include <cstdint>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "packet/flow_key.h"
#include "packet/ip_header.h"

namespace shardnat::packet {

enum class PacketKind : uint8_t {
  kMalformed,    // Truncated, inconsistent lengths, or a wrong IP header checksum.
  kUnsupported,  // Not IPv4, another protocol or ICMP type, or a source route option.
  kFragment,     // Any fragment. Only the first one's flow has ports.
  kTcp,
  kUdp,
  kEchoRequest,
  kEchoReply,
  kIcmpError,  // Destination unreachable, time exceeded or parameter problem.
};

// The result of ParsePacket(). It does not own the bytes. Unless IsValid(), only `kind` is defined.
struct PacketView {
  Bytes bytes;  // The IP packet without trailing padding.
  PacketKind kind = PacketKind::kMalformed;
  uint8_t ip_header_size = 0;
  uint8_t tcp_flags = 0;  // 0 unless `kind` is kTcp.

  // The packet's flow, oriented in the packet's direction of travel. An ICMP error belongs to the
  // flow of the packet that it quotes, so these are the quoted protocol and the quoted endpoints
  // exchanged. The port of an echo's requester is the identifier, and the responder's is 0.
  // `flow_destination.address` always equals the destination in the IP header.
  Protocol flow_protocol = Protocol::kTcp;
  Endpoint flow_source;
  Endpoint flow_destination;

  // The size of the largest fragment if a Reassembler produced the packet, and otherwise 0.
  uint16_t fragment_size = 0;

  bool IsValid() const { return kind >= PacketKind::kFragment; }

  // The addresses in the IP header.
  Ipv4Address GetSourceAddress() const { return ipv4::GetSourceAddress(bytes); }
  Ipv4Address GetDestinationAddress() const { return ipv4::GetDestinationAddress(bytes); }
  uint8_t GetTtl() const { return bytes[ipv4::kTtlOffset]; }
  uint16_t GetIpId() const { return Load16(&bytes[ipv4::kIdOffset]); }
  uint16_t GetFragmentField() const { return Load16(&bytes[ipv4::kFragmentFieldOffset]); }
  bool HasDontFragment() const { return (GetFragmentField() & ipv4::kDontFragment) != 0; }
  bool HasMoreFragments() const { return (GetFragmentField() & ipv4::kMoreFragments) != 0; }
  // In bytes.
  size_t GetFragmentOffset() const {
    return (GetFragmentField() & ipv4::kFragmentOffsetMask) * ipv4::kFragmentUnit;
  }

  // The bytes after the IP header.
  Bytes GetTransportBytes() const { return bytes.subspan(ip_header_size); }
  // Of the IP header and the TCP, UDP or ICMP header. `kind` must not be kFragment.
  size_t GetHeadersSize() const {
    static_assert(udp::kHeaderSize == icmp::kHeaderSize);
    return ip_header_size + (kind == PacketKind::kTcp ? tcp::GetHeaderSize(&bytes[ip_header_size])
                                                      : udp::kHeaderSize);
  }
  Bytes GetPayload() const { return bytes.subspan(GetHeadersSize()); }

  bool IsUdpWithoutChecksum() const {
    return kind == PacketKind::kUdp && Load16(&bytes[ip_header_size + udp::kChecksumOffset]) == 0;
  }
  // Whether bytes follow the length that a UDP header states. Its checksum does not cover them.
  bool HasUdpTrailer() const {
    return kind == PacketKind::kUdp &&
           Load16(&bytes[ip_header_size + udp::kLengthOffset]) < GetTransportBytes().size();
  }

  // True if any flag of `mask` is set.
  bool HasTcpFlag(uint8_t mask) const { return (tcp_flags & mask) != 0; }
  // True for a SYN without ACK, RST or FIN.
  bool IsInitialSyn() const {
    return (tcp_flags & (tcp::kSyn | tcp::kAck | tcp::kRst | tcp::kFin)) == tcp::kSyn;
  }
  // These three require `kind` to be kTcp. The end counts the payload, SYN and FIN.
  uint32_t GetTcpSequence() const { return Load32(&bytes[ip_header_size + tcp::kSequenceOffset]); }
  uint32_t GetTcpAck() const { return Load32(&bytes[ip_header_size + tcp::kAckOffset]); }
  uint32_t GetTcpSequenceEnd() const {
    const size_t payload_size = ipv4::GetTotalSize(bytes) - GetHeadersSize();
    return GetTcpSequence() + payload_size + HasTcpFlag(tcp::kSyn) + HasTcpFlag(tcp::kFin);
  }

  // True if the packet may create a session when a VM sends it.
  bool CanOpenSession() const {
    return IsInitialSyn() || kind == PacketKind::kUdp || kind == PacketKind::kEchoRequest;
  }
  // The flow of a packet that a VM of `tenant` sends.
  FlowKey GetOutboundFlow(TenantId tenant) const {
    return {tenant, flow_protocol, flow_source, flow_destination};
  }
};

// Validates untrusted `bytes`. Transport checksums are left to the endpoints, except that an ICMP
// error's checksum and its quoted IP header's are verified (RFC 5508 REQ-3).
PacketView ParsePacket(Bytes bytes);

// A copy of a valid packet together with its view, for queues.
class StoredPacket {
 public:
  explicit StoredPacket(const PacketView& view)
      : bytes_(view.bytes.begin(), view.bytes.end()), view_(view) {}

  MutableBytes GetBytes() { return bytes_; }
  PacketView GetView() const {
    PacketView view = view_;
    view.bytes = bytes_;
    return view;
  }

 private:
  std::vector<uint8_t> bytes_;
  PacketView view_;
};

}  // namespace shardnat::packet
