#include "store/slice_record.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace shardnat::store {

std::string_view GetName(SliceKind kind) {
  constexpr std::array kNames = {"native", "shared", "dedicated"};
  return kNames.at(ToNumber(kind));
}

bool IsNewer(const SliceRecord& left, const SliceRecord& right) {
  return std::tie(left.epoch, left.generation) > std::tie(right.epoch, right.generation);
}

bool MayDescendFrom(const SliceRecord& left, const SliceRecord& right) {
  return IsNewer(left, right) && left.generation > right.generation;
}

void AddFormerReplica(SliceRecord& record, FormerReplica entry) {
  std::vector<FormerReplica>& entries = record.former_replicas;
  if (std::ranges::count(entries, entry) > 0) return;
  if (entries.size() >= kMaxFormerReplicaCount) {
    entry.replica.incarnation = 0;
    entry.lease = std::max(entry.lease, entries.front().lease);
    entries.erase(entries.begin());
  }
  entries.push_back(entry);
}

void AddLostReplicas(SliceRecord& record, const SliceRecord& previous, uint64_t generation) {
  if (previous.lease == 0s) return;
  for (const ReplicaId replica : {previous.owner, previous.buddy.value_or(previous.owner)}) {
    AddFormerReplica(record, {previous.id, replica, generation, previous.lease});
  }
}

SliceRecord MakeResetRecord(const SliceRecord& previous, ReplicaId owner) {
  SliceRecord record = previous;
  AddLostReplicas(record, previous, ++record.generation);
  record.lease = 0s;
  record.initial_epoch = ++record.epoch;
  ++record.reset_count;  // A record without a buddy may come from a backup, and so proves nothing.
  record.has_unused_addresses = false;
  record.owner = owner;
  record.buddy.reset();
  record.is_buddy_partial = false;
  record.outgoing_buddy.reset();
  return record;
}

}  // namespace shardnat::store
