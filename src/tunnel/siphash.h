#pragma once

// SipHash-2-4 (Aumasson and Bernstein, 2012), the MAC of the tunnel. A BPF program cannot call a
// library, so this is the project's own code, and its test compares it with libsodium.

#include <cstdint>

#include "base/bytes.h"

namespace shardnat::tunnel {

struct MacKey {
  uint64_t low = 0;
  uint64_t high = 0;

  bool operator==(const MacKey&) const = default;
};

// Hashes a message that is added as little-endian words, followed by its last 0 to 7 bytes.
// `Output` is uint64_t, or MacKey for the variant with 128 bits.
template <typename Output>
class SipHash {
 public:
  explicit SipHash(const MacKey& key)
      : v0_(key.low ^ 0x736f'6d65'7073'6575),
        v1_(key.high ^ 0x646f'7261'6e64'6f6d ^ (kIsWide ? 0xee : 0)),
        v2_(key.low ^ 0x6c79'6765'6e65'7261),
        v3_(key.high ^ 0x7465'6462'7974'6573) {}

  void AddWord(uint64_t word) {
    v3_ ^= word;
    RunRounds<2>();
    v0_ ^= word;
  }

  // The size of `value` is a multiple of 8, and it has no padding.
  template <typename Value>
  void AddObject(const Value& value) {
    static_assert(sizeof(Value) % sizeof(uint64_t) == 0);
    for (size_t offset = 0; offset < sizeof(Value); offset += sizeof(uint64_t)) {
      AddWord(LoadUnaligned<uint64_t>(reinterpret_cast<const uint8_t*>(&value) + offset));
    }
  }

  // `tail` holds the last `message_size` % 8 bytes of the message.
  Output Finish(uint64_t tail, uint64_t message_size) {
    AddWord(tail | message_size << 56);
    v2_ ^= kIsWide ? 0xee : 0xff;
    const uint64_t low = SqueezeWord();
    if constexpr (kIsWide) {
      v1_ ^= 0xdd;
      return {low, SqueezeWord()};
    } else {
      return low;
    }
  }

  // Adds `bytes` to the `added_size` bytes so far, and finishes.
  Output FinishWithBytes(Bytes bytes, size_t added_size) {
    size_t offset = 0;
    for (; offset + sizeof(uint64_t) <= bytes.size(); offset += sizeof(uint64_t)) {
      AddWord(LoadUnaligned<uint64_t>(&bytes[offset]));
    }
    uint64_t tail = 0;
    for (size_t index = bytes.size(); index > offset; --index) tail = tail << 8 | bytes[index - 1];
    return Finish(tail, added_size + bytes.size());
  }

 private:
  static constexpr bool kIsWide = sizeof(Output) > sizeof(uint64_t);

  static uint64_t RotateLeft(uint64_t value, int count) {
    return value << count | value >> (64 - count);
  }

  template <int kCount>
  void RunRounds() {
    v0_ += v1_;
    v2_ += v3_;
    v1_ = RotateLeft(v1_, 13) ^ v0_;
    v3_ = RotateLeft(v3_, 16) ^ v2_;
    v0_ = RotateLeft(v0_, 32) + v3_;
    v2_ += v1_;
    v1_ = RotateLeft(v1_, 17) ^ v2_;
    v3_ = RotateLeft(v3_, 21) ^ v0_;
    v2_ = RotateLeft(v2_, 32);
    if constexpr (kCount > 1) RunRounds<kCount - 1>();
  }

  uint64_t SqueezeWord() {
    RunRounds<4>();
    return v0_ ^ v1_ ^ v2_ ^ v3_;
  }

  uint64_t v0_;
  uint64_t v1_;
  uint64_t v2_;
  uint64_t v3_;
};

}  // namespace shardnat::tunnel
