#include "operations/operator_client.h"

#include <algorithm>
#include <ctime>
#include <future>
#include <thread>

#include "base/status.h"
#include "os/clock.h"
#include "os/network_namespace.h"
#include "os/parallel.h"
#include "os/polling.h"

namespace shardnat::operations {
namespace {

constexpr Duration kMinStatusTimeout = 200ms;  // For the shards that only etcd names.
// Longer than the replicas disagree during a handoff.
constexpr Duration kInconsistencyDelay = 100ms;
constexpr Duration kDiscoveryTimeout = 2s;
constexpr Duration kRepairTimeout = 5s;
constexpr Duration kClientChangeTimeout = 10s;
constexpr size_t kMaxParallelCallCount = 256;
constexpr size_t kMaxParallelRetryCount = 32;  // Their handshakes take one CPU about 160 ms.

bool WasRemoved(const store::ClusterState& state, ShardId shard) {
  const store::ShardIntent* intent = state.intents.Find(shard);
  return intent != nullptr && intent->membership == store::Membership::kRemoved;
}

absl::Status MakeLostDataError() {
  return absl::UnavailableError(
      "etcd has lost data that the shards have yet to write back; repeat the command once "
      "`shardnat status` lists no problem of etcd");
}

// Whether `state`, which was read after `status`, lacks a map or slice that a node had reported.
bool IsBehind(const store::ClusterState& state, const ClusterStatus& status) {
  const auto is_missing = [&](const SliceStatus& slice) {
    return state.slices.Find(slice.id) == nullptr;
  };
  return status.GetNewestMapVersion() > placement::GetVersion(state.map) ||
         std::ranges::any_of(status.slices, is_missing);
}

}  // namespace

absl::Status AddNodeName(const std::string& name, const absl::Status& error) {
  return MakeError(error.code(), "{}: {}", name, std::string{error.message()});
}

absl::StatusOr<std::unique_ptr<OperatorClient>> OperatorClient::Open(
    const std::filesystem::path& state_directory) {
  const std::filesystem::path path = GetOperatorConfigPath(state_directory);
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    return MakeError(absl::StatusCode::kNotFound,
                     "there is no cluster in {}; start one with `shardnat cluster up`, or point "
                     "--state-dir or SHARDNAT_STATE_DIR at a directory with an operator.toml",
                     state_directory.native());
  }
  ASSIGN_OR_RETURN(OperatorConfig config, LoadOperatorConfig({path}));
  std::unique_ptr<OperatorClient> client(new OperatorClient(std::move(config)));
  RETURN_IF_ERROR(os::RunInNetworkNamespace(client->config_.network_namespace, [&] {
    ASSIGN_OR_RETURN(client->store_, etcd::Client::Create(client->config_.etcd));
    return absl::OkStatus();
  }));
  return client;
}

absl::StatusOr<store::ClusterStatePointer> OperatorClient::ReadState(Duration timeout) {
  ASSIGN_OR_RETURN(store::ClusterStatePointer state,
                   store_->ReadState(timeout, etcd::ListingScope::kWithoutTenants));
  LearnAddresses(*state);
  return state;
}

void OperatorClient::LearnAddresses(const store::ClusterState& state) {
  NodeAddresses addresses = config_.nodes;
  NodeAddresses registered_addresses;
  std::set<std::string> removed_shards;
  const std::lock_guard lock(mutex_);
  for (const auto& [id, record] : state.hosts) {
    const std::string name = ToString(id);
    if (config_.nodes.contains(name)) continue;
    // Another thread may have learned a later state.
    store::HostRecord& known = registered_hosts_[name];
    if (record.generation > known.generation) known = record;
  }
  for (const auto& [name, record] : registered_hosts_) {
    if (!record.is_removed) addresses.emplace(name, record.admin_endpoint);
  }
  for (const auto& [shard, registration] : state.registrations) {
    const absl::StatusOr<admin::Address> address = admin::ParseAddress(registration.admin_address);
    if (WasRemoved(state, shard) && !included_shards_.contains(shard)) {
      removed_shards.insert(ToString(shard));
    } else if (address.ok()) {
      const admin::Address& listed = addresses.emplace(ToString(shard), *address).first->second;
      if (listed != *address && std::holds_alternative<Endpoint>(listed)) {
        registered_addresses.emplace(ToString(shard), *address);
      }
    }
  }
  addresses_ = std::move(addresses);
  registered_addresses_ = std::move(registered_addresses);
  removed_shards_ = std::move(removed_shards);
}

std::optional<store::HostRecord> OperatorClient::FindRegisteredHost(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto entry = registered_hosts_.find(name);
  return entry == registered_hosts_.end() ? std::nullopt : std::optional(entry->second);
}

absl::Status OperatorClient::CheckTunnelAddress(const std::string& host, Ipv4Address address) {
  if (const std::optional<store::HostRecord> record = FindRegisteredHost(host)) {
    if (record->tunnel_address == address) return absl::OkStatus();
    return MakeFailedPrecondition("{} reports the tunnel address {}, but its token has {}", host,
                                  ToString(address), ToString(record->tunnel_address));
  }
  // Behind a Unix socket, the agent runs on the operator's own machine.
  const auto expected = config_.tunnel_addresses.find(host);
  if (expected == config_.tunnel_addresses.end() || expected->second == address)
    return absl::OkStatus();
  return MakeFailedPrecondition(
      "{} reports the tunnel address {}, but operator.toml has {}; if the host is right, set "
      "tunnel_address in its [[nodes]] entry",
      host, ToString(address), ToString(expected->second));
}

void OperatorClient::ConfirmGatewayKey(const wire::Key& key) {
  const std::lock_guard lock(mutex_);
  key_confirmation_ = {key, os::ReadClock()};
}

bool OperatorClient::IsGatewayKeyConfirmed(const wire::Key& key) {
  constexpr Duration kMaxConfirmationAge = 5s;
  const std::lock_guard lock(mutex_);
  return key_confirmation_ && key_confirmation_->first == key &&
         os::ReadClock() - key_confirmation_->second < kMaxConfirmationAge;
}

void OperatorClient::IncludeShards(std::span<const ShardId> shards) {
  const std::lock_guard lock(mutex_);
  included_shards_.insert(shards.begin(), shards.end());
}

absl::StatusOr<store::ClusterStatePointer> OperatorClient::ApplyCheckedChange(
    const etcd::Client::Planner& planner, const std::vector<std::string>& extra_keys) {
  ClusterStatus status;
  RETURN_IF_ERROR(os::RetryWhileUnavailable(kRepairTimeout, kInconsistencyDelay, [&] {
    status = QueryStatus(/*includes_hosts=*/false);
    const bool is_repairing = std::ranges::any_of(status.shards, &ShardStatus::is_ahead_of_store);
    return is_repairing ? MakeLostDataError() : absl::OkStatus();
  }));
  // etcd can also return without its data after that query.
  return store_->ApplyChange(
      [&](const store::ClusterState& state) -> absl::StatusOr<store::Transaction> {
        if (IsBehind(state, status)) return MakeLostDataError();
        return planner(state);
      },
      kClientChangeTimeout, extra_keys);
}

absl::StatusOr<store::ClusterStatePointer> OperatorClient::ReadCheckedState() {
  return ApplyCheckedChange([](const store::ClusterState&) { return store::Transaction(); });
}

absl::StatusOr<store::ClusterStatePointer> OperatorClient::ReadStateWithTenants(Duration timeout) {
  const ClusterStatus status = GetStatus();
  ASSIGN_OR_RETURN(store::ClusterStatePointer state,
                   store_->ReadState(timeout, etcd::ListingScope::kWithTenants));
  if (status.IsStoreBehind() || IsBehind(*state, status)) return MakeLostDataError();
  return state;
}

absl::Status OperatorClient::CheckAllShardsAreKnown() {
  const ClusterStatus status = GetStatus();
  const NodeAddresses addresses = GetAddresses();
  NodeNames unknown_shards;
  for (const ShardStatus& shard : status.shards) {
    unknown_shards.merge(shard.node.GetField<NodeNames>("member_shards"));
  }
  std::erase_if(unknown_shards, [&](const std::string& name) { return addresses.contains(name); });
  const bool is_store_current = status.store_error.empty() && !status.IsStoreBehind();
  if (is_store_current || (unknown_shards.empty() && !ListKnownNodes("shard-").empty())) {
    return absl::OkStatus();
  }
  return MakeFailedPrecondition(
      "neither operator.toml nor etcd lists {}; repeat the command once etcd works",
      unknown_shards.empty() ? "a shard" : FormatNodeNames(unknown_shards));
}

NodeAddresses OperatorClient::GetAddresses() {
  const std::lock_guard lock(mutex_);
  return addresses_;
}

NodeAddresses OperatorClient::FindAddresses(std::span<const std::string> names) {
  NodeAddresses addresses;
  const std::lock_guard lock(mutex_);
  for (const std::string& name : names) {
    if (const auto entry = addresses_.find(name); entry != addresses_.end())
      addresses.insert(*entry);
  }
  return addresses;
}

bool OperatorClient::IsKnownNode(const std::string& name) {
  return !FindAddresses({&name, 1}).empty();
}

absl::StatusOr<nlohmann::json> OperatorClient::SendRequest(const std::string& name,
                                                           const admin::Address& address,
                                                           const admin::Request& request) {
  admin::Credentials credentials = config_.GetCredentials(name);
  if (const auto host = FindRegisteredHost(name)) credentials.token = host->admin_token;
  absl::StatusOr<nlohmann::json> reply = admin::SendRequest(address, credentials, request);
  if (!absl::IsUnavailable(reply.status())) return reply;
  std::unique_lock lock(mutex_);
  const auto entry = registered_addresses_.find(name);
  if (entry == registered_addresses_.end()) return reply;
  const admin::Address registered_address = entry->second;
  lock.unlock();
  absl::StatusOr<nlohmann::json> second_reply =
      admin::SendRequest(registered_address, credentials, request);
  return absl::IsUnavailable(second_reply.status()) ? reply : second_reply;
}

std::vector<std::string> OperatorClient::ListNodes(std::string_view prefix) {
  ReadState(kDiscoveryTimeout).IgnoreError();  // The configured nodes work without etcd.
  return ListKnownNodes(prefix);
}

std::vector<std::string> OperatorClient::ListKnownNodes(std::string_view prefix) {
  std::vector<std::string> names;
  for (const auto& [name, address] : GetAddresses()) {
    if (name.starts_with(prefix)) names.push_back(name);
  }
  return names;
}

absl::StatusOr<nlohmann::json> OperatorClient::CallNode(const std::string& name,
                                                        const admin::Request& request) {
  absl::StatusOr<nlohmann::json> reply = std::move(CallNodes({&name, 1}, request).at(name));
  if (reply.ok()) return reply;
  return AddNodeName(name, reply.status());
}

NodeReplies OperatorClient::CallNodes(std::span<const std::string> names,
                                      const admin::Request& request) {
  NodeAddresses addresses = FindAddresses(names);
  const auto is_known = [&](const std::string& name) { return addresses.contains(name); };
  if (!std::all_of(names.begin(), names.end(), is_known) && ReadState(kDiscoveryTimeout).ok()) {
    addresses = FindAddresses(names);
  }
  std::vector<absl::StatusOr<nlohmann::json>> results(
      names.size(), absl::NotFoundError("no admin address in operator.toml or etcd"));
  const auto call_nodes = [&](size_t parallel_count, bool is_retry) {
    const auto call_node = [&](size_t index) {
      if (is_known(names[index]) && (!is_retry || absl::IsUnavailable(results[index].status()))) {
        results[index] = SendRequest(names[index], addresses.at(names[index]), request);
      }
      return absl::OkStatus();
    };
    return os::RunInNetworkNamespace(config_.network_namespace, [&] {
      return os::RunInParallel(names.size(), call_node, parallel_count);
    });
  };
  const std::clock_t start_cpu_time = std::clock();
  absl::Status status = call_nodes(kMaxParallelCallCount, /*is_retry=*/false);
  // A timeout proves nothing if the call has waited for this process's own TLS handshakes.
  const double cpu_time_s = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
  if (status.ok() && request.body.is_null() && names.size() > kMaxParallelRetryCount &&
      cpu_time_s > ToSeconds(request.timeout) / 4) {
    status = call_nodes(kMaxParallelRetryCount, /*is_retry=*/true);
  }
  NodeReplies replies;
  for (size_t index = 0; index < names.size(); ++index) {
    replies.emplace(names[index], status.ok() ? std::move(results[index]) : status);
  }
  return replies;
}

NodeReplies OperatorClient::OmitRetiredShards(NodeReplies replies) {
  const std::lock_guard lock(mutex_);
  std::erase_if(replies, [&](const auto& entry) {
    return removed_shards_.contains(entry.first) && absl::IsUnavailable(entry.second.status());
  });
  return replies;
}

ClusterStatus OperatorClient::GetStatus() { return QueryStatus(!omits_hosts_); }

ClusterStatus OperatorClient::QueryStatus(bool includes_hosts) {
  const Time deadline = os::ReadClock() + kStatusTimeout;
  const auto query_nodes = [this, includes_hosts](bool is_configured, Duration timeout) {
    std::vector<std::string> names;
    for (const auto& [name, address] : GetAddresses()) {
      if (!includes_hosts && name.starts_with("host-")) continue;
      if (config_.nodes.contains(name) == is_configured) names.push_back(name);
    }
    return CallNodes(names, {.path = "/v1/status", .timeout = timeout});
  };
  auto configured_replies =
      std::async(std::launch::async, query_nodes, /*is_configured=*/true, kStatusTimeout);
  // The failure of an only member is that of etcd.
  auto member_probes = std::async(std::launch::async, [this] {
    return config_.etcd.endpoints.size() > 1 ? store_->ListFailedMembers(kStatusTimeout)
                                             : std::vector<std::string>();
  });
  const absl::StatusOr<store::ClusterStatePointer> state = ReadState(kStatusTimeout);
  const Duration remaining =
      std::chrono::floor<std::chrono::milliseconds>(deadline - os::ReadClock());
  NodeReplies replies =
      query_nodes(/*is_configured=*/false, std::max(remaining, kMinStatusTimeout));
  replies.merge(configured_replies.get());
  // Such a shard's call may have failed before etcd named its other address.
  const auto is_unanswered = [&](const std::string& name) {
    return replies.contains(name) && absl::IsUnavailable(replies.at(name).status());
  };
  std::vector<std::string> replaced_shards;
  if (const std::lock_guard lock(mutex_); state.ok()) {
    for (const auto& [name, address] : registered_addresses_) {
      if (is_unanswered(name)) replaced_shards.push_back(name);
    }
  }
  for (auto& [name, reply] :
       CallNodes(replaced_shards, {.path = "/v1/status", .timeout = kMinStatusTimeout})) {
    if (reply.ok()) replies.at(name) = std::move(reply);
  }
  ClusterStatus status = BuildClusterStatus(state, replies, member_probes.get());
  if (!status.IsInconsistent()) return status;

  std::this_thread::sleep_for(kInconsistencyDelay);
  std::vector<std::string> names;
  for (const ShardStatus& shard : status.shards) {
    if (shard.node.IsReachable()) names.push_back(shard.node.name);
  }
  NodeReplies new_replies = CallNodes(names, {.path = "/v1/status", .timeout = kStatusTimeout});
  new_replies.merge(replies);
  // etcd comes last, so a shard is ahead of it only if it has lost data.
  return BuildClusterStatus(state.ok() ? ReadState(kStatusTimeout) : state, new_replies,
                            status.failed_store_members);
}

}  // namespace shardnat::operations
