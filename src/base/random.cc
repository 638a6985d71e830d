#include "base/random.h"

#include <sodium.h>

#include <algorithm>

#include "base/check.h"

namespace shardnat {

Random::Random(uint64_t seed) { Store64(key_.data(), seed); }

Random Random::CreateFromEntropy() {
  SHARDNAT_CHECK(sodium_init() >= 0);
  Seed seed;
  randombytes_buf(seed.data(), seed.size());
  return Random(seed);
}

void Random::FillBytes(MutableBytes bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(uint64_t)) {
    const uint64_t word = (*this)();
    std::memcpy(&bytes[offset], &word, std::min(sizeof(word), bytes.size() - offset));
  }
}

Random Random::Fork() {
  Seed seed;
  FillBytes(seed);
  return Random(seed);
}

void Random::RefillBuffer() {
  std::array<uint8_t, crypto_stream_chacha20_NONCEBYTES> nonce;
  Store64(nonce.data(), nonce_++);
  crypto_stream_chacha20(reinterpret_cast<uint8_t*>(buffer_.data()), sizeof(buffer_), nonce.data(),
                         key_.data());
  remaining_count_ = buffer_.size();
}

}  // namespace shardnat
