#include "sim/lost_flow_checker.h"

#include "store/queries.h"

namespace shardnat::sim {

void LostFlowChecker::ObserveStore(const store::ClusterState& state) {
  std::erase_if(lost_flows_, [&](const auto& entry) {
    const store::SliceRecord* record = state.slices.Find(entry.second.slice);
    return record != nullptr && record->initial_epoch > entry.second.epoch &&
           record->reset_count > 0 && !store::MayHaveLostFlows(state, *record);
  });
}

void LostFlowChecker::RecordLoss(const store::SliceRecord& slice, Ipv4Prefix prefix,
                                 const std::deque<Flow>& flows) {
  for (const Flow& flow : flows) {
    if (!flow.IsLive(world_.now()) || !prefix.Contains(flow.public_endpoint->address)) continue;
    lost_flows_.emplace(*flow.public_endpoint,
                        LostFlow{&flow, flow.GetEndTime(), slice.id, slice.epoch});
    ++world_.counters()["lost_flows"];
  }
}

void LostFlowChecker::CheckFlow(const Flow& flow) {
  if (!flow.IsLive(world_.now())) return;
  const auto [begin, end] = lost_flows_.equal_range(*flow.public_endpoint);
  for (auto entry = begin; entry != end; ++entry) {
    const LostFlow& lost = entry->second;
    if (world_.now() >= lost.end_time) continue;
    world_.ReportViolation(fmt::format(
        "P2: double binding: {} uses {}, which the lost {} has until {}", ToString(flow),
        ToString(entry->first), ToString(*lost.flow), FormatTime(lost.end_time)));
  }
}

}  // namespace shardnat::sim
