#include "operations/reload.h"

namespace shardnat::operations {

NodeReplies ReloadNodes(OperatorClient& client, std::span<const std::string> names) {
  const admin::Request request{"/v1/reload", nlohmann::json::object()};
  if (!names.empty()) return client.CallNodes(names, request);
  return client.OmitRetiredShards(client.CallNodes(client.ListNodes(), request));
}

}  // namespace shardnat::operations
