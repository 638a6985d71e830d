#include "operations/signing_key.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"
#include "config/key_file.h"
#include "operations/host_attachments.h"
#include "tunnel/keys.h"

namespace shardnat::operations {
namespace {

// Omits the removed shards that do not answer.
NodeReplies FetchKeyIds(OperatorClient& client, std::span<const std::string> nodes) {
  constexpr Duration kStoreTimeout = 2s;
  NodeReplies replies = client.CallNodes(nodes, {"/v1/keys"});
  if (std::ranges::all_of(replies, [](const auto& reply) { return reply.second.ok(); }))
    return replies;
  const auto state =
      client.GetStore().ReadState(kStoreTimeout, etcd::ListingScope::kWithoutTenants);
  if (!state.ok()) return replies;
  for (const auto& [id, intent] : (*state)->intents) {
    const auto reply = replies.find(ToString(id));
    if (intent.membership == store::Membership::kRemoved && reply != replies.end() &&
        !reply->second.ok()) {
      replies.erase(reply);
    }
  }
  return replies;
}

std::vector<std::string> ListNodesWithoutKey(const NodeReplies& replies, const wire::Key& key) {
  std::vector<std::string> names;
  for (const auto& [name, key_ids] : replies) {
    const absl::StatusOr<HostId> host = ParseHostId(name);
    const wire::Key node_key =
        host.ok() ? wire::DeriveNodeKey(key, wire::PeerKind::kHost, ToNumber(*host)) : key;
    const nlohmann::json id = tunnel::DeriveClusterKey(node_key).id;
    if (key_ids.ok() && std::count(key_ids->begin(), key_ids->end(), id) == 0) {
      names.push_back(name);
    }
  }
  return names;
}

absl::StatusOr<wire::Key> FindNewestSharedKey(const NodeReplies& replies,
                                              const wire::KeyRing& keys) {
  for (auto key = keys.rbegin(); key != keys.rend(); ++key) {
    if (ListNodesWithoutKey(replies, *key).empty()) return *key;
  }
  return MakeFailedPrecondition(
      "the newest key of cluster_key_file is missing on {}; update key_file there and reload",
      fmt::join(ListNodesWithoutKey(replies, keys.back()), ", "));
}

// Returns `keys` up to the newest that has signed an attachment, or all if none has.
wire::KeyRing OmitUnusedKeys(OperatorClient& client, const wire::KeyRing& keys) {
  const VmList list = ListVms(client);
  const auto is_used = [&](const wire::Key& key) {
    return std::ranges::any_of(list.vms, [&](const AttachedVm& vm) {
      return wire::VerifyAttachment({key}, vm.config.attachment);
    });
  };
  const auto newest = std::find_if(keys.rbegin(), keys.rend(), is_used);
  return newest == keys.rend() ? keys : wire::KeyRing(keys.begin(), newest.base());
}

// The shards and routers.
std::vector<std::string> ListGatewayNodes(OperatorClient& client) {
  std::vector<std::string> nodes = client.ListNodes();
  std::erase_if(nodes, [](const std::string& name) { return name.starts_with("host-"); });
  return nodes;
}

}  // namespace

absl::StatusOr<wire::KeyRing> ReadClusterKeys(const OperatorConfig& config) {
  if (config.cluster_key_file.empty()) {
    return MakeFailedPrecondition("operator.toml needs cluster_key_file to sign an attachment");
  }
  return config::ReadKeyFile(config.cluster_key_file);
}

absl::Status CheckNewestKey(OperatorClient& client, const wire::KeyRing& keys,
                            std::span<const std::string> nodes) {
  const NodeReplies replies = FetchKeyIds(client, nodes);
  for (const auto& [name, key_ids] : replies) {
    if (keys.size() > 1 && !key_ids.ok()) {
      return MakeError(
          absl::StatusCode::kUnavailable,
          "{} does not answer ({}), and may lack the newest key of cluster_key_file; start "
          "it with that key, or retire it",
          name, std::string(key_ids.status().message()));
    }
  }
  return FindNewestSharedKey(replies, {keys.back()}).status();
}

absl::Status CheckGatewayKeys(OperatorClient& client, const wire::KeyRing& keys) {
  const absl::Status status = keys.size() > 1 ? client.CheckAllShardsAreKnown() : absl::OkStatus();
  if (status.ok()) return CheckNewestKey(client, keys, ListGatewayNodes(client));
  return MakeFailedPrecondition("cannot check the shards' keys: {}", std::string(status.message()));
}

absl::StatusOr<wire::Key> SelectSigningKey(OperatorClient& client,
                                           const std::vector<HostId>& hosts) {
  ASSIGN_OR_RETURN(const wire::KeyRing keys, ReadClusterKeys(client.GetConfig()));
  if (keys.size() == 1) return keys.front();
  std::vector<std::string> host_names;
  host_names.reserve(hosts.size());
  for (const HostId host : hosts) host_names.push_back(ToString(host));
  NodeReplies replies = FetchKeyIds(client, host_names);
  const auto have_all_answered = [](const NodeReplies& group) {
    return std::ranges::all_of(group, [](const auto& reply) { return reply.second.ok(); });
  };
  if (client.IsGatewayKeyConfirmed(keys.back()) && have_all_answered(replies) &&
      ListNodesWithoutKey(replies, keys.back()).empty()) {
    return keys.back();
  }
  const bool are_shards_known = client.CheckAllShardsAreKnown().ok();
  NodeReplies gateway_replies = FetchKeyIds(client, ListGatewayNodes(client));
  const bool is_gateway_known = are_shards_known && have_all_answered(gateway_replies);
  if (is_gateway_known && ListNodesWithoutKey(gateway_replies, keys.back()).empty()) {
    client.ConfirmGatewayKey(keys.back());
  }
  // A node that does not say may lack a key that `vm refresh` has not yet put to use.
  const bool are_all_known = is_gateway_known && have_all_answered(replies);
  replies.merge(gateway_replies);
  return FindNewestSharedKey(replies, are_all_known ? keys : OmitUnusedKeys(client, keys));
}

}  // namespace shardnat::operations
