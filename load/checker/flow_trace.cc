#include "load/checker/flow_trace.h"

#include <map>

namespace shardnat::load {
namespace {

using nlohmann::json;

// A probe's stall belongs to a fault if it overlaps this time after it.
constexpr Micros kStallSpan = 1s;
constexpr Micros kAdmissionSpan = 8s;
constexpr Micros kAdmissionStep = 10ms;

std::string GetSliceName(const ObservedRun& run, const FlowRecord& flow) {
  return ToString(run.GetRoutes().FindPrefix(flow.public_address).value_or(Ipv4Prefix()));
}

void TraceDelays(const ObservedRun& run, Trace& trace) {
  struct SliceDelays {
    DelayHistogram steady_first_packets;
    Micros last_prefill_time{};
  };
  const std::vector<DelayHistogram>& packets = run.GetRecord().packet_delays;
  std::vector<DelayHistogram> first_packets(packets.size());
  Interval steady = run.GetMeasureInterval();
  if (!run.GetFaults().empty()) steady.end = run.GetFaults().front().interval.begin;
  std::map<std::optional<Ipv4Prefix>, SliceDelays> slices;
  for (const FlowRecord& flow : run.GetRecord().flows) {
    const Micros delay = flow.admit - flow.start;
    if (const size_t second = flow.start / 1s; second < first_packets.size())
      first_packets[second].AddDelay(delay);
    SliceDelays& slice = slices[run.GetRoutes().FindPrefix(flow.public_address)];
    if (steady.Contains(flow.start)) slice.steady_first_packets.AddDelay(delay);
    if (flow.is_prefill) slice.last_prefill_time = std::max(slice.last_prefill_time, flow.admit);
  }
  for (size_t second = 0; second < packets.size(); ++second) {
    trace.WriteRow("delays", {{"second", second},
                              {"first_packets", first_packets[second].ListBuckets()},
                              {"packets", packets[second].ListBuckets()}});
  }
  for (const auto& [prefix, slice] : slices) {
    if (!prefix) continue;
    trace.WriteRow("slice_delays", {{"slice", ToString(*prefix)},
                                    {"first_packets", slice.steady_first_packets.ListBuckets()},
                                    {"last_prefill_s", ToSeconds(slice.last_prefill_time)}});
  }
}

// Writes the longest stall of each probe, and for each slice a digit for each step after the
// fault, which is 1 if it admitted a flow. The fault took effect at some time in `injection`.
void TraceRecovery(const ObservedRun& run, const std::string& description, const NodeSet& target,
                   Interval injection, Trace& trace) {
  const RunRecord& record = run.GetRecord();
  const Micros fault_time = injection.end + run.GetClockError();
  std::map<FlowIndex, Micros> stalls;
  for (const ProbeGap& gap : record.probe_gaps) {
    if (!gap.interval.Overlaps({injection.begin, fault_time + kStallSpan})) continue;
    stalls[gap.flow] =
        std::max(stalls[gap.flow], gap.interval.GetDuration() - run.GetWorkload().probes.interval);
  }
  std::map<std::string, std::vector<double>> stalls_ms;
  std::map<std::string, std::string> admissions;
  FlowIndex index = 0;
  for (const FlowRecord& flow : record.flows) {
    if (flow.IsProbe() && flow.IsLive(injection.begin))
      stalls_ms[GetSliceName(run, flow)].push_back(ToMilliseconds(stalls[index]));
    ++index;
    if (!Interval{injection.begin, injection.begin + kAdmissionSpan}.Contains(flow.admit)) continue;
    std::string& steps =
        admissions.try_emplace(GetSliceName(run, flow), kAdmissionSpan / kAdmissionStep, '0')
            .first->second;
    steps[(flow.admit - injection.begin) / kAdmissionStep] = '1';
  }
  trace.WriteRow("fault", {{"description", description},
                           {"shards", target.role == Role::kShard ? json(target.indexes) : json()},
                           {"begin_s", ToSeconds(injection.begin)},
                           {"injected_s", ToSeconds(injection.end)},
                           {"stalls_ms", stalls_ms},
                           {"admission_step_ms", kAdmissionStep / 1ms},
                           {"admissions", admissions}});
}

}  // namespace

void TraceFlows(const ObservedRun& run, const Verdict& verdict, Trace& trace) {
  TraceDelays(run, trace);
  const Micros control_time = run.GetMeasureInterval().begin;
  TraceRecovery(run, "no fault", {}, {control_time, control_time}, trace);
  for (const Fault& fault : run.GetFaults()) {
    const EventRecord& event = run.GetRecord().events[fault.event_index];
    TraceRecovery(run, verdict.events[fault.event_index].description, event.target,
                  {event.interval.begin, event.full_effect.begin}, trace);
  }
  for (const auto& [metric, examples] : verdict.examples) {
    trace.WriteRow("examples", {{"metric", GetName(metric)}, {"examples", examples}});
  }
}

}  // namespace shardnat::load
