#include "load/checker/slice_history.h"

#include <algorithm>

namespace shardnat::load {
namespace {

// The most by which two nodes differ in learning of a map, without the hosts' configured delay.
constexpr Micros kMapDeliveryMargin = 1s;

// Returns the last sample at or before `interval`, those in it, and `extra_count` later ones.
template <typename Key, typename Sample>
std::span<const Sample> SelectSamples(const std::map<Key, std::vector<Sample>>& table,
                                      const Key& key, Interval interval, size_t extra_count) {
  const auto entry = table.find(key);
  if (entry == table.end()) return {};
  const std::vector<Sample>& samples = entry->second;
  const auto count_until = [&](Micros time) -> size_t {
    return std::ranges::upper_bound(samples, time, {}, &Sample::time) - samples.begin();
  };
  const size_t begin = std::max<size_t>(count_until(interval.begin), 1) - 1;
  const size_t end = std::min(count_until(interval.end) + extra_count, samples.size());
  return {samples.data() + begin, end - begin};
}

}  // namespace

SliceHistory::SliceHistory(const Workload& workload, const RunRecord& record)
    : placements_(record.placements) {
  // One thread samples each shard, so its rows are in order of time.
  for (const SliceSample& sample : record.slice_samples)
    states_[{sample.slice, sample.owner}].push_back(sample);
  for (const ShardSample& sample : record.shard_samples)
    shard_samples_[sample.shard].push_back(sample);
  for (const PlacementRecord& placement : placements_) {
    if (!use_intervals_.empty()) {
      Micros end = placement.creation.end;
      for (size_t index = 0; index < record.events.size(); ++index) {
        const Interval delay = record.events[index].interval;
        if (workload.events[index].action == Action::kDelayMap &&
            delay.begin < end + workload.topology.map_propagation) {
          end = std::max(end, delay.end);
        }
      }
      use_intervals_.back().end = end + workload.topology.map_propagation + kMapDeliveryMargin;
    }
    use_intervals_.push_back({placement.creation.begin - kMapDeliveryMargin, kNoTime});
  }
}

SliceList SliceHistory::GetHomes(const FlowRecord& flow, Interval interval) const {
  SliceList homes;
  for (size_t index = placements_.size(); index-- > 0;) {
    if (!use_intervals_[index].Overlaps(interval)) continue;
    const Ipv4Address home = placements_[index].homes.at(flow.bucket);
    if (std::ranges::count(homes, home) == 0) homes.push_back(home);
  }
  return homes;
}

std::span<const SliceSample> SliceHistory::GetStates(Ipv4Address slice, int owner,
                                                     Interval interval) const {
  return SelectSamples(states_, {slice, owner}, interval, /*extra_count=*/0);
}

std::span<const ShardSample> SliceHistory::GetShardSamples(int shard, Interval interval) const {
  return SelectSamples(shard_samples_, shard, interval, /*extra_count=*/1);
}

}  // namespace shardnat::load
