#include "replication/environment.h"

#include <array>

namespace shardnat::replication {

std::string_view GetName(Counter counter) {
  static constexpr auto kNames = std::to_array<std::string_view>({
      "takeover",
      "handoff",
      "slice_reset",
      "resumption",
      "deposition",
      "buddy_replacement",
      "lease_expiry",
      "unknown_outcome",
      "slice_record_repair",
      "snapshot_started",
      "snapshot_installed",
      "log_retransmission",
      "invalid_replication_message",
  });
  static_assert(kNames.size() == ToNumber(Counter::kCount));
  return kNames[ToNumber(counter)];
}

}  // namespace shardnat::replication
