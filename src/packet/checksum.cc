#include "packet/checksum.h"

#include <array>

namespace shardnat::packet {
namespace {

using WordVector = uint64_t __attribute__((vector_size(32)));

// Sums `block_count` vectors as 32-bit words. The loader picks the variant for the CPU.
#if defined(__x86_64__)
__attribute__((target_clones("avx2", "default")))
#endif
uint64_t
SumBlocks(const uint8_t* data, size_t block_count) {
  WordVector sums{};
  for (size_t block = 0; block < block_count; ++block) {
    WordVector words;
    std::memcpy(&words, data + block * sizeof(words), sizeof(words));
    sums += (words & 0xffff'ffff) + (words >> 32);
  }
  return sums[0] + sums[1] + sums[2] + sums[3];
}

}  // namespace

uint16_t ComputeChecksum(Bytes bytes, uint64_t initial_sum) {
  // The sum is independent of byte order, so words are added as loaded and swapped once.
  const size_t block_count = bytes.size() / sizeof(WordVector);
  uint64_t sum = SumBlocks(bytes.data(), block_count);
  size_t offset = block_count * sizeof(WordVector);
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
