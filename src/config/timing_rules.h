#pragma once

#include "config/cluster_settings.h"
#include "shard/shard_config.h"
#include "store/cluster_state.h"

namespace shardnat::config {

// Checks the inequalities among the heartbeats, the packet age and the quarantine. They are the
// rows of the table "Timing rules" in docs/configuration.md.
absl::Status CheckTimingRules(const ClusterSettings& settings);
// Checks the one that involves the quarantine.
absl::Status CheckQuarantine(const store::PortTiming& timing);

store::PortTiming GetPortTiming(const shard::ShardConfig& config);

// Lengthens the quarantine of `config` as far as CheckQuarantine() requires
// towards each other shard in `state` that is not removed. `state` must include the shard's own
// registration: of any two running shards, the later one has then adapted to the earlier one.
// Returns a description of the changes, which is empty without any.
absl::StatusOr<std::string> AdaptTimingToPeers(const store::ClusterState& state,
                                               shard::ShardConfig& config);

}  // namespace shardnat::config
