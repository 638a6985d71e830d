#include "dashboard/traffic_history.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace shardnat::dashboard {
namespace {

CounterMap GetCounts(const operations::ShardStatus& shard) {
  CounterMap counters = shard.node.counters;
  uint64_t refusal_count = 0;
  for (const auto& [reason, count] : shard.refused) refusal_count += count;
  return {{"new_flows", counters["session_created"]},
          {"packets", counters["inbound_translated"] + counters["outbound_translated"]},
          {"refusals", refusal_count}};
}

}  // namespace

nlohmann::json TrafficHistory::AddSample(const Sample& sample) {
  std::map<std::string, double> values;
  if (sample.status.IsSessionCountKnown()) values["sessions"] = 0;
  bool are_rates_complete = sample.status.AreAllSlicesListed();
  for (const operations::ShardStatus& shard : sample.status.shards) {
    if (shard.session_count > 0) values["sessions"] += static_cast<double>(shard.session_count);
    if (!shard.node.IsReachable()) {
      are_rates_complete &= shard.IsSafeToStop();  // Its XDP program may still translate.
      continue;
    }
    const ShardCounts current{sample.time, shard.node.report.value("incarnation", uint64_t{0}),
                              GetCounts(shard)};
    const ShardCounts previous = std::exchange(previous_counts_[shard.id], current);
    if (previous.counts.empty() || previous.incarnation != current.incarnation) {
      are_rates_complete &= shard.IsSafeToStop();
      continue;
    }
    for (const auto& [name, count] : current.counts) {
      const uint64_t increase = count - std::min(count, previous.counts.at(name));
      values[name] += static_cast<double>(increase) / ToSeconds(current.time - previous.time);
    }
  }
  const bool is_first_sample = series_.empty();
  for (const std::string name : {"sessions", "new_flows", "packets", "refusals"}) {
    std::deque<nlohmann::json>& series = series_[name];
    if (is_first_sample && name != "sessions") continue;
    if (series.size() == kMaxSampleCount) series.pop_front();
    series.push_back(values.contains(name) ? nlohmann::json(std::llround(values[name])) : nullptr);
  }
  nlohmann::json result = series_;
  result["are_rates_complete"] = are_rates_complete;
  return result;
}

}  // namespace shardnat::dashboard
