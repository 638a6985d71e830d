#pragma once

#include <array>
#include <cstdint>

#include "base/random.h"
#include "packet/flow_key.h"

namespace shardnat::nat {

// The two halves of the 128-bit product, combined.
constexpr uint64_t MultiplyAndFold(uint64_t left, uint64_t right) {
  const __uint128_t product = static_cast<__uint128_t>(left) * right;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

// A hash with a secret key, so that a tenant cannot choose flows that collide. Unlike absl::Hash it
// is reproducible from the seed.
class FlowHasher {
 public:
  explicit FlowHasher(Random& random) : key_{random(), random(), random(), random()} {}

  uint64_t HashFlow(const packet::FlowKey& flow) const {
    const uint64_t addresses =
        uint64_t{flow.inside.address.value} << 32 | flow.remote.address.value;
    const uint64_t tenant_and_ports =
        uint64_t{ToNumber(flow.tenant)} << 32 | uint64_t{flow.inside.port} << 16 | flow.remote.port;
    const __uint128_t product =
        static_cast<__uint128_t>(addresses ^ key_[0]) * (tenant_and_ports ^ key_[1]);
    return MultiplyAndFold(
        static_cast<uint64_t>(product) ^ key_[2],
        static_cast<uint64_t>(product >> 64) ^ key_[3] ^ ToNumber(flow.protocol));
  }

 private:
  std::array<uint64_t, 4> key_;
};

}  // namespace shardnat::nat
