#include "load/workload/random_stream.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace shardnat::load {
namespace {

double ComputeNormalCdf(double value) { return std::erfc(-value / std::numbers::sqrt2) / 2; }

}  // namespace

RandomStream RandomStream::DeriveStream(std::string_view name) const {
  RandomStream stream = DeriveStream(name.size());
  for (const char character : name) stream = stream.DeriveStream(static_cast<uint8_t>(character));
  return stream;
}

double RandomStream::DrawExponential(double mean) { return -mean * std::log1p(-DrawFraction()); }

double RandomStream::DrawStandardNormal() {
  const double radius = std::sqrt(DrawExponential(2));
  return radius * std::cos(2 * std::numbers::pi * DrawFraction());
}

double Distribution::DrawValue(RandomStream& random) const {
  if (kind == Kind::kConstant) return location;
  if (kind == Kind::kExponential) return random.DrawExponential(location);
  return std::min(maximum, location * std::exp(sigma * random.DrawStandardNormal()));
}

double Distribution::GetMean() const {
  if (kind != Kind::kLognormal) return location;
  if (sigma == 0 || location == 0) return std::min(location, maximum);
  const double limit = std::log(maximum / location) / sigma;
  return location * std::exp(sigma * sigma / 2) * ComputeNormalCdf(limit - sigma) +
         maximum * ComputeNormalCdf(-limit);
}

std::vector<double> ComputeZipfWeights(size_t count, double exponent) {
  std::vector<double> weights(count);
  for (size_t index = 0; index < count; ++index) weights[index] = std::pow(index + 1, -exponent);
  const double sum = std::accumulate(weights.begin(), weights.end(), 0.0);
  for (double& weight : weights) weight /= sum;
  return weights;
}

WeightedChoice::WeightedChoice(std::span<const double> weights)
    : cumulative_weights_(weights.size()) {
  std::partial_sum(weights.begin(), weights.end(), cumulative_weights_.begin());
}

size_t WeightedChoice::DrawIndex(RandomStream& random) const {
  const double position = random.DrawFraction() * cumulative_weights_.back();
  return std::upper_bound(cumulative_weights_.begin(), cumulative_weights_.end() - 1, position) -
         cumulative_weights_.begin();
}

}  // namespace shardnat::load
