#include "xdp/udp_port.h"

#include <algorithm>

#include "base/ids.h"
#include "packet/checksum.h"

namespace shardnat::xdp {
namespace {

namespace ipv4 = packet::ipv4;
namespace udp = packet::udp;

constexpr size_t kHeadersSize = ipv4::kMinHeaderSize + udp::kHeaderSize;
constexpr uint8_t kVersionWithoutOptions = 0x45;

}  // namespace

std::optional<UdpPacket> ParseUdpPacket(MutableBytes packet) {
  const uint8_t* const ip = packet.data();
  const uint8_t* const transport = ip + ipv4::kMinHeaderSize;
  if (packet.size() < kHeadersSize || ip[0] != kVersionWithoutOptions ||
      ip[ipv4::kProtocolOffset] != ToNumber(packet::Protocol::kUdp) ||
      Load16(transport + udp::kLengthOffset) != packet.size() - ipv4::kMinHeaderSize) {
    return std::nullopt;
  }
  return UdpPacket{
      {{Load32(ip + ipv4::kSourceOffset)}, Load16(transport + packet::kSourcePortOffset)},
      {{Load32(ip + ipv4::kDestinationOffset)}, Load16(transport + packet::kDestinationPortOffset)},
      packet.subspan(kHeadersSize)};
}

MutableBytes AppendUdpPacket(Port& port, Endpoint source, Endpoint destination,
                             size_t payload_size) {
  const MutableBytes packet = port.AppendPacket(kHeadersSize + payload_size);
  if (packet.empty()) return {};
  uint8_t* const ip = packet.data();
  std::fill_n(ip, kHeadersSize, 0);
  ip[0] = kVersionWithoutOptions;
  Store16(ip + ipv4::kLengthOffset, packet.size());
  Store16(ip + ipv4::kFragmentFieldOffset, ipv4::kDontFragment);
  ip[ipv4::kTtlOffset] = ipv4::kDefaultTtl;
  ip[ipv4::kProtocolOffset] = ToNumber(packet::Protocol::kUdp);
  Store32(ip + ipv4::kSourceOffset, source.address.value);
  Store32(ip + ipv4::kDestinationOffset, destination.address.value);
  packet::StoreIpChecksum(ip);
  uint8_t* const transport = ip + ipv4::kMinHeaderSize;
  Store16(transport + packet::kSourcePortOffset, source.port);
  Store16(transport + packet::kDestinationPortOffset, destination.port);
  Store16(transport + udp::kLengthOffset, udp::kHeaderSize + payload_size);
  return packet.subspan(kHeadersSize);
}

void AppendTrain(Port& port, Endpoint source, const DatagramTrain& train) {
  // The link's tag protects the payload, but the receiver's GRO needs a checksum to coalesce.
  const bool needs_checksum = train.bytes.size() > train.segment_size;
  for (size_t offset = 0; offset < train.bytes.size(); offset += train.segment_size) {
    const size_t size = std::min<size_t>(train.segment_size, train.bytes.size() - offset);
    const MutableBytes payload = AppendUdpPacket(port, source, train.destination, size);
    if (payload.empty()) continue;
    std::memcpy(payload.data(), &train.bytes[offset], size);
    if (needs_checksum)
      packet::StoreTransportChecksum({payload.data() - kHeadersSize, kHeadersSize + size});
  }
}

std::span<const Datagram> UdpPort::ReadDatagrams() {
  datagrams_.clear();
  for (const MutableBytes bytes : port_.ReadPackets()) {
    if (const std::optional<UdpPacket> packet = ParseUdpPacket(bytes)) {
      datagrams_.push_back({packet->source, socket_, packet->payload});
    } else {
      port_.CountMalformedPacket();
    }
  }
  return datagrams_;
}

void UdpPort::Send(std::span<const DatagramTrain> trains) {
  kernel_trains_.clear();
  for (const DatagramTrain& train : trains) {
    if (train.socket == socket_ && port_.CanSend(kHeadersSize + train.segment_size)) {
      AppendTrain(port_, local_, train);
    } else {
      kernel_trains_.push_back(train);
    }
  }
  kernel_sender_.Send(kernel_trains_);
  port_.FlushPackets();
}

}  // namespace shardnat::xdp
