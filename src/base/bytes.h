#pragma once

#include <endian.h>

#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

namespace shardnat {

using Bytes = std::span<const uint8_t>;
using MutableBytes = std::span<uint8_t>;

inline Bytes AsBytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string_view AsStringView(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// The compiler splits a BPF access of unknown alignment into single bytes, although the machine
// code that the kernel generates from it needs no alignment.
#ifdef __bpf__
template <typename Value>
inline constexpr size_t kAssumedAlignment = alignof(Value);
#else
template <typename Value>
inline constexpr size_t kAssumedAlignment = 1;
#endif

// Unaligned access in the machine's byte order.
template <typename Value>
Value LoadUnaligned(const uint8_t* source) {
  Value value;
  std::memcpy(&value, __builtin_assume_aligned(source, kAssumedAlignment<Value>), sizeof(value));
  return value;
}

template <typename Value>
void StoreUnaligned(uint8_t* destination, const Value& value) {
  std::memcpy(__builtin_assume_aligned(destination, kAssumedAlignment<Value>), &value,
              sizeof(value));
}

// Unaligned access in network byte order.
inline uint16_t Load16(const uint8_t* source) { return be16toh(LoadUnaligned<uint16_t>(source)); }
inline uint32_t Load32(const uint8_t* source) { return be32toh(LoadUnaligned<uint32_t>(source)); }
inline uint64_t Load64(const uint8_t* source) { return be64toh(LoadUnaligned<uint64_t>(source)); }
inline void Store16(uint8_t* destination, uint16_t value) {
  StoreUnaligned<uint16_t>(destination, htobe16(value));
}
inline void Store32(uint8_t* destination, uint32_t value) {
  StoreUnaligned<uint32_t>(destination, htobe32(value));
}
inline void Store64(uint8_t* destination, uint64_t value) {
  StoreUnaligned<uint64_t>(destination, htobe64(value));
}

}  // namespace shardnat
