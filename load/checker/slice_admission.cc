#include "load/checker/slice_admission.h"

#include <algorithm>

namespace shardnat::load {
namespace {

constexpr Micros kMaxObservationSpan = 8s;
constexpr Micros kGapResolution = 5ms;
// Faults that begin less than this apart are observed together.
constexpr Micros kCommonFaultSpan = 1s;

// The flags of one slice in one step of time.
constexpr uint8_t kHasStart = 1;
constexpr uint8_t kHasAdmission = 2;

Interval GetObservedInterval(const ObservedRun& run, const Fault& fault) {
  const Micros begin = run.GetRecord().events[fault.event_index].interval.begin;
  Micros end = std::min(begin + kMaxObservationSpan, run.GetMeasureInterval().end);
  for (const Fault& other : run.GetFaults()) {
    if (other.interval.begin > begin + kCommonFaultSpan)
      end = std::min(end, other.interval.begin - kTransitMargin);
  }
  return {begin, std::max(begin, end)};
}

SliceImpact FindImpact(const ObservedRun& run, const Fault& fault, Ipv4Address slice) {
  const Micros time = fault.interval.begin;
  const auto has_fault = [&](int shard) {
    return std::ranges::any_of(run.GetFaults(), [&](const Fault& other) {
      return std::chrono::abs(other.interval.begin - time) <= kCommonFaultSpan &&
             other.Names(Role::kShard, shard);
    });
  };
  const int owner = run.GetRoutes().GetOwner(slice, time);
  if (has_fault(owner)) return SliceImpact::kOwner;
  const auto states = run.GetSlices().GetStates(slice, owner, {time, time});
  return !states.empty() && has_fault(states.front().buddy) ? SliceImpact::kBuddy
                                                            : SliceImpact::kNone;
}

// `steps` has the flags of each kGapResolution from the fault on.
void SetLongestGap(std::span<const uint8_t> steps, SliceAdmission& slice) {
  Micros gap{};
  for (size_t step = 0; step < steps.size(); ++step) {
    const bool is_waiting = gap > 0s || (steps[step] & kHasStart) != 0;
    gap = is_waiting && (steps[step] & kHasAdmission) == 0 ? gap + kGapResolution : 0s;
    if (gap <= slice.longest_gap) continue;
    slice.longest_gap = gap;
    slice.resume_delay = (step + 1) * kGapResolution;
  }
}

}  // namespace

std::vector<SliceAdmission> MeasureSliceAdmission(const ObservedRun& run, const Fault& fault,
                                                  const std::vector<bool>& is_eligible) {
  const Interval interval = GetObservedInterval(run, fault);
  const Interval starts{interval.begin - kTransitMargin, interval.end};
  const std::map<Ipv4Address, size_t> indexes = run.GetRoutes().NumberPrefixes();
  const size_t step_count = interval.GetDuration() / kGapResolution;
  std::vector<SliceAdmission> slices(indexes.size());
  std::vector<uint8_t> steps(indexes.size() * step_count);
  FlowIndex flow_index = 0;
  for (const FlowRecord& flow : run.GetRecord().flows) {
    if (!is_eligible[flow_index++]) continue;
    if (!starts.Contains(flow.start) && !interval.Contains(flow.admit)) continue;
    const SliceList homes = run.GetSlices().GetHomes(flow, {flow.start, flow.start + 1us});
    if (homes.empty() || !indexes.contains(homes.front())) continue;
    const size_t index = indexes.at(homes.front());
    const auto set_flag = [&](Micros time, uint8_t flag) {
      const size_t step = (time - interval.begin) / kGapResolution;
      if (interval.Contains(time) && step < step_count) steps[index * step_count + step] |= flag;
    };
    set_flag(flow.start, kHasStart);
    set_flag(flow.admit, kHasAdmission);
    if (!starts.Contains(flow.start)) continue;
    SliceAdmission& slice = slices[index];
    ++slice.flow_count;
    slice.lost_first_packet_count += flow.has_lost_first_packet;
    if (flow.IsAdmitted() && !flow.has_lost_first_packet)
      slice.longest_wait = std::max(slice.longest_wait, flow.admit - flow.start);
  }
  run.GetParts().ReduceRows(steps, [](uint8_t& total, uint8_t value) { total |= value; });
  run.GetParts().ReduceRows(slices, [](SliceAdmission& total, const SliceAdmission& slice) {
    total.flow_count += slice.flow_count;
    total.lost_first_packet_count += slice.lost_first_packet_count;
    total.longest_wait = std::max(total.longest_wait, slice.longest_wait);
  });
  for (const auto& [address, index] : indexes) {
    slices[index].slice = address;
    slices[index].impact = FindImpact(run, fault, address);
    SetLongestGap({steps.data() + index * step_count, step_count}, slices[index]);
  }
  std::erase_if(slices, [](const SliceAdmission& slice) { return slice.flow_count == 0; });
  return slices;
}

}  // namespace shardnat::load
