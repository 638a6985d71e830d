#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace shardnat::load {

// The SplitMix64 generator. Its state is 8 bytes, so that every flow can have its own stream.
class RandomStream {
 public:
  RandomStream() = default;
  explicit RandomStream(uint64_t seed) : state_(seed) {}

  // Returns an independent stream without advancing this one.
  RandomStream DeriveStream(uint64_t index) const {
    return RandomStream(MixBits(state_ ^ MixBits(index + kIncrement)));
  }
  RandomStream DeriveStream(std::string_view name) const;

  uint64_t DrawBits() { return MixBits(state_ += kIncrement); }
  // Returns a value in [0, limit).
  uint64_t DrawBelow(uint64_t limit) {
    return static_cast<uint64_t>(static_cast<__uint128_t>(DrawBits()) * limit >> 64);
  }
  // Returns a value in [0, 1).
  double DrawFraction() { return static_cast<double>(DrawBits() >> 11) * 0x1p-53; }
  bool DrawBernoulli(double probability) { return DrawFraction() < probability; }
  double DrawExponential(double mean);
  double DrawStandardNormal();

  template <typename Value>
  void ShuffleValues(std::span<Value> values) {
    for (size_t count = values.size(); count > 1; --count) {
      std::swap(values[count - 1], values[DrawBelow(count)]);
    }
  }

 private:
  static constexpr uint64_t kIncrement = 0x9e3779b97f4a7c15;

  static uint64_t MixBits(uint64_t bits) {
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  uint64_t state_ = 0;
};

struct Distribution {
  enum class Kind : uint8_t { kConstant, kExponential, kLognormal };
  static constexpr double kMaxValue = 1e9;

  Kind kind = Kind::kConstant;
  double location = 0;  // The value, mean or median, according to `kind`.
  double sigma = 0;
  double maximum = kMaxValue;

  double DrawValue(RandomStream& random) const;
  double GetMean() const;
};

// Returns `count` weights that sum to 1, with that of rank k proportional to k^-exponent.
std::vector<double> ComputeZipfWeights(size_t count, double exponent);

// Draws an index with a probability proportional to its weight.
class WeightedChoice {
 public:
  // The sum of `weights` must be positive.
  explicit WeightedChoice(std::span<const double> weights);

  size_t DrawIndex(RandomStream& random) const;

 private:
  std::vector<double> cumulative_weights_;
};

}  // namespace shardnat::load
