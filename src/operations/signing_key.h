#pragma once

// The cluster key with which an attachment can be issued at the current step of a key rotation.

#include "operations/operator_client.h"
#include "wire/keys.h"

namespace shardnat::operations {

absl::StatusOr<wire::KeyRing> ReadClusterKeys(const OperatorConfig& config);

// Fails if one of `nodes` lacks the newest of `keys`, or is silent while there are several keys.
absl::Status CheckNewestKey(OperatorClient& client, const wire::KeyRing& keys,
                            std::span<const std::string> nodes);

// CheckNewestKey() for every shard and router.
absl::Status CheckGatewayKeys(OperatorClient& client, const wire::KeyRing& keys);

// Returns the newest key of `cluster_key_file` that the shards, the routers and `hosts` have
// loaded. If one of them does not say, the key is no newer than those of the existing attachments.
absl::StatusOr<wire::Key> SelectSigningKey(OperatorClient& client,
                                           const std::vector<HostId>& hosts);

}  // namespace shardnat::operations
