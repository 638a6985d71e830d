#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace shardnat::load {

enum class Role : uint8_t { kShard, kRouter, kHost, kControlPlane };
inline constexpr size_t kRoleCount = 4;

// Names the nodes that an event acts on, such as "buddy_of:shard:3".
struct Selector {
  enum class Base : uint8_t {
    kShard,
    kAlias,
    kBusiestShard,
    kAllShards,
    kHosts,
    kRouter,
    kFabric,
    kControlPlane,
  };
  enum class Relation : uint8_t { kBuddyOf, kAnnouncerOf, kMachineOf };

  Base base = Base::kShard;
  int shard = 0;             // For Base::kShard.
  int router = 0;            // For Base::kRouter.
  std::string alias;         // For Base::kAlias.
  double host_fraction = 0;  // For Base::kHosts.
  // Applied to the base in order, which is the reverse of their order in the text.
  std::vector<Relation> relations;
};

absl::StatusOr<Selector> ParseSelector(std::string_view text);

}  // namespace shardnat::load
