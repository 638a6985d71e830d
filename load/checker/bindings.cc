#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "load/checker/predicates.h"

namespace shardnat::load {
namespace {

// Each pass checks the ports of one remainder, which bounds its memory.
constexpr uint16_t kBindingPassCount = 16;

// From `time` on, servers saw `flow` with the endpoint `key`. If the flow had already ended, the
// observation stands for a single packet.
struct Observation {
  uint64_t key = 0;
  Micros time{};
  uint64_t flow_id = 0;  // Unique among all parts.
  FlowRecord flow;

  bool IsLive() const { return time < flow.end; }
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

// Returns the observations, from all parts, of the endpoints that this part checks in `pass`.
std::vector<Observation> CollectObservations(const ObservedRun& run, uint16_t pass) {
  const RunRecord& record = run.GetRecord();
  PartGroup& parts = run.GetParts();
  std::vector<std::vector<Observation>> shares(parts.GetCount());
  const auto add_observation = [&](Endpoint endpoint, Micros time, FlowIndex index) {
    if (endpoint.port % kBindingPassCount != pass) return;
    const uint64_t key = GetEndpointKey(endpoint);
    shares[key / kBindingPassCount % shares.size()].push_back(
        {key, time, uint64_t{parts.GetIndex()} << 32 | index, record.flows[index]});
  };
  FlowIndex index = 0;
  for (const FlowRecord& flow : record.flows) {
    if (flow.IsAdmitted()) add_observation(flow.GetPublicEndpoint(), flow.admit, index);
    ++index;
  }
  for (const StrayPacket& packet : record.stray_packets)
    add_observation(packet.public_endpoint, packet.time, packet.flow);
  std::vector<Observation> observations = parts.ExchangeRows(std::move(shares));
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
  const bool is_earlier_live = later.time + error < earlier.flow.end;
  if (!later.IsLive()) {
    if (is_earlier_live && later.time >= earlier.time + error) return Metric::kEarlyPortReuseCount;
    return std::nullopt;
  }
  return is_earlier_live ? Metric::kDoubleBindingCount : Metric::kEarlyPortReuseCount;
}

void CheckObservations(const ObservedRun& run, const std::vector<Observation>& observations,
                       Verdict& verdict) {
  const Micros min_reuse_delay = std::max<Micros>(
      0s, run.GetWorkload().timeouts.port_reuse_delay - kTransitMargin - run.GetClockError());
  std::set<std::tuple<Metric, uint64_t, uint64_t>> counted_pairs;
  std::vector<Observation> holders;  // The flows for which the current endpoint is still reserved.
  for (const Observation& observation : observations) {
    std::erase_if(holders, [&](const Observation& holder) {
      return holder.key != observation.key || observation.time >= holder.flow.end + min_reuse_delay;
    });
    bool is_holder = false;
    for (const Observation& holder : holders) {
      is_holder |= holder.flow_id == observation.flow_id;
      if (HaveSameInsideTuple(holder.flow, observation.flow)) continue;
      const std::optional<Metric> metric = FindConflict(run, holder, observation);
      const auto [first, second] = std::minmax(holder.flow_id, observation.flow_id);
      if (!metric || !counted_pairs.emplace(*metric, first, second).second) continue;
      verdict.CountViolation(*metric, [&] {
        return fmt::format("at {:.3f} s: {}; and {}", ToSeconds(observation.time),
                           run.DescribeFlow(holder.flow), run.DescribeFlow(observation.flow));
      });
    }
    if (observation.IsLive() && !is_holder) holders.push_back(observation);
  }
}

}  // namespace

void CheckBindings(const ObservedRun& run, Verdict& verdict) {
  verdict.InitializeMetrics({Metric::kDoubleBindingCount, Metric::kEarlyPortReuseCount});
  for (uint16_t pass = 0; pass < kBindingPassCount; ++pass)
    CheckObservations(run, CollectObservations(run, pass), verdict);
}

}  // namespace shardnat::load
