#include "operations/shard_confirmation.h"

#include "os/polling.h"

namespace shardnat::operations {

std::vector<std::string> WaitForGeneration(OperatorClient& client, const std::string& path,
                                           const nlohmann::json& body, uint64_t generation) {
  constexpr Duration kConfirmationTimeout = 2s;
  constexpr Duration kPollInterval = 10ms;
  std::vector<std::string> pending_shards = client.ListNodes("shard-");
  const auto check_shards = [&] {
    absl::Status status;
    const NodeReplies replies =
        client.OmitRetiredShards(client.CallNodes(pending_shards, {path, body, kStatusTimeout}));
    pending_shards.clear();
    for (const auto& [name, reply] : replies) {
      if (reply.ok() && reply->at("generation") >= generation) continue;
      pending_shards.push_back(name);
      if (reply.ok()) status = absl::UnavailableError(name);
    }
    return status;
  };
  os::RetryWhileUnavailable(kConfirmationTimeout, kPollInterval, check_shards).IgnoreError();
  return pending_shards;
}

}  // namespace shardnat::operations
