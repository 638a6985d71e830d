#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/ids.h"

namespace shardnat::quota {

// Assigns each tenant's ledger to a slice by consistent hashing, so that few ledgers move when
// slices are added or removed. Every shard computes the same result from the same slices.
class LedgerRing {
 public:
  LedgerRing() = default;
  explicit LedgerRing(std::span<const SliceId> slices);

  bool IsEmpty() const { return points_.empty(); }
  // The ring must not be empty.
  SliceId FindLedgerSlice(TenantId tenant) const;

 private:
  std::vector<std::pair<uint32_t, SliceId>> points_;  // Sorted.
};

}  // namespace shardnat::quota
