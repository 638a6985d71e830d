#include "store/slice_record.h"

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

SliceRecord MakeResetRecord(SliceRecord record, ReplicaId owner) {
  ++record.generation;
  record.initial_epoch = ++record.epoch;
  ++record.reset_count;  // A record without a buddy may come from a backup, and so proves nothing.
  record.owner = owner;
  record.buddy.reset();
  record.outgoing_buddy.reset();
  return record;
}

}  // namespace shardnat::store
