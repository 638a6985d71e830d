#include "operations/recent_events.h"

#include <algorithm>

namespace shardnat::operations {

RecentEvents GetRecentEvents(OperatorClient& client, std::span<const std::string> nodes,
                             size_t limit) {
  RecentEvents recent;
  std::vector<nlohmann::json>& events = recent.events;
  for (const auto& [node, reply] : client.OmitRetiredShards(
           client.CallNodes(nodes, {.path = "/v1/events", .timeout = kStatusTimeout}))) {
    if (!reply.ok()) {
      recent.errors[node] = std::string{reply.status().message()};
      continue;
    }
    for (const nlohmann::json& event : *reply) events.emplace_back(event)["node"] = node;
  }
  std::stable_sort(events.begin(), events.end(), [](const auto& left, const auto& right) {
    return left.at("time") < right.at("time");
  });
  events.erase(events.begin(), events.end() - std::min(limit, events.size()));
  return recent;
}

}  // namespace shardnat::operations
