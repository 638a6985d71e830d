#pragma once

// Merges the status structs of a node's workers.

#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <vector>

#include "base/status.h"
#include "wire/link_status.h"

namespace shardnat::admin {

template <typename Status, typename Value>
Value GetMinimum(const std::vector<Status>& workers, Value Status::*field) {
  Value minimum = workers.front().*field;
  for (const Status& worker : workers) minimum = std::min(minimum, worker.*field);
  return minimum;
}

template <typename Status, typename Value>
Value GetSum(const std::vector<Status>& workers, Value Status::*field) {
  Value sum = 0;
  for (const Status& worker : workers) sum += worker.*field;
  return sum;
}

// The fields that every kind of node has.
template <typename Node, typename Status>
absl::StatusOr<nlohmann::json> BuildCommonReport(Node& node, const std::vector<Status>& workers) {
  CounterMap counters;
  ASSIGN_OR_RETURN(CounterMap drops, node.GetIoCounters());
  std::set<nlohmann::json> link_problems;  // Once per peer node, not per pair of workers.
  for (const Status& worker : workers) {
    AddCounters(worker.counters, counters);
    AddCounters(worker.links.counters, counters);
    AddCounters(worker.drops, drops);
    AddCounters(worker.links.drops, drops);
    for (const wire::LinkStatus& link : worker.links.links) {
      if (link.state == wire::LinkState::kUp) continue;
      link_problems.insert(nlohmann::json{{"peer", wire::GetNodeName(link.peer)},
                                          {"state", GetName(link.state)},
                                          {"peer_protocol_version", link.peer_version}});
    }
  }
  return nlohmann::json{{"id", node.GetConfig().node.name},
                        {"pid", getpid()},
                        {"listen", ToString(node.GetConfig().node.listen)},
                        {"version", SHARDNAT_VERSION},
                        {"protocol_version", wire::kProtocolVersion},
                        {"worker_count", workers.size()},
                        {"ready", GetMinimum(workers, &Status::is_ready)},
                        {"counters", counters},
                        {"drops", drops},
                        {"link_problems", link_problems}};
}

}  // namespace shardnat::admin
