#include "shard/shard_status.h"

#include <array>

namespace shardnat::shard {

std::string_view GetName(ShardCounter counter) {
  constexpr std::array kNames = {"frames_held", "frames_relayed", "maps_pulled_from_peer"};
  static_assert(kNames.size() == ToNumber(ShardCounter::kCount));
  return kNames[ToNumber(counter)];
}

std::string_view GetName(ShardDrop drop) {
  constexpr std::array kNames = {"forbidden_frame", "unknown_slice", "hold_queue_full",
                                 "hold_timeout",    "relay_limit",   "no_router"};
  static_assert(kNames.size() == ToNumber(ShardDrop::kCount));
  return kNames[ToNumber(drop)];
}

void AddSliceCounters(const slice::SliceStatus& slice, ShardStatus& total) {
  AddCounters(slice.refusals, total.refusals);
  AddCounters(slice.drops, total.drops);
  AddCounters(slice.activity, total.counters);
}

}  // namespace shardnat::shard
