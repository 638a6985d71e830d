#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "load/checker/observed_run.h"

namespace shardnat::load {

// The session caps that a gateway may apply at one time: two while a change propagates.
struct CapRange {
  int64_t minimum = 0;
  int64_t maximum = 0;
};

// The session cap of the tenants of one group, over time.
class CapHistory {
 public:
  CapHistory(const ObservedRun& run, size_t group_index);

  CapRange GetCap(Micros time) const;
  int64_t GetLowestCap() const;
  // The times at which GetCap() changes.
  std::vector<Micros> GetChangeTimes() const;

 private:
  struct Period {
    Interval interval;  // Overlaps that of its neighbors.
    int64_t cap = 0;
  };

  std::vector<Period> periods_;
};

// A copy of a flow of any part.
struct TenantFlow {
  FlowRecord record;
  uint32_t part_index = 0;
  FlowIndex index = 0;  // In the record of that part.
};

struct CappedTenant {
  CapHistory caps;
  std::vector<TenantFlow> flows;
};

// A cap excuses a refusal only above this fraction of it.
inline constexpr double kCapExcuseFraction = 0.95;

// Returns the tenants that opened enough flows for their cap to matter. Only one of the parts gets
// each.
std::vector<CappedTenant> FindCappedTenants(const ObservedRun& run);

}  // namespace shardnat::load
