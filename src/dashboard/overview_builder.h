#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "dashboard/event_history.h"
#include "dashboard/sample.h"
#include "dashboard/tenant_ranking.h"
#include "dashboard/traffic_history.h"

namespace shardnat::dashboard {

// Converts a series of samples to the data of the page. Does no I/O and reads no clock.
class OverviewBuilder {
 public:
  // `sample` must be later than the previous one.
  nlohmann::json AddSample(const Sample& sample);

 private:
  void AddProblemDurations(Time now, nlohmann::json& problems);
  // Returns null unless `shard` is in a drain or an evacuation.
  nlohmann::json UpdateProgress(const operations::ClusterStatus& status,
                                const operations::ShardStatus& shard);

  Time first_sample_time_ = kNever;
  TrafficHistory traffic_;
  TenantRanking tenants_;
  // Separate, so that planned changes cannot displace a failure.
  EventHistory failovers_{{"takeover", "slice_reset"}};
  EventHistory handoffs_{{"handoff"}};
  // By kind, and by slice or node.
  std::map<std::pair<std::string, std::string>, Time> problem_start_times_;
  std::map<ShardId, operations::RemainingWork> peak_work_;  // Of each current drain or evacuation.
};

}  // namespace shardnat::dashboard
