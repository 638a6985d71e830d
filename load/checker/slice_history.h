#pragma once

#include <map>
#include <span>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "load/record/run_record.h"

namespace shardnat::load {

// The first address of each slice's prefix.
using SliceList = absl::InlinedVector<Ipv4Address, 2>;

// The homes of the buckets, and the states that owners reported for their slices, over time.
class SliceHistory {
 public:
  // `record` must outlive the object.
  SliceHistory(const Workload& workload, const RunRecord& record);

  // The homes of `flow` under all maps that a host may have had in `interval`, the newest first.
  SliceList GetHomes(const FlowRecord& flow, Interval interval) const;
  // What `owner` reported for `slice` in `interval`, starting with the state at its beginning.
  std::span<const SliceSample> GetStates(Ipv4Address slice, int owner, Interval interval) const;
  // Likewise for `shard` itself, and with the first sample after `interval`.
  std::span<const ShardSample> GetShardSamples(int shard, Interval interval) const;

 private:
  const std::vector<PlacementRecord>& placements_;
  std::vector<Interval> use_intervals_;  // One for each of `placements_`.
  std::map<std::pair<Ipv4Address, int>, std::vector<SliceSample>> states_;  // By slice and owner.
  std::map<int, std::vector<ShardSample>> shard_samples_;
};

}  // namespace shardnat::load
