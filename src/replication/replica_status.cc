#include "replication/replica_status.h"

#include <array>

namespace shardnat::replication {

std::string_view GetName(Role role) {
  static constexpr auto kNames =
      std::to_array<std::string_view>({"none", "learner", "partial_buddy", "buddy", "owner"});
  return kNames.at(ToNumber(role));
}

std::string_view GetName(Protection protection) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"protected", "not_owner", "no_buddy", "buddy_version_mismatch", "buddy_restarted",
       "buddy_unreachable", "buddy_slow", "buddy_synchronizing"});
  return kNames.at(ToNumber(protection));
}

}  // namespace shardnat::replication
