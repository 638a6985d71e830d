#include "shard/shard_config.h"

#include "base/status.h"
#include "tunnel/keys.h"

namespace shardnat::shard {

absl::Status ValidateShardConfig(const ShardConfig& config) {
  if (config.worker_count < 1 || config.worker_count > wire::kMaxWorkerCount) {
    return MakeInvalidArgument("workers is {}; it must be from 1 to {}", config.worker_count,
                               wire::kMaxWorkerCount);
  }
  if (!config.slice_addresses) RETURN_IF_ERROR(wire::ValidateRouters(config.routers));
  RETURN_IF_ERROR(wire::ValidateKeyRing(config.cluster_keys));
  RETURN_IF_ERROR(tunnel::DeriveClusterKeys(config.cluster_keys).status());
  RETURN_IF_ERROR(wire::ValidateLinkSettings(config.link));
  RETURN_IF_ERROR(replication::ValidateSettings(config.replication));
  return slice::ValidateSettings(config.slice);
}

}  // namespace shardnat::shard
