#include "nat/translator.h"

#include "packet/checksum.h"
#include "packet/options.h"
#include "packet/rewrite.h"

namespace shardnat::nat {
namespace {

using packet::ChecksumDelta;
using packet::EndpointOffsets;
using packet::kDestinationOffsets;
using packet::kSourceOffsets;
using packet::PacketKind;
using packet::PacketView;
namespace icmp = packet::icmp;
namespace ipv4 = packet::ipv4;
namespace tcp = packet::tcp;

inline ChecksumDelta ReplaceEndpoint(MutableBytes bytes, EndpointOffsets offsets,
                                     Endpoint endpoint) {
  const MutableBytes transport = bytes.subspan(ipv4::GetHeaderSize(bytes.data()));
  return packet::ReplaceEndpoint(bytes.data(), ipv4::GetProtocol(bytes), transport.data(),
                                 transport.size(), offsets, endpoint);
}

void ReplaceQuotedEndpoint(const PacketView& packet, MutableBytes bytes, EndpointOffsets offsets,
                           Endpoint endpoint) {
  const MutableBytes quote = bytes.subspan(packet.ip_header_size + icmp::kHeaderSize);
  packet::UpdateChecksum(&quote[ipv4::kChecksumOffset], ReplaceEndpoint(quote, offsets, endpoint));
  packet::StoreTransportChecksum(bytes);  // ParsePacket() has verified the previous value.
}

void ClampMaxSegmentSize(uint8_t* tcp_header, uint16_t limit) {
  const Bytes options =
      Bytes(tcp_header, tcp::GetHeaderSize(tcp_header)).subspan(tcp::kMinHeaderSize);
  packet::VisitOptions(options, [&](uint8_t type, size_t offset, size_t size) {
    if (type != packet::kMssOption || size != packet::kMssOptionSize) return;
    packet::ClampMssOption(tcp_header, tcp::kMinHeaderSize + offset, limit);
  });
}

// Replaces the endpoint at `offsets`, or at `quoted_offsets` in the quote of an ICMP error.
inline void TranslatePacket(const PacketView& packet, MutableBytes bytes, EndpointOffsets offsets,
                            EndpointOffsets quoted_offsets, Endpoint endpoint,
                            uint16_t max_segment_size) {
  bytes = bytes.first(packet.bytes.size());
  ChecksumDelta ip_delta;
  if (packet.kind == PacketKind::kIcmpError) {
    ReplaceQuotedEndpoint(packet, bytes, quoted_offsets, endpoint);
    ip_delta = packet::ReplaceAddress(&bytes[offsets.address], endpoint.address);
  } else {
    ip_delta = ReplaceEndpoint(bytes, offsets, endpoint);
    if (packet.HasTcpFlag(tcp::kSyn)) {
      ClampMaxSegmentSize(&bytes[packet.ip_header_size], max_segment_size);
    }
  }
  packet::DecrementTtl(bytes.data(), ip_delta);
}

}  // namespace

Translator::Translator(const Settings& settings, IpIdSource allocate_ip_id)
    : tunnel_mtu_(settings.tunnel_mtu),
      max_segment_size_(settings.tunnel_mtu - ipv4::kMinHeaderSize - tcp::kMinHeaderSize),
      allocate_ip_id_(std::move(allocate_ip_id)) {}

void Translator::TranslateOutbound(const PacketView& packet, MutableBytes bytes,
                                   Endpoint public_endpoint) {
  TranslatePacket(packet, bytes, kSourceOffsets, kDestinationOffsets, public_endpoint,
                  max_segment_size_);
  if (packet.HasDontFragment() && packet.fragment_size == 0) return;
  packet::ReplaceIpId(bytes.data(),
                      allocate_ip_id_(public_endpoint.address, packet.flow_destination.address));
}

void Translator::TranslateInbound(const PacketView& packet, MutableBytes bytes,
                                  Endpoint inside_endpoint) const {
  TranslatePacket(packet, bytes, kDestinationOffsets, kSourceOffsets, inside_endpoint,
                  max_segment_size_);
  if (packet.bytes.size() <= tunnel_mtu_ && packet.fragment_size == 0) return;
  packet::ReplaceIpId(bytes.data(),
                      allocate_ip_id_(inside_endpoint.address, packet.GetSourceAddress()));
}

}  // namespace shardnat::nat
