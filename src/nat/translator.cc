#include "nat/translator.h"

#include "packet/checksum.h"
#include "packet/options.h"

namespace shardnat::nat {
namespace {

using packet::ChecksumDelta;
using packet::PacketKind;
using packet::PacketView;
using packet::Protocol;
namespace icmp = packet::icmp;
namespace ipv4 = packet::ipv4;
namespace tcp = packet::tcp;

// The offsets of an endpoint's address in the IP header and of its port in a TCP or UDP header.
struct EndpointOffsets {
  size_t address;
  size_t port;
};
constexpr EndpointOffsets kSource{ipv4::kSourceOffset, packet::kSourcePortOffset};
constexpr EndpointOffsets kDestination{ipv4::kDestinationOffset, packet::kDestinationPortOffset};

void Replace16(uint8_t* field, uint16_t value, ChecksumDelta& delta) {
  delta.ReplaceField(Load16(field), value);
  Store16(field, value);
}

ChecksumDelta ReplaceAddress(uint8_t* field, Ipv4Address address) {
  ChecksumDelta delta;
  delta.ReplaceField(Load32(field), address.value);
  Store32(field, address.value);
  return delta;
}

void UpdateChecksum(uint8_t* field, const ChecksumDelta& delta) {
  Store16(field, delta.ApplyTo(Load16(field)));
}

// Replaces one endpoint of a TCP, UDP or echo packet, which may end after 8 transport bytes.
// Returns the change to the IP header, whose checksum it leaves to the caller.
inline ChecksumDelta ReplaceEndpoint(MutableBytes bytes, EndpointOffsets offsets,
                                     Endpoint endpoint) {
  const Protocol protocol = ipv4::GetProtocol(bytes);
  const MutableBytes transport = bytes.subspan(ipv4::GetHeaderSize(bytes.data()));
  const ChecksumDelta ip_delta = ReplaceAddress(&bytes[offsets.address], endpoint.address);
  const bool is_icmp = protocol == Protocol::kIcmp;
  ChecksumDelta delta = is_icmp ? ChecksumDelta() : ip_delta;  // ICMP has no pseudo-header.
  Replace16(&transport[is_icmp ? icmp::kIdentifierOffset : offsets.port], endpoint.port, delta);

  const size_t checksum_offset = packet::GetChecksumOffset(protocol);
  if (checksum_offset + sizeof(uint16_t) > transport.size()) return ip_delta;
  uint8_t* checksum = &transport[checksum_offset];
  if (protocol == Protocol::kUdp && Load16(checksum) == 0) return ip_delta;
  UpdateChecksum(checksum, delta);
  // 0 means "no checksum" in UDP, and is wrong for an echo reply whose bytes are all zero.
  if (protocol != Protocol::kTcp && Load16(checksum) == 0) Store16(checksum, 0xffff);
  return ip_delta;
}

void ReplaceQuotedEndpoint(const PacketView& packet, MutableBytes bytes, EndpointOffsets offsets,
                           Endpoint endpoint) {
  const MutableBytes quote = bytes.subspan(packet.ip_header_size + icmp::kHeaderSize);
  UpdateChecksum(&quote[ipv4::kChecksumOffset], ReplaceEndpoint(quote, offsets, endpoint));
  packet::StoreTransportChecksum(bytes);  // ParsePacket() has verified the previous value.
}

void ClampMaxSegmentSize(uint8_t* tcp_header, uint16_t limit) {
  constexpr uint8_t kMssOption = 2;
  constexpr size_t kMssOptionSize = 4;
  const MutableBytes options =
      MutableBytes(tcp_header, tcp::GetHeaderSize(tcp_header)).subspan(tcp::kMinHeaderSize);
  packet::VisitOptions(options, [&](uint8_t type, size_t offset, size_t size) {
    if (type != kMssOption || size != kMssOptionSize) return;
    uint8_t* field = &options[offset + 2];
    if (Load16(field) <= limit) return;
    const int shift = offset % 2 * 8;  // At an odd offset the field straddles two words.
    ChecksumDelta delta;
    delta.ReplaceField(Load16(field) << shift, limit << shift);
    Store16(field, limit);
    UpdateChecksum(tcp_header + tcp::kChecksumOffset, delta);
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
    ip_delta = ReplaceAddress(&bytes[offsets.address], endpoint.address);
  } else {
    ip_delta = ReplaceEndpoint(bytes, offsets, endpoint);
    if (packet.HasTcpFlag(tcp::kSyn)) {
      ClampMaxSegmentSize(&bytes[packet.ip_header_size], max_segment_size);
    }
  }
  uint8_t* ttl_and_protocol = &bytes[ipv4::kTtlOffset];
  Replace16(ttl_and_protocol, Load16(ttl_and_protocol) - (1 << 8), ip_delta);
  UpdateChecksum(&bytes[ipv4::kChecksumOffset], ip_delta);
}

}  // namespace

Translator::Translator(const Settings& settings, Random& random)
    : max_segment_size_(settings.tunnel_mtu - ipv4::kMinHeaderSize - tcp::kMinHeaderSize),
      hasher_(random) {}

void Translator::TranslateOutbound(const PacketView& packet, MutableBytes bytes,
                                   Endpoint public_endpoint) {
  TranslatePacket(packet, bytes, kSource, kDestination, public_endpoint, max_segment_size_);
  if (packet.HasDontFragment() && packet.fragment_size == 0) return;
  ChecksumDelta delta;
  Replace16(&bytes[ipv4::kIdOffset],
            AllocateIpId(public_endpoint.address, packet.flow_destination.address), delta);
  UpdateChecksum(&bytes[ipv4::kChecksumOffset], delta);
}

void Translator::TranslateInbound(const PacketView& packet, MutableBytes bytes,
                                  Endpoint inside_endpoint) const {
  TranslatePacket(packet, bytes, kDestination, kSource, inside_endpoint, max_segment_size_);
}

// One of several counters plus a secret offset for the address pair (RFC 7739 section 5.3).
uint16_t Translator::AllocateIpId(Ipv4Address public_address, Ipv4Address remote_address) {
  const uint64_t hash = hasher_.HashFlow({.inside = {public_address}, .remote = {remote_address}});
  return ++ip_id_counters_[hash % kIpIdCounterCount] + (hash >> 48);
}

}  // namespace shardnat::nat
