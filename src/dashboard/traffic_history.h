#pragma once

#include <deque>
#include <map>
#include <nlohmann/json.hpp>

#include "dashboard/sample.h"

namespace shardnat::dashboard {

// The cluster's session count and rates in the latest samples.
class TrafficHistory {
 public:
  static constexpr size_t kMaxSampleCount = 300;

  // Returns the arrays "sessions", "new_flows", "packets" and "refusals", oldest first. The last
  // three are per second, so the first sample adds nothing to them. A value to which no shard has
  // contributed is null. "are_rates_complete" is false if the latest rates omit a shard that may
  // hold a slice.
  nlohmann::json AddSample(const Sample& sample);

 private:
  struct ShardCounts {
    Time time;
    uint64_t incarnation = 0;
    CounterMap counts;  // By the name of the array.
  };

  std::map<ShardId, ShardCounts> previous_counts_;
  std::map<std::string, std::deque<nlohmann::json>> series_;
};

}  // namespace shardnat::dashboard
