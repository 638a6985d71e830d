#pragma once

#include <array>
#include <cstddef>

#include "base/bytes.h"
#include "wire/keys.h"

namespace shardnat::wire {

// AES-128-GMAC with a 96-bit tag, using the best instruction set of the CPU.
class Gmac {
 public:
  static constexpr size_t kTagSize = 12;

  // Must never be used for two messages under one key.
  struct Nonce {
    uint64_t counter = 0;
    uint32_t direction = 0;
  };

  explicit Gmac(const Key& key);

  // `tag` points to kTagSize bytes.
  void ComputeTag(Nonce nonce, Bytes message, uint8_t* tag) const;
  bool VerifyTag(Nonce nonce, Bytes message, const uint8_t* tag) const;

 private:
  // The library's expanded key, in place so that one prefetch of the owner covers it.
  alignas(64) std::array<std::byte, 1024> key_data_;
};

}  // namespace shardnat::wire
