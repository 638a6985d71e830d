#include "bench/switch/port.h"

#include <linux/if_ether.h>

#include <algorithm>

#include "packet/checksum.h"
#include "packet/ip_header.h"

namespace shardnat::bench {
namespace {

namespace ipv4 = packet::ipv4;
namespace udp = packet::udp;

constexpr size_t kHeadersSize = ipv4::kMinHeaderSize + udp::kHeaderSize;
constexpr size_t kMaxPacketsPerRead = 32;

}  // namespace

void Port::SendPacket(Bytes packet) {
  std::ranges::copy(packet, AppendPacket(packet.size()).begin());
}

void Port::SendDatagram(Endpoint source, Endpoint destination, Bytes header, Bytes body) {
  const MutableBytes packet = AppendPacket(kHeadersSize + header.size() + body.size());
  ipv4::WriteHeader(packet, packet::Protocol::kUdp, source.address, destination.address);
  uint8_t* const transport = &packet[ipv4::kMinHeaderSize];
  Store16(transport + packet::kSourcePortOffset, source.port);
  Store16(transport + packet::kDestinationPortOffset, destination.port);
  Store16(transport + udp::kLengthOffset, packet.size() - ipv4::kMinHeaderSize);
  Store16(transport + udp::kChecksumOffset, 0);
  std::ranges::copy(body, std::ranges::copy(header, transport + udp::kHeaderSize).out);
}

void Port::ExchangePackets(absl::FunctionRef<void(Bytes)> handle_packet) {
  sender_->FlushFrames();
  queue_->ReadRecords(kMaxPacketsPerRead,
                      [&](const bpf::RecordHeader&, Bytes packet) { handle_packet(packet); });
}

MutableBytes Port::AppendPacket(size_t size) {
  const MutableBytes frame = sender_->AppendFrame(ETH_HLEN + size);
  Store16(&frame[offsetof(ethhdr, h_proto)], ETH_P_IP);  // The switch writes the addresses.
  return frame.subspan(ETH_HLEN);
}

std::optional<UdpPacket> ParseUdpPacket(Bytes packet) {
  if (packet.size() < kHeadersSize) return std::nullopt;
  const uint8_t* const transport = &packet[ipv4::kMinHeaderSize];
  if (packet[0] != ipv4::kVersionWithoutOptions || ipv4::GetTotalSize(packet) != packet.size() ||
      ipv4::GetProtocol(packet) != packet::Protocol::kUdp ||
      packet::ComputeIpChecksum(packet.data(), ipv4::kMinHeaderSize) != 0 ||
      Load16(transport + udp::kLengthOffset) != packet.size() - ipv4::kMinHeaderSize) {
    return std::nullopt;
  }
  return UdpPacket{
      {ipv4::GetSourceAddress(packet), Load16(transport + packet::kSourcePortOffset)},
      {ipv4::GetDestinationAddress(packet), Load16(transport + packet::kDestinationPortOffset)},
      packet.subspan(kHeadersSize)};
}

}  // namespace shardnat::bench
