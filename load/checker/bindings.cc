#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "load/checker/predicates.h"

namespace shardnat::load {
namespace {

// From `time` on, servers saw `flow` with the endpoint `key`. If the flow had already ended, the
// observation stands for a single packet.
struct Observation {
  uint64_t key = 0;
  Micros time{};
  Micros flow_end{};
  FlowIndex flow = 0;

  bool IsLive() const { return time < flow_end; }
};

// All protocols share one port space.
uint64_t GetEndpointKey(Endpoint endpoint) {
  return uint64_t{endpoint.address.value} << 16 | endpoint.port;
}

// A flow that reuses a whole inside tuple may continue the session of its predecessor.
bool HaveSameInsideTuple(const FlowRecord& left, const FlowRecord& right) {
  return left.vm == right.vm && left.inside_port == right.inside_port &&
         left.is_udp == right.is_udp && left.GetServerEndpoint() == right.GetServerEndpoint();
}

std::vector<Observation> CollectObservations(const RunRecord& record) {
  std::vector<Observation> observations;
  observations.reserve(record.flows.size() + record.stray_packets.size());
  FlowIndex index = 0;
  for (const FlowRecord& flow : record.flows) {
    if (flow.IsAdmitted()) {
      observations.push_back(
          {GetEndpointKey(flow.GetPublicEndpoint()), flow.admit, flow.end, index});
    }
    ++index;
  }
  for (const StrayPacket& packet : record.stray_packets) {
    const FlowRecord& flow = record.flows[packet.flow];
    observations.push_back(
        {GetEndpointKey(packet.public_endpoint), packet.time, flow.end, packet.flow});
  }
  std::sort(observations.begin(), observations.end(),
            [](const Observation& left, const Observation& right) {
              return std::tie(left.key, left.time) < std::tie(right.key, right.time);
            });
  return observations;
}

// `earlier` is live, has the same endpoint as `later`, and is not after it.
std::optional<Metric> FindConflict(const ObservedRun& run, const Observation& earlier,
                                   const Observation& later) {
  const Micros error = run.GetClockError();
  const bool is_earlier_live = later.time + error < earlier.flow_end;
  if (!later.IsLive()) {
    if (is_earlier_live && later.time >= earlier.time + error) return Metric::kEarlyPortReuseCount;
    return std::nullopt;
  }
  return is_earlier_live ? Metric::kDoubleBindingCount : Metric::kEarlyPortReuseCount;
}

}  // namespace

void CheckBindings(const ObservedRun& run, Verdict& verdict) {
  verdict.InitializeMetrics({Metric::kDoubleBindingCount, Metric::kEarlyPortReuseCount});
  const RunRecord& record = run.GetRecord();
  const Micros min_reuse_delay = std::max<Micros>(
      0s, run.GetWorkload().timeouts.port_reuse_delay - kTransitMargin - run.GetClockError());
  std::set<std::tuple<Metric, FlowIndex, FlowIndex>> counted_pairs;
  std::vector<Observation> holders;  // The flows for which the current endpoint is still reserved.
  for (const Observation& observation : CollectObservations(record)) {
    std::erase_if(holders, [&](const Observation& holder) {
      return holder.key != observation.key || observation.time >= holder.flow_end + min_reuse_delay;
    });
    bool is_holder = false;
    for (const Observation& holder : holders) {
      is_holder |= holder.flow == observation.flow;
      const FlowRecord& earlier = record.flows[holder.flow];
      const FlowRecord& later = record.flows[observation.flow];
      if (HaveSameInsideTuple(earlier, later)) continue;
      const std::optional<Metric> metric = FindConflict(run, holder, observation);
      const auto [first, second] = std::minmax(holder.flow, observation.flow);
      if (!metric || !counted_pairs.emplace(*metric, first, second).second) continue;
      verdict.CountViolation(*metric, [&] {
        return fmt::format("at {:.3f} s: {}; and {}", ToSeconds(observation.time),
                           run.DescribeFlow(earlier), run.DescribeFlow(later));
      });
    }
    if (observation.IsLive() && !is_holder) holders.push_back(observation);
  }
}

}  // namespace shardnat::load
