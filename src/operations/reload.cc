#include "operations/reload.h"

namespace shardnat::operations {

NodeReplies ReloadNodes(OperatorClient& client, std::span<const std::string> names) {
  const admin::Request request{"/v1/reload", nlohmann::json::object()};
  const std::vector<std::string> all_names = client.ListNodes();  // Also reads shards' addresses.
  if (!names.empty()) return client.CallNodes(names, request);
  return client.OmitRetiredShards(client.CallNodes(all_names, request));
}

}  // namespace shardnat::operations
