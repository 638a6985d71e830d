#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "admin/client.h"
#include "base/ids.h"
#include "base/time.h"
#include "etcd/client.h"
#include "operations/cluster_status.h"
#include "operations/operator_config.h"
#include "wire/keys.h"

namespace shardnat::operations {

// How long a query of all nodes waits for a silent one.
inline constexpr Duration kStatusTimeout = 600ms;

// Returns `error` with `name` before its message.
absl::Status AddNodeName(const std::string& name, const absl::Status& error);

// Reaches a cluster, local or deployed, through etcd and the nodes' admin API. Every method blocks
// and is thread-safe.
class OperatorClient {
 public:
  // Reads `state_directory`/operator.toml. Does not contact the cluster.
  static absl::StatusOr<std::unique_ptr<OperatorClient>> Open(
      const std::filesystem::path& state_directory);

  const OperatorConfig& GetConfig() const { return config_; }
  etcd::Client& GetStore() { return *store_; }

  // The configured and registered nodes whose name starts with `prefix`, such as "shard-".
  std::vector<std::string> ListNodes(std::string_view prefix = "");
  // Like ListNodes(), but from the latest read of etcd, so it does not block.
  std::vector<std::string> ListKnownNodes(std::string_view prefix);
  // Whether ListKnownNodes() has `name`.
  bool IsKnownNode(const std::string& name);
  // Learns the admin addresses of the registered shards and hosts, and which of them are removed.
  void LearnAddresses(const store::ClusterState& state);
  // Whether an attachment may name the `address` that the untrusted `host` reports as its own.
  absl::Status CheckTunnelAddress(const std::string& host, Ipv4Address address);
  // An error message starts with the node's name.
  absl::StatusOr<nlohmann::json> CallNode(const std::string& name, const admin::Request& request);
  // Calls the nodes in parallel.
  NodeReplies CallNodes(std::span<const std::string> names, const admin::Request& request);
  // Erases the replies of the shards that have been removed from the cluster and did not answer.
  // Call ListNodes() first.
  NodeReplies OmitRetiredShards(NodeReplies replies);

  // Queries etcd and all nodes in parallel. A silent one delays it by about kStatusTimeout.
  // If the answers are inconsistent, as during a handoff, it asks the shards and etcd once more.
  ClusterStatus GetStatus();
  // Makes GetStatus(), and all that depends on it, call no host. Call it before other threads
  // start.
  void OmitHostsFromStatus() { omits_hosts_ = true; }
  // Lets the attaches of the next few seconds skip the check that every shard and router has `key`.
  void ConfirmGatewayKey(const wire::Key& key);
  bool IsGatewayKeyConfirmed(const wire::Key& key);
  // Makes later queries include `shards`, even if they are removed and operator.toml omits them.
  void IncludeShards(std::span<const ShardId> shards);

  // Like etcd::Client::ApplyChange(), but fails with kUnavailable while etcd lacks records that a
  // node has seen. A change that is planned without them would fork the cluster's history.
  absl::StatusOr<store::ClusterStatePointer> ApplyCheckedChange(
      const etcd::Client::Planner& planner, const std::vector<std::string>& extra_keys = {});
  // Reads etcd::ListingScope::kWithoutTenants, and calls LearnAddresses().
  absl::StatusOr<store::ClusterStatePointer> ReadState(Duration timeout);
  // Fails as ApplyCheckedChange() would, and otherwise returns the state.
  absl::StatusOr<store::ClusterStatePointer> ReadCheckedState();
  // Fails with kUnavailable, without waiting, while etcd lacks records that a node has seen.
  absl::StatusOr<store::ClusterStatePointer> ReadStateWithTenants(Duration timeout);
  // Fails if ListNodes() would omit a member, because etcd is down or has lost its data.
  absl::Status CheckAllShardsAreKnown();

  // The last known record, also of a deleted host. Returns nullopt if operator.toml lists the host.
  std::optional<store::HostRecord> FindRegisteredHost(const std::string& name);

 private:
  explicit OperatorClient(OperatorConfig config)
      : config_(std::move(config)), addresses_(config_.nodes) {}

  NodeAddresses GetAddresses();
  // Omits the names that are unknown.
  NodeAddresses FindAddresses(std::span<const std::string> names);
  ClusterStatus QueryStatus(bool includes_hosts);
  // If `address` is silent, tries the one that a replacement of the shard has registered.
  absl::StatusOr<nlohmann::json> SendRequest(const std::string& name, const admin::Address& address,
                                             const admin::Request& request);

  const OperatorConfig config_;
  std::unique_ptr<etcd::Client> store_;
  bool omits_hosts_ = false;
  std::mutex mutex_;
  // Those that operator.toml does not list, also the removed ones. Guarded by mutex_.
  std::map<std::string, store::HostRecord> registered_hosts_;
  NodeAddresses addresses_;             // Guarded by mutex_.
  NodeAddresses registered_addresses_;  // Guarded by mutex_. Those that differ from operator.toml.
  std::set<std::string> removed_shards_;                        // Guarded by mutex_.
  std::optional<std::pair<wire::Key, Time>> key_confirmation_;  // Guarded by mutex_.
  std::set<ShardId> included_shards_;                           // Guarded by mutex_.
};

}  // namespace shardnat::operations
