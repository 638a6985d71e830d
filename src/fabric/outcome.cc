#include "fabric/outcome.h"

#include <array>

#include "base/id_types.h"

namespace shardnat::fabric {

std::string_view GetName(Outcome outcome) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"frames_to_shards", "passed_to_worker", "passed_to_kernel", "probe_answered",
       "malformed_datagram", "malformed_packet", "stale_packet", "datagram_from_uplink",
       "unknown_router", "worker_queue_full", "authentication_failed", "probe_ignored"});
  static_assert(kNames.size() == ToNumber(Outcome::kCount));
  return kNames[ToNumber(outcome)];
}

}  // namespace shardnat::fabric
