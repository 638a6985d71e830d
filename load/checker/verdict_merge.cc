#include "load/checker/verdict_merge.h"

#include <algorithm>
#include <array>

#include "load/record/json_values.h"

namespace shardnat::load {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimedCount, count, times)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CauseCounts, total, by_slice, by_owner, by_tenant, by_second,
                                   example)

namespace {

// Each part has counted these among its own flows. Any other metric is a maximum over the flows, or
// equal in all parts.
constexpr std::array kSummedMetrics = {
    Metric::kBrokenFlowCount,
    Metric::kResetFlowCount,
    Metric::kGeneratorStalledFlowCount,
    Metric::kMisdeliveredPacketCount,
    Metric::kCorruptedPacketCount,
    Metric::kInvalidPacketForwardedCount,
    Metric::kLostMappingCount,
    Metric::kAdmittedBeforeCrashCount,
    Metric::kLateRecoveryFlowCount,
    Metric::kDoubleBindingCount,
    Metric::kEarlyPortReuseCount,
    Metric::kWrongAddressFlowCount,
    Metric::kDedicatedFlowCount,
    Metric::kNewFlowOnDrainingShardCount,
    Metric::kIsolatedAdmissionCount,
    Metric::kOverCapAdmissionCount,
    Metric::kCapOvershootCount,
    Metric::kUnexcusedConnectFailureCount,
    Metric::kSteadyFirstPacketLossFraction,
    Metric::kSteadyPacketLossFraction,
    Metric::kLostPacketCount,
    Metric::kStrandedPacketCount,
    Metric::kDuplicatePacketCount,
    Metric::kDuplicatePacketFraction,
};

// The remaining fields are equal in all parts.
void MergeTimelinePoint(TimelinePoint& total, const TimelinePoint& point) {
  total.new_flow_count += point.new_flow_count;
  total.live_flow_count += point.live_flow_count;
  total.lost_packet_count += point.lost_packet_count;
  total.lost_first_packet_count += point.lost_first_packet_count;
  total.unadmitted_packet_count += point.unadmitted_packet_count;
  total.stall_ms = std::max(total.stall_ms, point.stall_ms);
}

void MergeMetric(Metric metric, double value, const std::vector<std::string>& examples,
                 Verdict& total) {
  const auto [entry, is_new] = total.metrics.try_emplace(metric, 0);
  if (std::ranges::count(kSummedMetrics, metric) != 0) {
    entry->second += value;
  } else if (is_new || value > entry->second) {
    entry->second = value;
    total.examples.erase(metric);
  } else {
    return;
  }
  for (const std::string& example : examples) {
    if (total.examples[metric].size() < kMaxExampleCount) total.examples[metric].push_back(example);
  }
}

}  // namespace

void MergeVerdicts(PartGroup& parts, Verdict& verdict) {
  using nlohmann::json;
  parts.ReduceRows(verdict.timeline, MergeTimelinePoint);
  for (auto& [metric, examples] : verdict.examples)
    examples.resize(std::min(examples.size(), kMaxExampleCount));
  // Unlike JSON text, CBOR has infinite values.
  std::string own_message;
  json::to_cbor(
      json::array({std::exchange(verdict.metrics, {}), std::exchange(verdict.examples, {}),
                   std::exchange(verdict.causes, {})}),
      own_message);
  for (const std::string& message : parts.GatherMessages(own_message)) {
    if (message.empty()) continue;
    const json part = json::from_cbor(message);
    auto examples = part.at(1).get<decltype(verdict.examples)>();
    for (const auto& [metric, value] : part.at(0).get<MetricValues>())
      MergeMetric(metric, value, examples[metric], verdict);
    for (const auto& [failure, causes] : part.at(2).get<CauseTable>()) {
      for (const auto& [name, counts] : causes) verdict.causes[failure][name] += counts;
    }
  }
}

}  // namespace shardnat::load
