#include "xdp/udp_port.h"

#include <algorithm>

#include "base/ids.h"
#include "packet/checksum.h"
#include "packet/ip_header.h"

namespace shardnat::xdp {
namespace {

namespace ipv4 = packet::ipv4;
namespace udp = packet::udp;

constexpr size_t kHeadersSize = ipv4::kMinHeaderSize + udp::kHeaderSize;

}  // namespace

std::optional<UdpPacket> ParseUdpPacket(MutableBytes packet) {
  const uint8_t* const ip = packet.data();
  const uint8_t* const transport = ip + ipv4::kMinHeaderSize;
  if (packet.size() < kHeadersSize || ip[0] != ipv4::kVersionWithoutOptions ||
      ipv4::GetProtocol(packet) != packet::Protocol::kUdp ||
      Load16(transport + udp::kLengthOffset) != packet.size() - ipv4::kMinHeaderSize) {
    return std::nullopt;
  }
  return UdpPacket{
      {ipv4::GetSourceAddress(packet), Load16(transport + packet::kSourcePortOffset)},
      {ipv4::GetDestinationAddress(packet), Load16(transport + packet::kDestinationPortOffset)},
      packet.subspan(kHeadersSize)};
}

MutableBytes AppendUdpPacket(Port& port, Endpoint source, Endpoint destination,
                             size_t payload_size) {
  const MutableBytes packet = port.AppendPacket(kHeadersSize + payload_size);
  if (packet.empty()) return {};
  ipv4::WriteHeader(packet, packet::Protocol::kUdp, source.address, destination.address);
  uint8_t* const transport = &packet[ipv4::kMinHeaderSize];
  Store16(transport + packet::kSourcePortOffset, source.port);
  Store16(transport + packet::kDestinationPortOffset, destination.port);
  Store16(transport + udp::kLengthOffset, udp::kHeaderSize + payload_size);
  Store16(transport + udp::kChecksumOffset, 0);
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
