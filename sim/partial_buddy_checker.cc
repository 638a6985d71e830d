#include "sim/partial_buddy_checker.h"

namespace shardnat::sim {

const slice::Slice* PartialBuddyChecker::FindBuddySlice(const store::SliceRecord& record) const {
  return cluster_.FindSlice(Node::Shard(record.buddy->shard), record.id);
}

bool PartialBuddyChecker::IsBuddyIncomplete(const store::SliceRecord& record) const {
  if (!record.is_buddy_partial || !cluster_.IsRunning(*record.buddy)) return false;
  const slice::Slice* slice = FindBuddySlice(record);
  return slice == nullptr || !slice->HasWholeTable();
}

void PartialBuddyChecker::ObserveRecord(const store::SliceRecord& previous,
                                        const store::SliceRecord& record) {
  const bool has_same_buddy = record.buddy == previous.buddy;
  if (!record.is_buddy_partial || !has_same_buddy) tables_.erase(record.id);
  if (IsBuddyIncomplete(record)) UpdateStartTime(record);
  if (record.is_buddy_partial && !has_same_buddy) ++world_.counters()["partial_buddies"];
  if (!previous.is_buddy_partial || record.removed) return;

  const bool is_reset = record.initial_epoch > previous.initial_epoch;
  const bool is_promoted = !is_reset && record.owner == previous.buddy;
  const bool is_whole = has_same_buddy && !record.is_buddy_partial;
  if (is_reset) ++world_.counters()["partial_buddies.reset"];
  if (is_promoted) ++world_.counters()["partial_buddies.promoted"];
  if (!is_reset && !is_promoted && !has_same_buddy) ++world_.counters()["partial_buddies.replaced"];
  if ((is_promoted || is_whole) && IsBuddyIncomplete(previous)) {
    world_.ReportViolation(fmt::format("P1: {} is the {} of slice {} before its snapshot has ended",
                                       ToString(previous.buddy->shard),
                                       is_promoted ? "owner" : "whole buddy", ToNumber(record.id)));
  }
}

Time PartialBuddyChecker::UpdateStartTime(const store::SliceRecord& record) {
  const slice::Slice* slice = FindBuddySlice(record);
  if (slice == nullptr) return kNever;
  const TableIdentity identity{
      *record.buddy,
      cluster_.GetSliceWorker(Node::Shard(record.buddy->shard), record.id).run_number(),
      slice->GetStreamTable().sessions().table_id()};
  PartialTable& table = tables_[record.id];
  if (table.identity != identity) table = {identity, world_.now()};
  return table.start_time;
}

void PartialBuddyChecker::CheckFlow(const store::SliceRecord& record, const Flow& flow) {
  if (flow.start_time <= UpdateStartTime(record)) return;
  if (flow.admission_time == world_.now()) ++world_.counters()["partial_buddies.admitted_flows"];
  const nat::Session* session =
      FindBuddySlice(record)->GetStreamTable().sessions().FindByFlow(flow.key);
  if (session != nullptr && session->GetPublicEndpoint() == flow.public_endpoint) return;
  world_.ReportViolation(fmt::format(
      "P1: {}, the partial buddy of slice {}, lacks the translated session {} of the new {}",
      ToString(record.buddy->shard), ToNumber(record.id), ToString(*flow.public_endpoint),
      ToString(flow)));
}

}  // namespace shardnat::sim
