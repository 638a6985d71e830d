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
  // three are per second, so the first sample adds nothing to them.
  nlohmann::json AddSample(const Sample& sample);

 private:
  struct ShardCounts {
    Time time;
    uint64_t incarnation = 0;
    CounterMap counts;  // By the name of the array.
  };

  std::map<ShardId, ShardCounts> previous_counts_;
  std::map<std::string, std::deque<uint64_t>> series_;
};

}  // namespace shardnat::dashboard
