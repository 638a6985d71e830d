#include "packet/checksum.h"

#include <array>
#include <numeric>

namespace shardnat::packet {
namespace {

using Vector32 = uint64_t __attribute__((vector_size(32)));

// Sums the whole blocks from `offset` on, and advances it.
template <typename Block>
[[gnu::always_inline]] inline uint64_t SumBlocks(Bytes bytes, uint8_t* copy, size_t& offset) {
  Block sums{};
  for (; offset + sizeof(Block) <= bytes.size(); offset += sizeof(Block)) {
    Block words;
    std::memcpy(&words, &bytes[offset], sizeof(words));
    if (copy != nullptr) std::memcpy(copy + offset, &words, sizeof(words));
    sums += (words & 0xffff'ffff) + (words >> 32);
  }
  std::array<uint64_t, sizeof(Block) / 8> lanes;
  std::memcpy(lanes.data(), &sums, sizeof(sums));
  return std::accumulate(lanes.begin(), lanes.end(), uint64_t{0});
}

template <typename Vector>
[[gnu::always_inline]] inline uint16_t SumWithVectors(Bytes bytes, uint8_t* copy) {
  // The sum is independent of byte order, so words are added as loaded and swapped once.
  size_t offset = 0;
  uint64_t sum = bytes.size() < sizeof(Vector) ? 0 : SumBlocks<Vector>(bytes, copy, offset);
  sum += SumBlocks<uint64_t>(bytes, copy, offset);
  for (; offset < bytes.size(); ++offset) {
    if (copy != nullptr) copy[offset] = bytes[offset];
    sum += htobe16(offset % 2 == 0 ? bytes[offset] << 8 : bytes[offset]);
  }
  return be16toh(FoldSum(sum));
}

#if defined(__x86_64__)
using Vector64 = uint64_t __attribute__((vector_size(64)));

[[gnu::target("avx512f")]] uint16_t SumWithAvx512(Bytes bytes, uint8_t* copy) {
  return SumWithVectors<Vector64>(bytes, copy);
}
[[gnu::target("avx2")]] uint16_t SumWithAvx2(Bytes bytes, uint8_t* copy) {
  return SumWithVectors<Vector32>(bytes, copy);
}
#endif

// Returns the one's complement sum of `bytes`, and copies them to `copy` unless it is null.
uint16_t SumBytes(Bytes bytes, uint8_t* copy) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx512f")) return SumWithAvx512(bytes, copy);
  if (__builtin_cpu_supports("avx2")) return SumWithAvx2(bytes, copy);
#endif
  return SumWithVectors<Vector32>(bytes, copy);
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

uint16_t ComputeTransportChecksum(Bytes packet) {
  const Bytes transport = packet.subspan(ipv4::GetHeaderSize(packet.data()));
  const bool is_icmp = Protocol{packet[ipv4::kProtocolOffset]} == Protocol::kIcmp;
  return ComputeChecksum(transport, is_icmp ? 0 : SumPseudoHeader(packet.data(), transport.size()));
}

void StoreTransportChecksum(MutableBytes packet) {
  const Protocol protocol{packet[ipv4::kProtocolOffset]};
  const MutableBytes transport = packet.subspan(ipv4::GetHeaderSize(packet.data()));
  uint8_t* field = &transport[GetChecksumOffset(protocol)];
  Store16(field, 0);
  const uint16_t checksum = ComputeTransportChecksum(packet);
  Store16(field, protocol == Protocol::kUdp ? ToNonzeroChecksum(checksum) : checksum);
}

}  // namespace shardnat::packet
