#include "packet/responses.h"

#include <algorithm>

#include "packet/checksum.h"
#include "packet/special_address.h"

namespace shardnat::packet {
namespace {

// In a reachability message, a duration in milliseconds follows the quote.
constexpr size_t kQuoteSize = ipv4::kMinHeaderSize + icmp::kMinQuotedTransportSize;
constexpr size_t kDurationOffset = icmp::kHeaderSize + kQuoteSize;
// A ConnectionProbe may follow, as four 32-bit fields.
constexpr size_t kProbeIdOffset = kDurationOffset + 4;
constexpr size_t kProbeStateOffset = kProbeIdOffset + 4;
constexpr size_t kProbeSequenceOffset = kProbeStateOffset + 4;
constexpr size_t kProbeAckOffset = kProbeSequenceOffset + 4;
constexpr size_t kProbeEndOffset = kProbeAckOffset + 4;

constexpr size_t kUrgentPointerOffset = 18;
constexpr uint16_t kKeepaliveMarker = 0x4b41;

// Adds the IP header and both checksums to the `transport_size` bytes that follow it in `buffer`.
MutableBytes FinishResponse(Protocol protocol, Ipv4Address source, Ipv4Address destination,
                            uint8_t tos, size_t transport_size, ResponseBuffer& buffer) {
  const MutableBytes packet(buffer.data(), ipv4::kMinHeaderSize + transport_size);
  ipv4::WriteHeader(packet, protocol, source, destination, tos);
  StoreTransportChecksum(packet);
  return packet;
}

MutableBytes BuildTcpSegment(Endpoint source, Endpoint destination, uint8_t flags,
                             uint32_t sequence, uint32_t ack, ResponseBuffer& buffer) {
  uint8_t* header = &buffer[ipv4::kMinHeaderSize];
  std::fill_n(header, tcp::kMinHeaderSize, 0);
  Store16(header + kSourcePortOffset, source.port);
  Store16(header + kDestinationPortOffset, destination.port);
  Store32(header + tcp::kSequenceOffset, sequence);
  Store32(header + tcp::kAckOffset, ack);
  header[tcp::kHeaderSizeOffset] = tcp::kMinHeaderSize / 4 << 4;
  header[tcp::kFlagsOffset] = flags;
  return FinishResponse(Protocol::kTcp, source.address, destination.address, /*tos=*/0,
                        tcp::kMinHeaderSize, buffer);
}

}  // namespace

MutableBytes BuildTcpReset(const PacketView& cause, ResponseBuffer& buffer) {
  if (cause.kind != PacketKind::kTcp || cause.HasTcpFlag(tcp::kRst)) return {};
  if (cause.HasTcpFlag(tcp::kAck)) {
    return BuildTcpSegment(cause.flow_destination, cause.flow_source, tcp::kRst, cause.GetTcpAck(),
                           /*ack=*/0, buffer);
  }
  return BuildTcpSegment(cause.flow_destination, cause.flow_source, tcp::kRst | tcp::kAck,
                         /*sequence=*/0, cause.GetTcpSequenceEnd(), buffer);
}

bool IsTcpKeepalive(const PacketView& packet) {
  return packet.tcp_flags == tcp::kAck &&
         packet.GetTransportBytes().size() == tcp::kMinHeaderSize &&
         Load16(&packet.GetTransportBytes()[kUrgentPointerOffset]) == kKeepaliveMarker;
}

MutableBytes BuildReachabilityMessage(IcmpError message, const FlowKey& flow, SliceId slice,
                                      ResponseBuffer& buffer, Duration duration,
                                      const std::optional<ConnectionProbe>& probe) {
  const bool is_query = message == IcmpError::kReachabilityQuery;
  const Endpoint source = is_query ? flow.remote : flow.inside;
  const Endpoint destination = is_query ? flow.inside : flow.remote;
  uint8_t* header = &buffer[ipv4::kMinHeaderSize];
  std::fill_n(header, icmp::kHeaderSize + kQuoteSize, 0);
  Store16(header, ToNumber(message));
  Store16(header + icmp::kMtuOffset, ToNumber(slice));

  const MutableBytes quote(header + icmp::kHeaderSize, kQuoteSize);
  ipv4::WriteHeader(quote, flow.protocol, destination.address, source.address, /*tos=*/0);
  uint8_t* transport = &quote[ipv4::kMinHeaderSize];
  if (flow.protocol == Protocol::kIcmp) {
    transport[0] = is_query ? icmp::kEchoRequest : icmp::kEchoReply;
    Store16(transport + icmp::kIdentifierOffset, flow.inside.port);
  } else {
    Store16(transport + kSourcePortOffset, destination.port);
    Store16(transport + kDestinationPortOffset, source.port);
  }
  Store32(header + kDurationOffset, std::min<int64_t>(duration / 1ms, UINT32_MAX));
  if (probe) {
    Store32(header + kProbeIdOffset, probe->id);
    Store32(header + kProbeStateOffset, ToNumber(probe->report.state));
    Store32(header + kProbeSequenceOffset, probe->report.sequence_end);
    Store32(header + kProbeAckOffset, probe->report.ack);
  }
  return FinishResponse(Protocol::kIcmp, source.address, destination.address, /*tos=*/0,
                        probe ? kProbeEndOffset : kProbeIdOffset, buffer);
}

std::optional<ConnectionProbe> ReadConnectionProbe(const PacketView& message) {
  const Bytes bytes = message.GetTransportBytes();
  if (bytes.size() < kProbeEndOffset) return std::nullopt;
  const uint32_t state = Load32(&bytes[kProbeStateOffset]);
  if (state > ToNumber(ConnectionState::kClosed)) return std::nullopt;
  return ConnectionProbe{.id = Load32(&bytes[kProbeIdOffset]),
                         .report = {.state = static_cast<ConnectionState>(state),
                                    .sequence_end = Load32(&bytes[kProbeSequenceOffset]),
                                    .ack = Load32(&bytes[kProbeAckOffset])}};
}

Duration GetReachabilityDuration(const PacketView& message) {
  const Bytes bytes = message.GetTransportBytes();
  if (bytes.size() < kDurationOffset + sizeof(uint32_t)) return 0s;
  return Load32(&bytes[kDurationOffset]) * 1ms;
}

MutableBytes BuildIcmpError(const PacketView& cause, IcmpError error, Ipv4Address source,
                            ResponseBuffer& buffer, uint16_t next_hop_mtu) {
  if (cause.kind == PacketKind::kIcmpError || cause.GetFragmentOffset() != 0 ||
      IsSpecialPurposeAddress(cause.GetSourceAddress()) ||
      IsSpecialPurposeAddress(cause.GetDestinationAddress())) {
    return {};
  }
  const size_t quote_size =
      std::min(cause.bytes.size(), buffer.size() - ipv4::kMinHeaderSize - icmp::kHeaderSize);
  uint8_t* header = &buffer[ipv4::kMinHeaderSize];
  std::fill_n(header, icmp::kHeaderSize, 0);
  Store16(header, ToNumber(error));
  Store16(header + icmp::kMtuOffset, next_hop_mtu);
  std::copy_n(cause.bytes.begin(), quote_size, header + icmp::kHeaderSize);
  return FinishResponse(Protocol::kIcmp, source, cause.GetSourceAddress(),
                        cause.bytes[ipv4::kTosOffset] & ~ipv4::kEcnMask,
                        icmp::kHeaderSize + quote_size, buffer);
}

}  // namespace shardnat::packet
