#include "packet/checksum.h"

#include <algorithm>

namespace shardnat::packet {
namespace {

using WordVector = uint64_t __attribute__((vector_size(32)));

// Returns the one's complement sum of `bytes`, and copies them to `copy` unless it is null. The
// loader picks the variant for the CPU.
#if defined(__x86_64__)
__attribute__((target_clones("avx2", "default")))
#endif
uint16_t
SumBytes(Bytes bytes, uint8_t* copy) {
  // The sum is independent of byte order, so words are added as loaded and swapped once.
  WordVector sums{};
  size_t offset = 0;
  for (; offset + sizeof(WordVector) <= bytes.size(); offset += sizeof(WordVector)) {
    WordVector words;
    std::memcpy(&words, &bytes[offset], sizeof(words));
    if (copy != nullptr) std::memcpy(copy + offset, &words, sizeof(words));
    sums += (words & 0xffff'ffff) + (words >> 32);
  }
  if (copy != nullptr) std::copy(bytes.begin() + offset, bytes.end(), copy + offset);
  uint64_t sum = sums[0] + sums[1] + sums[2] + sums[3];
  for (; offset + 2 <= bytes.size(); offset += 2) sum += LoadUnaligned<uint16_t>(&bytes[offset]);
  if (offset < bytes.size()) sum += htobe16(bytes[offset] << 8);
  return be16toh(FoldSum(sum));
}

}  // namespace

uint16_t ComputeChecksum(Bytes bytes, uint64_t initial_sum) {
  return ~FoldSum(initial_sum + SumBytes(bytes, nullptr));
}

uint16_t CopyAndSum(Bytes source, uint8_t* destination) { return SumBytes(source, destination); }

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
  Store16(field, protocol == Protocol::kUdp ? ToNonzeroChecksum(checksum) : checksum);
}

}  // namespace shardnat::packet
