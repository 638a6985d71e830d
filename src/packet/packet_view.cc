#include "packet/packet_view.h"

#include <algorithm>
#include <utility>

#include "packet/checksum.h"
#include "packet/options.h"

namespace shardnat::packet {
namespace {

constexpr uint8_t kLooseSourceRoute = 131;
constexpr uint8_t kStrictSourceRoute = 137;

bool IsVersion4(Bytes bytes) { return bytes[0] >> 4 == 4; }

bool HasWholeIpHeader(Bytes bytes) {
  if (bytes.size() < ipv4::kMinHeaderSize || !IsVersion4(bytes)) return false;
  const size_t header_size = ipv4::GetHeaderSize(bytes.data());
  return header_size >= ipv4::kMinHeaderSize && header_size <= bytes.size();
}

void ReadFlowAddresses(const uint8_t* ip_header, PacketView& view) {
  view.flow_protocol = Protocol{ip_header[ipv4::kProtocolOffset]};
  view.flow_source.address = {Load32(ip_header + ipv4::kSourceOffset)};
  view.flow_destination.address = {Load32(ip_header + ipv4::kDestinationOffset)};
}

// Reads the first 8 bytes of `transport`. Returns kUnsupported unless they are TCP, UDP or an echo.
inline PacketKind ReadFlowPorts(const uint8_t* transport, PacketView& view) {
  if (view.flow_protocol == Protocol::kTcp || view.flow_protocol == Protocol::kUdp) {
    view.flow_source.port = Load16(transport + kSourcePortOffset);
    view.flow_destination.port = Load16(transport + kDestinationPortOffset);
    return view.flow_protocol == Protocol::kTcp ? PacketKind::kTcp : PacketKind::kUdp;
  }
  if (view.flow_protocol != Protocol::kIcmp) return PacketKind::kUnsupported;
  if (transport[0] == icmp::kEchoRequest) {
    view.flow_source.port = Load16(transport + icmp::kIdentifierOffset);
    return PacketKind::kEchoRequest;
  }
  if (transport[0] == icmp::kEchoReply) {
    view.flow_destination.port = Load16(transport + icmp::kIdentifierOffset);
    return PacketKind::kEchoReply;
  }
  return PacketKind::kUnsupported;
}

PacketKind ParseIcmpError(Bytes message, PacketView& view) {
  const Bytes quote = message.subspan(icmp::kHeaderSize);
  if (ComputeChecksum(message) != 0 || !HasWholeIpHeader(quote)) return PacketKind::kMalformed;
  const size_t header_size = ipv4::GetHeaderSize(quote.data());
  // A Linux router fills in Record Route and Timestamp options, and then quotes the old checksum.
  if (header_size == ipv4::kMinHeaderSize && ComputeIpChecksum(quote.data()) != 0) {
    return PacketKind::kMalformed;
  }
  if (quote.size() < header_size + icmp::kMinQuotedTransportSize) return PacketKind::kMalformed;
  ReadFlowAddresses(quote.data(), view);
  if (view.flow_source.address != view.GetDestinationAddress()) return PacketKind::kMalformed;
  if ((Load16(&quote[ipv4::kFragmentFieldOffset]) & ipv4::kFragmentOffsetMask) != 0 ||
      ReadFlowPorts(&quote[header_size], view) == PacketKind::kUnsupported) {
    return PacketKind::kUnsupported;
  }
  std::swap(view.flow_source, view.flow_destination);
  return PacketKind::kIcmpError;
}

bool HasValidFragmentSize(const PacketView& view) {
  const size_t data_size = view.GetTransportBytes().size();
  return data_size > 0 && view.GetFragmentOffset() + view.bytes.size() <= ipv4::kMaxPacketSize &&
         (!view.HasMoreFragments() || data_size % ipv4::kFragmentUnit == 0);
}

PacketKind ParseTransport(PacketView& view) {
  if (!IsSupported(view.flow_protocol)) return PacketKind::kUnsupported;
  if ((view.GetFragmentField() & (ipv4::kMoreFragments | ipv4::kFragmentOffsetMask)) != 0) {
    if (!HasValidFragmentSize(view)) return PacketKind::kMalformed;
    if (view.GetFragmentOffset() == 0) ReadFlowPorts(view.GetTransportBytes().data(), view);
    return PacketKind::kFragment;
  }
  const Bytes transport = view.GetTransportBytes();
  if (view.flow_protocol == Protocol::kTcp) {
    if (transport.size() < tcp::kMinHeaderSize) return PacketKind::kMalformed;
    const size_t size = tcp::GetHeaderSize(transport.data());
    if (size < tcp::kMinHeaderSize || size > transport.size()) return PacketKind::kMalformed;
    view.tcp_flags = transport[tcp::kFlagsOffset];
  } else if (view.flow_protocol == Protocol::kUdp) {
    if (transport.size() < udp::kHeaderSize) return PacketKind::kMalformed;
    const size_t size = Load16(&transport[udp::kLengthOffset]);
    if (size < udp::kHeaderSize || size > transport.size()) {
      return PacketKind::kMalformed;
    }
  } else {
    if (transport.size() < icmp::kHeaderSize) return PacketKind::kMalformed;
    if (transport[0] == icmp::kDestinationUnreachable || transport[0] == icmp::kTimeExceeded ||
        transport[0] == icmp::kParameterProblem) {
      return ParseIcmpError(transport, view);
    }
  }
  return ReadFlowPorts(transport.data(), view);
}

PacketKind ParseHeaders(Bytes bytes, PacketView& view) {
  if (!bytes.empty() && !IsVersion4(bytes)) return PacketKind::kUnsupported;
  if (!HasWholeIpHeader(bytes) || ComputeIpChecksum(bytes.data()) != 0)
    return PacketKind::kMalformed;
  const size_t header_size = ipv4::GetHeaderSize(bytes.data());
  const size_t total_size = ipv4::GetTotalSize(bytes);
  if (total_size < header_size || total_size > bytes.size()) return PacketKind::kMalformed;
  if (header_size > ipv4::kMinHeaderSize) {
    bool has_source_route = false;
    const bool are_options_valid = VisitOptions(
        bytes.first(header_size).subspan(ipv4::kMinHeaderSize), [&](uint8_t type, size_t, size_t) {
          has_source_route |= type == kLooseSourceRoute || type == kStrictSourceRoute;
        });
    if (!are_options_valid) return PacketKind::kMalformed;
    if (has_source_route) return PacketKind::kUnsupported;
  }
  view.bytes = bytes.first(total_size);
  view.ip_header_size = header_size;
  ReadFlowAddresses(bytes.data(), view);
  return ParseTransport(view);
}

}  // namespace

PacketView ParsePacket(Bytes bytes) {
  PacketView view;
  view.kind = ParseHeaders(bytes, view);
  return view;
}

}  // namespace shardnat::packet
