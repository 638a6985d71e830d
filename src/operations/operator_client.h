#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>

#include "absl/status/statusor.h"
#include "base/ids.h"
#include "base/time.h"
#include "operations/cluster_status.h"

namespace shardnat::operations {

enum class ShardAction : uint8_t { kAdd, kDrain, kUndrain, kEvacuate, kRemove };

// Operates a cluster, local or deployed, through etcd and the nodes' admin API. Every method blocks
// and is thread-safe.
class OperatorClient {
 public:
  // Reads `state_directory`/operator.toml. Does not contact the cluster.
  static absl::StatusOr<std::unique_ptr<OperatorClient>> Open(
      const std::filesystem::path& state_directory);

  // Queries etcd and all nodes in parallel. Returns within 1 s, whichever of them are silent.
  ClusterStatus GetStatus();
  absl::Status WaitUntilHealthy(Duration timeout);

  // Returns once etcd has the change, which the shards then carry out. Repeating it is harmless.
  absl::Status StartShardAction(ShardAction action, ShardId shard);

  absl::Status SetSessionCap(std::span<const TenantId> tenants, uint64_t session_cap);
};

}  // namespace shardnat::operations
