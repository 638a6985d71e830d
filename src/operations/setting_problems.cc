#include "operations/setting_problems.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "absl/strings/numbers.h"
#include "base/status.h"
#include "config/shared_settings.h"
#include "config/timing_rules.h"

namespace shardnat::operations {
namespace {

// Nodes that differ in one of these cannot replicate, or cannot exchange every packet.
constexpr auto kEqualKeys =
    std::to_array<std::string_view>({"bgp.tunnel_port", "bgp.tunnel_prefix", "ports.first",
                                     "ports.last", "routers", "underlay.mtu"});

using NodesByValue = std::map<std::string, NodeNames>;
using ValuesByKey = std::map<std::string, NodesByValue>;

// Names the least and the most common of at least two `values`.
Problem DescribeDifference(const std::string& key, const NodesByValue& values) {
  const auto [rarest, commonest] = std::ranges::minmax_element(
      values, {}, [](const auto& entry) { return entry.second.size(); });
  const bool is_conflict = std::ranges::count(kEqualKeys, key) > 0;
  Problem problem{.severity = is_conflict ? Severity::kWarning : Severity::kInfo,
                  .kind = is_conflict ? "settings_conflict" : "settings_differ",
                  .message = fmt::format("{}: {} is {:.80}, but {:.80} on {}{}",
                                         FormatNodeNames(rarest->second), key, rarest->first,
                                         commonest->first, FormatNodeNames(commonest->second),
                                         is_conflict ? "; the values must be equal" : "")};
  for (const auto& [value, nodes] : values) {
    if (value != commonest->first) problem.nodes.insert(nodes.begin(), nodes.end());
  }
  return problem;
}

// Checks the rules on one node's timers for the worst combination of all nodes' values. After an
// error, `nodes` has the nodes with those values.
absl::Status CheckWorstTiming(const ClusterStatus& status, NodeNames& nodes) {
  using Extreme = std::pair<Duration, std::string>;  // A value, and a node that has it.
  std::map<std::string, std::set<Extreme>> values;
  for (const NodeStatus* node : status.GetNodes()) {
    auto settings = node->GetField<config::SharedSettings>("settings");
    for (const auto& [key, text] : settings) {
      const absl::StatusOr<Duration> duration = ParseDuration(text);
      if (duration.ok()) values[key].emplace(*duration, node->name);
    }
    const auto interval = ParseDuration(settings["failover.shard_heartbeat_interval"]);
    int miss_count = 0;
    if (interval.ok() && absl::SimpleAtoi(settings["failover.shard_heartbeat_misses"], &miss_count))
      values["heartbeat_timeout"].emplace(*interval * miss_count, node->name);
  }
  for (const char* key :
       {"timeouts.port_quarantine", "failover.max_packet_age", "heartbeat_timeout"}) {
    if (!values.contains(key)) return absl::OkStatus();
  }
  const Extreme& quarantine = *values["timeouts.port_quarantine"].begin();
  const Extreme& max_age = *values["failover.max_packet_age"].rbegin();
  nodes = {quarantine.second, max_age.second};
  RETURN_IF_ERROR(config::CheckQuarantine({max_age.first, quarantine.first}));

  const Extreme& interval = *values["failover.shard_heartbeat_interval"].rbegin();
  const Extreme& min_timeout = *values["heartbeat_timeout"].begin();
  nodes = {interval.second, min_timeout.second};
  if (min_timeout.first < 2 * interval.first) {
    return MakeFailedPrecondition(
        "the heartbeat timeout of {} ({}) must be at least twice the "
        "failover.shard_heartbeat_interval of {} ({}), or their link fails",
        min_timeout.second, FormatDuration(min_timeout.first), interval.second,
        FormatDuration(interval.first));
  }
  const Extreme& max_timeout = *values["heartbeat_timeout"].rbegin();
  const Extreme& min_age = *values["failover.max_packet_age"].begin();
  nodes = {max_timeout.second, min_age.second};
  if (min_age.first > max_timeout.first) return absl::OkStatus();
  return MakeFailedPrecondition(
      "the failover.max_packet_age of {} ({}) must exceed the heartbeat timeout of {} ({}), or "
      "packets expire before their replay",
      min_age.second, FormatDuration(min_age.first), max_timeout.second,
      FormatDuration(max_timeout.first));
}

}  // namespace

std::vector<Problem> DetectSettingProblems(const ClusterStatus& status) {
  ValuesByKey values_by_key;
  Problem adapted{.kind = "timing_adapted"};
  for (const NodeStatus* node : status.GetNodes()) {
    for (const auto& [key, value] : node->GetField<config::SharedSettings>("settings")) {
      values_by_key[key][value].insert(node->name);
    }
    if (const auto timing = node->GetField<std::string>("adapted_timing"); !timing.empty()) {
      adapted.nodes.insert(node->name);
      adapted.message =
          fmt::format("{}: runs with {}; restart it once the timers of all shards are compatible",
                      FormatNodeNames(adapted.nodes), timing);
    }
  }
  std::vector<Problem> problems;
  if (!adapted.nodes.empty()) problems.push_back(adapted);
  for (const auto& [key, values] : values_by_key) {
    if (values.size() > 1) problems.push_back(DescribeDifference(key, values));
  }
  NodeNames nodes;
  if (const absl::Status timing = CheckWorstTiming(status, nodes); !timing.ok()) {
    problems.push_back(
        {.kind = "settings_conflict",
         .nodes = nodes,
         .message = fmt::format("{}: their timers conflict: {}", FormatNodeNames(nodes),
                                std::string(timing.message()))});
  }
  return problems;
}

}  // namespace shardnat::operations
