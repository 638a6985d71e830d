#include "quota/ledger_ring.h"

#include <algorithm>

namespace shardnat::quota {
namespace {

// Fibonacci hashing spaces consecutive ids evenly, so one point per slice balances the ring.
uint32_t HashId(uint32_t id) {
  constexpr uint32_t kGoldenRatio = 0x9e3779b9;
  return id * kGoldenRatio;
}

}  // namespace

LedgerRing::LedgerRing(std::span<const SliceId> slices) {
  points_.reserve(slices.size());
  for (const SliceId slice : slices) points_.emplace_back(HashId(ToNumber(slice)), slice);
  std::sort(points_.begin(), points_.end());
}

SliceId LedgerRing::FindLedgerSlice(TenantId tenant) const {
  const auto point = std::lower_bound(points_.begin(), points_.end(),
                                      std::pair(HashId(ToNumber(tenant)), SliceId{}));
  return (point == points_.end() ? points_.front() : *point).second;
}

}  // namespace shardnat::quota
