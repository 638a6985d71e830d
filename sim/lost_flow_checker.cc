#include "sim/lost_flow_checker.h"

#include <algorithm>

#include "store/queries.h"

namespace shardnat::sim {

void LostFlowChecker::ObserveStore(const store::ClusterState& state) {
  std::erase_if(lost_flows_, [&](const auto& entry) {
    const store::SliceRecord* record = state.slices.Find(entry.second.slice);
    return record != nullptr && record->initial_epoch > entry.second.epoch &&
           record->reset_count > 0 && !store::MayHaveLostFlows(state, *record);
  });
  if (!state.map) return;
  std::set<SliceId> active_slices;
  for (const placement::SliceEntry& slice : state.map->slices()) {
    if (slice.weight > 0) active_slices.insert(slice.id);
  }
  active_slice_sets_.insert(std::move(active_slices));
}

void LostFlowChecker::RecordLoss(const store::SliceRecord& slice, const std::deque<Flow>& flows) {
  lost_slices_.insert(slice.id);
  for (const Flow& flow : flows) {
    if (!flow.IsLive(world_.now()) || !slice.prefix.Contains(flow.public_endpoint->address))
      continue;
    lost_flows_.emplace(*flow.public_endpoint,
                        LostFlow{&flow, flow.GetEndTime(), slice.id, slice.epoch});
    ++world_.counters()["lost_flows"];
  }
}

bool LostFlowChecker::WasLostWithEveryOtherSlice(SliceId slice) const {
  return std::ranges::any_of(active_slice_sets_, [&](const std::set<SliceId>& active_slices) {
    return active_slices.contains(slice) && std::ranges::includes(lost_slices_, active_slices);
  });
}

void LostFlowChecker::CheckFlow(const Flow& flow) {
  if (!flow.IsLive(world_.now())) return;
  const auto [begin, end] = lost_flows_.equal_range(*flow.public_endpoint);
  for (auto entry = begin; entry != end; ++entry) {
    const LostFlow& lost = entry->second;
    if (world_.now() >= lost.end_time || WasLostWithEveryOtherSlice(lost.slice)) continue;
    world_.ReportViolation(fmt::format(
        "P2: double binding: {} uses {}, which the lost {} has until {}", ToString(flow),
        ToString(entry->first), ToString(*lost.flow), FormatTime(lost.end_time)));
  }
}

}  // namespace shardnat::sim
