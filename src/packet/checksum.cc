#include "packet/checksum.h"

#include <array>

namespace shardnat::packet {

uint16_t ComputeChecksum(Bytes bytes, uint64_t initial_sum) {
  // The sum is independent of byte order, so words are added as loaded and swapped once. The
  // compiler vectorizes the independent lanes.
  constexpr size_t kLaneCount = 4;
  constexpr size_t kBlockSize = kLaneCount * sizeof(uint64_t);
  std::array<uint64_t, kLaneCount> lanes{};
  size_t offset = 0;
  for (; offset + kBlockSize <= bytes.size(); offset += kBlockSize) {
#pragma GCC unroll 4
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const auto word = LoadUnaligned<uint64_t>(&bytes[offset + lane * sizeof(uint64_t)]);
      lanes[lane] += (word & 0xffff'ffff) + (word >> 32);
    }
  }
  uint64_t sum = lanes[0] + lanes[1] + lanes[2] + lanes[3];
  for (; offset + 2 <= bytes.size(); offset += 2) sum += LoadUnaligned<uint16_t>(&bytes[offset]);
  if (offset < bytes.size()) initial_sum += uint64_t{bytes[offset]} << 8;
  return ~FoldSum(initial_sum + be16toh(FoldSum(sum)));
}

uint16_t SumPseudoHeader(const uint8_t* ip_header, size_t transport_size) {
  return FoldSum(uint64_t{transport_size} + ip_header[ipv4::kProtocolOffset] +
                 Load32(ip_header + ipv4::kSourceOffset) +
                 Load32(ip_header + ipv4::kDestinationOffset));
}

void StoreIpChecksum(uint8_t* ip_header) {
  Store16(ip_header + ipv4::kChecksumOffset, 0);
  Store16(ip_header + ipv4::kChecksumOffset, ComputeIpChecksum(ip_header));
}

void StoreTransportChecksum(MutableBytes packet) {
  const Protocol protocol{packet[ipv4::kProtocolOffset]};
  const MutableBytes transport = packet.subspan(ipv4::GetHeaderSize(packet.data()));
  uint8_t* field = &transport[GetChecksumOffset(protocol)];
  Store16(field, 0);
  const uint16_t checksum = ComputeChecksum(
      transport,
      protocol == Protocol::kIcmp ? 0 : SumPseudoHeader(packet.data(), transport.size()));
  // In UDP, 0 means that there is no checksum.
  Store16(field, checksum == 0 && protocol == Protocol::kUdp ? 0xffff : checksum);
}

}  // namespace shardnat::packet
