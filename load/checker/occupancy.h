#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <vector>

#include "load/record/part_group.h"
#include "load/record/run_record.h"

namespace shardnat::load {

// A tenant gets a port of a slice while it holds less than this multiple of the free ones.
inline constexpr double kFairShareAlpha = 8;

// Counts the intervals that overlap each kBucketDuration of a run.
class Occupancy {
 public:
  explicit Occupancy(const Phases& phases) : counts_(GetBucketIndex(phases.GetEnd()) + 1) {}

  void AddInterval(Interval interval) {
    ++counts_[GetIndex(interval.begin)];
    const size_t end_index = GetBucketIndex(interval.end) + 1;
    if (end_index < counts_.size()) --counts_[end_index];
  }
  // Call it once, between the last AddInterval() and the first GetCount().
  void SumIntervals() { std::partial_sum(counts_.begin(), counts_.end(), counts_.begin()); }
  void AddOtherParts(PartGroup& parts) { parts.SumRows(counts_); }
  double GetCount(Micros time) const { return counts_[GetIndex(time)]; }

 private:
  size_t GetIndex(Micros time) const { return std::min(GetBucketIndex(time), counts_.size() - 1); }

  std::vector<int32_t> counts_;
};

// The time for which the admitted `flow` keeps its public port from other flows.
inline Interval GetPortHoldInterval(const FlowRecord& flow, const Timeouts& timeouts) {
  const Micros linger = flow.is_closed ? timeouts.tcp_closed_linger : 0s;
  return {flow.admit, flow.end + linger + timeouts.port_reuse_delay};
}

}  // namespace shardnat::load
