#pragma once

// Only for BPF programs: the Ethernet, IPv4 and UDP headers around a tunnel datagram.

#include <linux/if_ether.h>

#include "bpf/next_hop.h"
#include "bpf/program_support.h"
#include "packet/checksum.h"
#include "packet/ip_header.h"
#include "packet/udp_headers.h"

namespace shardnat::bpf {

// Offsets in a frame.
inline constexpr int64_t kEtherTypeOffset = 2 * ETH_ALEN;
inline constexpr int64_t kIpOffset = ETH_HLEN;
inline constexpr int64_t kUdpOffset = kIpOffset + packet::ipv4::kMinHeaderSize;
inline constexpr int64_t kDatagramOffset = kUdpOffset + packet::udp::kHeaderSize;

// Whether the frame has at least an IPv4 header without options.
inline bool IsIpv4(const uint8_t* frame, const uint8_t* end) {
  return frame + kUdpOffset <= end && Load16(frame + kEtherTypeOffset) == ETH_P_IP;
}

// Returns false unless the IPv4 frame is unfragmented UDP without IP options.
inline bool ReadUdpEndpoints(const uint8_t* frame, const uint8_t* end, Endpoint& source,
                             Endpoint& destination) {
  namespace ipv4 = packet::ipv4;
  const uint8_t* ip_header = frame + kIpOffset;
  if (frame + kDatagramOffset > end || ip_header[0] != ipv4::kVersionWithoutOptions ||
      packet::Protocol{ip_header[ipv4::kProtocolOffset]} != packet::Protocol::kUdp ||
      (Load16(ip_header + ipv4::kFragmentFieldOffset) &
       (ipv4::kMoreFragments | ipv4::kFragmentOffsetMask)) != 0) {
    return false;
  }
  source = {{Load32(ip_header + ipv4::kSourceOffset)},
            Load16(frame + kUdpOffset + packet::kSourcePortOffset)};
  destination = {{Load32(ip_header + ipv4::kDestinationOffset)},
                 Load16(frame + kUdpOffset + packet::kDestinationPortOffset)};
  return true;
}

// Writes the IPv4 and UDP headers, with no UDP checksum. `frame` has at least kDatagramOffset
// bytes.
inline void WriteUdpHeaders(uint8_t* frame, Endpoint source, Endpoint destination,
                            uint16_t datagram_size) {
  packet::WriteUdpHeaders(frame + kIpOffset, source, destination, datagram_size);
}

// After WriteUdpHeaders(), stores the UDP checksum of a datagram that ends with a TCP packet
// without IP options at kPacketOffset. That packet's checksums imply its sum, so its payload is not
// read.
template <int64_t kPacketOffset>
void StoreChecksumAroundTcp(uint8_t* frame) {
  namespace ipv4 = packet::ipv4;
  // The protocol and the length in the outer pseudo-header, minus those in the inner one.
  constexpr uint16_t kDifference = ToNumber(packet::Protocol::kUdp) -
                                   ToNumber(packet::Protocol::kTcp) + kPacketOffset +
                                   ipv4::kMinHeaderSize - kUdpOffset;
  uint64_t sum = htobe16(kDifference);
#pragma GCC unroll 32
  for (int64_t offset = kIpOffset + ipv4::kSourceOffset; offset < kPacketOffset; offset += 4) {
    sum += LoadUnaligned<uint32_t>(frame + offset);
  }
  sum += ~LoadUnaligned<uint32_t>(frame + kPacketOffset + ipv4::kSourceOffset);
  sum += ~LoadUnaligned<uint32_t>(frame + kPacketOffset + ipv4::kDestinationOffset);
  StoreUnaligned(frame + kUdpOffset + packet::udp::kChecksumOffset,
                 packet::ToNonzeroChecksum(~packet::FoldSum(sum)));
}

// Writes the Ethernet header, and returns the XDP action that sends the frame.
inline int SendToNextHop(const Frame& frame, const NextHop& next_hop) {
  uint8_t* begin = frame.GetBegin();
  if (begin + kIpOffset > frame.GetEnd()) return XDP_ABORTED;
  const auto* addresses = reinterpret_cast<const uint8_t*>(&next_hop);
  StoreUnaligned(begin, LoadUnaligned<uint64_t>(addresses));
  StoreUnaligned(begin + sizeof(uint64_t), LoadUnaligned<uint32_t>(addresses + sizeof(uint64_t)));
  Store16(begin + kEtherTypeOffset, ETH_P_IP);
  if (next_hop.interface_index == frame.GetInterfaceIndex()) return XDP_TX;
  return CallHelper<BPF_FUNC_redirect>(uint64_t{next_hop.interface_index}, uint64_t{0});
}

// Addresses a frame that ReadUdpEndpoints() has accepted back to its sender, by the neighbor that
// it came from, and returns the XDP action.
inline int ReturnToSender(uint8_t* frame, const uint8_t* end, Endpoint source, Endpoint destination,
                          uint16_t datagram_size) {
  if (frame + kDatagramOffset > end) return XDP_ABORTED;
  WriteUdpHeaders(frame, destination, source, datagram_size);
  for (size_t offset = 0; offset < ETH_ALEN; offset += sizeof(uint16_t)) {
    const auto word = LoadUnaligned<uint16_t>(frame + offset);
    StoreUnaligned(frame + offset, LoadUnaligned<uint16_t>(frame + ETH_ALEN + offset));
    StoreUnaligned(frame + ETH_ALEN + offset, word);
  }
  return XDP_TX;
}

}  // namespace shardnat::bpf
