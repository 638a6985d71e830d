#include "shard/shard_status.h"

#include <array>

namespace shardnat::shard {

std::string_view GetName(ShardCounter counter) {
  constexpr std::array kNames = {"frames_held", "frames_relayed", "frames_replayed",
                                 "maps_pulled_from_peer"};
  static_assert(kNames.size() == ToNumber(ShardCounter::kCount));
  return kNames[ToNumber(counter)];
}

std::string_view GetName(ShardDrop drop) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"forbidden_frame", "unknown_slice", "hold_queue_full", "hold_timeout", "relay_limit",
       "no_router", "malformed_datagram", "unauthentic_datagram", "superseded_attachment",
       "blocked_destination", "stale_packet", "unknown_vm", "close_notices_skipped"});
  static_assert(kNames.size() == ToNumber(ShardDrop::kCount));
  return kNames[ToNumber(drop)];
}

void AddSliceCounters(const slice::SliceStatus& slice, ShardStatus& total) {
  slice.refusals.AddTo(total.refusals);
  slice.drops.AddTo(total.drops);
  slice.outbound_fragment_drops.AddTo(total.drops);
  slice.inbound_fragment_drops.AddTo(total.drops);
  slice.activity.AddTo(total.counters);
}

}  // namespace shardnat::shard
