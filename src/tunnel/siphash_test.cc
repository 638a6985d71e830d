#include "tunnel/siphash.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include <vector>

#include "base/random.h"

namespace shardnat::tunnel {
namespace {

template <typename Output>
void ExpectEqualToLibsodium(auto compute_expected) {
  Random random(1);
  for (size_t size = 0; size <= 300; ++size) {
    const MacKey key{random(), random()};
    std::vector<uint8_t> message(size);
    random.FillBytes(message);
    Output expected{};
    compute_expected(reinterpret_cast<uint8_t*>(&expected), message.data(), size,
                     reinterpret_cast<const uint8_t*>(&key));
    EXPECT_EQ(SipHash<Output>(key).FinishWithBytes(message, 0), expected) << size << " bytes";
  }
}

TEST(SipHashTest, NarrowOutputEqualsLibsodium) {
  ExpectEqualToLibsodium<uint64_t>(crypto_shorthash_siphash24);
}

TEST(SipHashTest, WideOutputEqualsLibsodium) {
  ExpectEqualToLibsodium<MacKey>(crypto_shorthash_siphashx24);
}

}  // namespace
}  // namespace shardnat::tunnel
