#pragma once

// Asks the shards which usage files they hold.

#include <map>
#include <string>
#include <vector>

#include "operations/operator_client.h"
#include "usage/inventory.h"

namespace shardnat::operations {

inline constexpr Duration kUsageListingTimeout = 2s;

struct UsageListing {
  usage::Period period;
  usage::Inventories inventories;
  std::map<ShardId, absl::Status> errors;
  usage::Minute first_retained_minute = 0;  // The highest of a member.
  usage::Minute open_minute = UINT32_MAX;   // The lowest of a member.

  // By this machine's clock, unless that is behind those of all shards.
  usage::Minute GetPresentMinute() const;
  // Before this minute, no shard that has answered adds counts, even if its clock is corrected.
  usage::Minute GetSealableEnd() const;
};

// The last minute boundary before which the shards have had time to copy their counts. An earlier
// seal would be as exact, but would move more counts.
usage::Minute GetLastEndedMinute();

// Adds the answers of the shards `names` to `listing`.
absl::Status AddUsageInventories(OperatorClient& client, const store::ClusterState& state,
                                 std::span<const std::string> names, usage::Period period,
                                 Duration timeout, UsageListing& listing);

// Asks all shards. Those without a replica get `idle_shard_timeout`.
absl::StatusOr<UsageListing> ListUsageFiles(OperatorClient& client,
                                            const store::ClusterState& state, usage::Period period,
                                            Duration idle_shard_timeout);

// Asks only the shards that have answered in `listing`.
absl::StatusOr<UsageListing> RepeatUsageListing(OperatorClient& client,
                                                const store::ClusterState& state,
                                                const UsageListing& listing, usage::Period period);

// One message for each member that has not answered.
std::vector<std::string> DescribeSilentMembers(const store::ClusterState& state,
                                               const UsageListing& listing);

}  // namespace shardnat::operations
