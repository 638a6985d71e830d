#pragma once

#include <nlohmann/json.hpp>
#include <set>
#include <string>

#include "dashboard/sample.h"

namespace shardnat::dashboard {

// The latest events with certain names. It keeps them after a shard has restarted or has dropped
// them from its own list.
class EventHistory {
 public:
  static constexpr size_t kMaxRowCount = 8;

  explicit EventHistory(std::set<std::string> names) : names_(std::move(names)) {}

  // Returns rows with "time", "nodes", "name", "severity", "slice_count" and "message", newest
  // first. The events that one cause has given for several slices of one previous owner share a
  // row.
  nlohmann::json AddSample(const Sample& sample);

 private:
  const std::set<std::string> names_;
  std::set<std::pair<std::string, nlohmann::json>> events_;  // With their times.
};

}  // namespace shardnat::dashboard
