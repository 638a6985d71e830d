#pragma once

#include <array>
#include <cstdint>
#include <limits>

#include "base/bytes.h"

namespace shardnat {

// A deterministic, cryptographically strong generator (the ChaCha20 key stream). It is the only
// source of randomness in protocol code: servers seed it from the kernel, the simulator from its
// seed. Satisfies std::uniform_random_bit_generator.
class Random {
 public:
  using Seed = std::array<uint8_t, 32>;
  using result_type = uint64_t;

  explicit Random(const Seed& seed) : key_(seed) {}
  // For tests and simulations only: a 64-bit seed is guessable.
  explicit Random(uint64_t seed);
  // Makes a system call, so protocol code must not call it.
  static Random CreateFromEntropy();

  // A copy would repeat nonces. Use Fork().
  Random(const Random&) = delete;
  Random& operator=(const Random&) = delete;
  Random(Random&&) = default;
  Random& operator=(Random&&) = default;

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  uint64_t operator()() {
    if (remaining_count_ == 0) RefillBuffer();
    return buffer_[--remaining_count_];
  }

  // Returns a value in [0, limit). `limit` must be positive.
  uint64_t DrawBelow(uint64_t limit) {
    return static_cast<uint64_t>(static_cast<__uint128_t>((*this)()) * limit >> 64);
  }
  void FillBytes(MutableBytes bytes);
  // Returns an independent generator.
  Random Fork();

 private:
  void RefillBuffer();

  Seed key_{};
  uint64_t nonce_ = 0;
  std::array<uint64_t, 64> buffer_{};
  size_t remaining_count_ = 0;
};

}  // namespace shardnat
