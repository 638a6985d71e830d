#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "load/checker/predicates.h"

namespace shardnat::load {
namespace {

// From `time` on, servers saw `flow` with the endpoint `key`. If the flow had already ended, the
// sighting stands for a single packet.
struct Sighting {
  uint64_t key = 0;
  Micros time{};
  Micros flow_end{};
  FlowIndex flow = 0;

  bool IsLive() const { return time < flow_end; }
};

uint64_t GetEndpointKey(const FlowRecord& flow, Endpoint endpoint) {
  return uint64_t{endpoint.address.value} << 17 | uint64_t{endpoint.port} << 1 | flow.is_udp;
}

std::vector<Sighting> CollectSightings(const RunRecord& record) {
  std::vector<Sighting> sightings;
  sightings.reserve(record.flows.size() + record.stray_packets.size());
  FlowIndex index = 0;
  for (const FlowRecord& flow : record.flows) {
    if (flow.IsAdmitted()) {
      sightings.push_back(
          {GetEndpointKey(flow, flow.GetPublicEndpoint()), flow.admit, flow.end, index});
    }
    ++index;
  }
  for (const StrayPacket& packet : record.stray_packets) {
    const FlowRecord& flow = record.flows[packet.flow];
    sightings.push_back(
        {GetEndpointKey(flow, packet.public_endpoint), packet.time, flow.end, packet.flow});
  }
  std::sort(sightings.begin(), sightings.end(), [](const Sighting& left, const Sighting& right) {
    return std::tie(left.key, left.time) < std::tie(right.key, right.time);
  });
  return sightings;
}

// `earlier` is live, has the same endpoint as `later`, and is not after it.
std::optional<Metric> FindConflict(const ObservedRun& run, const Sighting& earlier,
                                   const Sighting& later) {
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
  std::vector<Sighting> holders;  // The flows for which the current endpoint is still reserved.
  for (const Sighting& sighting : CollectSightings(record)) {
    std::erase_if(holders, [&](const Sighting& holder) {
      return holder.key != sighting.key || sighting.time >= holder.flow_end + min_reuse_delay;
    });
    bool is_holder = false;
    for (const Sighting& holder : holders) {
      is_holder |= holder.flow == sighting.flow;
      const FlowRecord& earlier = record.flows[holder.flow];
      const FlowRecord& later = record.flows[sighting.flow];
      if (earlier.vm == later.vm && earlier.inside_port == later.inside_port) continue;
      const std::optional<Metric> metric = FindConflict(run, holder, sighting);
      const auto [first, second] = std::minmax(holder.flow, sighting.flow);
      if (!metric || !counted_pairs.emplace(*metric, first, second).second) continue;
      verdict.CountViolation(*metric, [&] {
        return fmt::format("at {:.3f} s: {}; and {}", ToSeconds(sighting.time),
                           run.DescribeFlow(earlier), run.DescribeFlow(later));
      });
    }
    if (sighting.IsLive() && !is_holder) holders.push_back(sighting);
  }
}

}  // namespace shardnat::load
