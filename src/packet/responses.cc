#include "packet/responses.h"

#include <algorithm>

#include "base/check.h"
#include "packet/checksum.h"
#include "packet/special_address.h"

namespace shardnat::packet {
namespace {

constexpr size_t kQuoteSize = ipv4::kMinHeaderSize + icmp::kMinQuotedTransportSize;
constexpr size_t kBodyOffset = icmp::kHeaderSize + kQuoteSize;

// Adds the IP header and both checksums to the `transport_size` bytes that follow it in `buffer`.
MutableBytes FinishResponse(Protocol protocol, Ipv4Address source, Ipv4Address destination,
                            uint8_t tos, size_t transport_size, ResponseBuffer& buffer) {
  const MutableBytes packet(buffer.data(), ipv4::kMinHeaderSize + transport_size);
  ipv4::WriteHeader(packet, protocol, source, destination, tos);
  StoreTransportChecksum(packet);
  return packet;
}

}  // namespace

MutableBytes BuildTcpSegment(Endpoint source, Endpoint destination, uint8_t flags,
                             uint32_t sequence, uint32_t ack, uint16_t window,
                             ResponseBuffer& buffer) {
  uint8_t* header = &buffer[ipv4::kMinHeaderSize];
  std::fill_n(header, tcp::kMinHeaderSize, 0);
  Store16(header + kSourcePortOffset, source.port);
  Store16(header + kDestinationPortOffset, destination.port);
  Store32(header + tcp::kSequenceOffset, sequence);
  Store32(header + tcp::kAckOffset, ack);
  header[tcp::kHeaderSizeOffset] = tcp::kMinHeaderSize / 4 << 4;
  header[tcp::kFlagsOffset] = flags;
  Store16(header + tcp::kWindowOffset, window);
  return FinishResponse(Protocol::kTcp, source.address, destination.address, /*tos=*/0,
                        tcp::kMinHeaderSize, buffer);
}

MutableBytes BuildTcpReset(const PacketView& cause, ResponseBuffer& buffer) {
  if (cause.kind != PacketKind::kTcp || cause.HasTcpFlag(tcp::kRst)) return {};
  if (cause.HasTcpFlag(tcp::kAck)) {
    return BuildTcpSegment(cause.flow_destination, cause.flow_source, tcp::kRst, cause.GetTcpAck(),
                           /*ack=*/0, /*window=*/0, buffer);
  }
  return BuildTcpSegment(cause.flow_destination, cause.flow_source, tcp::kRst | tcp::kAck,
                         /*sequence=*/0, cause.GetTcpSequenceEnd(), /*window=*/0, buffer);
}

MutableBytes BuildFlowMessage(IcmpError message, const FlowKey& flow, ResponseBuffer& buffer,
                              Bytes body, SliceId slice) {
  SHARDNAT_CHECK(ipv4::kMinHeaderSize + kBodyOffset + body.size() <= buffer.size());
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
  std::ranges::copy(body, header + kBodyOffset);
  return FinishResponse(Protocol::kIcmp, source.address, destination.address, /*tos=*/0,
                        kBodyOffset + body.size(), buffer);
}

Bytes GetFlowMessageBody(const PacketView& message) {
  const Bytes bytes = message.GetTransportBytes();
  return bytes.subspan(std::min(bytes.size(), kBodyOffset));
}

MutableBytes BuildReachabilityMessage(IcmpError message, const FlowKey& flow, SliceId slice,
                                      ResponseBuffer& buffer, Duration duration) {
  std::array<uint8_t, sizeof(uint32_t)> body{};
  Store32(body.data(), std::min<int64_t>(duration / 1ms, UINT32_MAX));
  return BuildFlowMessage(message, flow, buffer, body, slice);
}

Duration GetReachabilityDuration(const PacketView& message) {
  const Bytes body = GetFlowMessageBody(message);
  return body.size() < sizeof(uint32_t) ? 0s : Load32(body.data()) * 1ms;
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
