#include "packet/responses.h"

#include <algorithm>

#include "packet/checksum.h"
#include "packet/special_address.h"

namespace shardnat::packet {
namespace {

// Adds the IP header and both checksums to the `transport_size` bytes that follow it in `buffer`.
MutableBytes FinishResponse(Protocol protocol, Ipv4Address source, Ipv4Address destination,
                            uint8_t tos, size_t transport_size, ResponseBuffer& buffer) {
  const MutableBytes packet(buffer.data(), ipv4::kMinHeaderSize + transport_size);
  ipv4::WriteHeader(packet, protocol, source, destination, tos);
  StoreTransportChecksum(packet);
  return packet;
}

}  // namespace

MutableBytes BuildTcpReset(const PacketView& cause, ResponseBuffer& buffer) {
  if (cause.kind != PacketKind::kTcp || cause.HasTcpFlag(tcp::kRst)) return {};
  uint8_t* header = &buffer[ipv4::kMinHeaderSize];
  std::fill_n(header, tcp::kMinHeaderSize, 0);
  Store16(header + kSourcePortOffset, cause.flow_destination.port);
  Store16(header + kDestinationPortOffset, cause.flow_source.port);
  header[tcp::kHeaderSizeOffset] = tcp::kMinHeaderSize / 4 << 4;
  if (cause.HasTcpFlag(tcp::kAck)) {
    Store32(header + tcp::kSequenceOffset, cause.GetTcpAck());
    header[tcp::kFlagsOffset] = tcp::kRst;
  } else {
    Store32(header + tcp::kAckOffset, cause.GetTcpSequenceEnd());
    header[tcp::kFlagsOffset] = tcp::kRst | tcp::kAck;
  }
  return FinishResponse(Protocol::kTcp, cause.flow_destination.address, cause.flow_source.address,
                        /*tos=*/0, tcp::kMinHeaderSize, buffer);
}

MutableBytes BuildIcmpError(const PacketView& cause, IcmpError error, Ipv4Address source,
                            ResponseBuffer& buffer, uint16_t next_hop_mtu) {
  if (cause.kind == PacketKind::kIcmpError || cause.GetFragmentOffset() != 0 ||
      IsSpecialPurposeAddress(cause.GetSourceAddress()) ||
      IsSpecialPurposeAddress(cause.GetDestinationAddress())) {
    return {};
  }
  const size_t quote_size = std::min(cause.IsStub() ? cause.GetHeadersSize() : cause.bytes.size(),
                                     buffer.size() - ipv4::kMinHeaderSize - icmp::kHeaderSize);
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
