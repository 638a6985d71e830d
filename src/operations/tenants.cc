#include "operations/tenants.h"

#include <algorithm>

#include "base/status.h"
#include "operations/shard_confirmation.h"
#include "store/actions.h"
#include "store/keys.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;

constexpr size_t kMaxRankedCount = 10;
constexpr size_t kTenantsPerTransaction = 100;  // etcd allows 128 operations.
constexpr Duration kScanTimeout = 3s;
constexpr Duration kStoreTimeout = 5s;
constexpr Duration kChangeTimeout = 10s;

// The keys are JSON objects.
using CountsByKey = std::map<json, uint64_t>;

// Returns the keys with the largest counts, each extended by the field `count_name`.
json RankCounts(const CountsByKey& counts, const char* count_name) {
  std::vector<std::pair<json, uint64_t>> entries(counts.begin(), counts.end());
  std::stable_sort(entries.begin(), entries.end(),
                   [](const auto& left, const auto& right) { return left.second > right.second; });
  entries.resize(std::min(entries.size(), kMaxRankedCount));
  json ranking = json::array();
  for (auto& [key, count] : entries) {
    key[count_name] = count;
    ranking.push_back(key);
  }
  return ranking;
}

store::TenantSettings GetStoredSettings(const store::ClusterState& state, TenantId tenant) {
  const store::TenantRecord* record = state.tenants.Find(tenant);
  return record != nullptr ? record->settings : store::TenantSettings();
}

store::Transaction PlanSessionCap(const store::ClusterState& state,
                                  std::span<const TenantId> tenants, uint64_t session_cap) {
  store::Transaction all;
  for (const TenantId tenant : tenants) {
    store::TenantSettings settings = GetStoredSettings(state, tenant);
    settings.session_cap = session_cap;
    const store::Transaction one = store::PlanTenantSettings(state, tenant, settings);
    all.conditions.insert(all.conditions.end(), one.conditions.begin(), one.conditions.end());
    all.writes.insert(all.writes.end(), one.writes.begin(), one.writes.end());
  }
  return all;
}

std::map<SliceId, Epoch> GetOwnedEpochs(const absl::StatusOr<json>& reply) {
  std::map<SliceId, Epoch> epochs;
  if (!reply.ok()) return epochs;
  for (size_t index = 0; index < reply->at("epochs").size(); ++index) {
    epochs[reply->at("slices").at(index).get<SliceId>()] = reply->at("epochs").at(index);
  }
  return epochs;
}

// Replaces the reply of each shard that has reported a slice of which another has a later epoch,
// by its reply to `request` without that slice.
NodeReplies ExcludeDeposedOwners(OperatorClient& client, NodeReplies replies,
                                 admin::Request request) {
  std::map<SliceId, Epoch> latest_epochs;
  for (const auto& [name, reply] : replies) {
    for (const auto& [slice, epoch] : GetOwnedEpochs(reply)) {
      latest_epochs[slice] = std::max(latest_epochs[slice], epoch);
    }
  }
  for (auto& [name, reply] : replies) {
    std::vector<SliceId> excluded_slices;
    for (const auto& [slice, epoch] : GetOwnedEpochs(reply)) {
      if (epoch < latest_epochs[slice]) excluded_slices.push_back(slice);
    }
    if (excluded_slices.empty()) continue;
    request.body["excluded_slices"] = excluded_slices;
    reply = client.CallNode(name, request);
  }
  return replies;
}

}  // namespace

TenantList CollectTenantUsage(OperatorClient& client, std::span<const std::string> shards) {
  TenantList list;
  const NodeReplies replies = ExcludeDeposedOwners(
      client, client.CallNodes(shards, {.path = "/v1/tenants", .timeout = kStatusTimeout}),
      {.path = "/v1/tenants/usage", .timeout = kStatusTimeout});
  for (const auto& [name, reply] : replies) {
    if (!reply.ok()) continue;
    for (const json& slice : reply->at("slices"))
      list.reporting_shards[slice.get<SliceId>()] = name;
    std::map<TenantId, CounterMap>& refusals = list.refusals_by_shard[name];
    for (const json& tenant : reply->at("tenants")) {
      const auto id = tenant.at("id").get<TenantId>();
      TenantUsage& usage = list.tenants[id];
      if (tenant.contains("session_cap"))
        usage.settings.session_cap = tenant["session_cap"].get<uint64_t>();
      usage.session_count += tenant.at("session_count").get<uint64_t>();
      usage.quarantined_port_count += tenant.at("quarantined_port_count").get<uint64_t>();
      auto refused = tenant.at("refused").get<CounterMap>();
      AddCounters(refused, usage.refused);
      if (!refused.empty()) refusals[id] = std::move(refused);
    }
  }
  return list;
}

absl::StatusOr<TenantList> ListTenants(OperatorClient& client) {
  ASSIGN_OR_RETURN(const store::ClusterStatePointer state,
                   client.ReadStateWithTenants(kStoreTimeout));
  TenantList list = CollectTenantUsage(client, client.ListNodes("shard-"));
  for (const auto& [id, record] : state->tenants) list.tenants[id].settings = record.settings;
  if (!state->map) return list;
  for (const placement::SliceEntry& slice : state->map->slices()) {
    if (!list.reporting_shards.contains(slice.id)) {
      list.unreachable_slices.push_back(ToString(slice.prefix));
    }
  }
  return list;
}

json RankTenantSources(OperatorClient& client, TenantId tenant) {
  CountsByKey vms;
  CountsByKey destinations;
  CountsByKey refusals;
  std::vector<std::string> unranked_shards;
  const admin::Request request{"/v1/tenants/sources", {{"tenant", tenant}}, kScanTimeout};
  const NodeReplies replies = ExcludeDeposedOwners(
      client, client.OmitRetiredShards(client.CallNodes(client.ListNodes("shard-"), request)),
      request);
  for (const auto& [name, reply] : replies) {
    if (!reply.ok()) {
      unranked_shards.push_back(name);
      continue;
    }
    for (const auto& [vm, count] : reply->at("sessions_by_vm").get<CounterMap>()) {
      vms[json{{"vm", vm}}] += count;
    }
    for (const auto& [remote, count] : reply->at("sessions_by_destination").get<CounterMap>()) {
      destinations[json{{"destination", remote}}] += count;
    }
    for (json source : reply->at("refusal_sources")) {
      const uint64_t packet_count = source.at("packet_count");
      source.erase("packet_count");
      refusals[source] += packet_count;
    }
  }
  return {{"top_vms", RankCounts(vms, "session_count")},
          {"top_destinations", RankCounts(destinations, "session_count")},
          {"top_refusals", RankCounts(refusals, "packet_count")},
          {"unranked_shards", unranked_shards}};
}

absl::StatusOr<std::vector<std::string>> ChangeTenantSettings(
    OperatorClient& client, TenantId tenant,
    const std::function<void(store::TenantSettings&)>& change) {
  const auto plan_change = [&](const store::ClusterState& state) {
    store::TenantSettings settings = GetStoredSettings(state, tenant);
    change(settings);
    return store::PlanTenantSettings(state, tenant, settings);
  };
  ASSIGN_OR_RETURN(const auto state,
                   client.ApplyCheckedChange(plan_change, {store::GetTenantKey(tenant)}));
  const store::TenantRecord* record = state->tenants.Find(tenant);
  const uint64_t generation = record == nullptr ? 0 : record->generation;
  return WaitForGeneration(client, "/v1/tenants/generation", {{"tenant", tenant}}, generation);
}

absl::Status SetSessionCap(OperatorClient& client, std::span<const TenantId> tenants,
                           uint64_t session_cap) {
  while (!tenants.empty()) {
    const auto batch = tenants.first(std::min(tenants.size(), kTenantsPerTransaction));
    const auto plan = [&](const store::ClusterState& state) {
      return PlanSessionCap(state, batch, session_cap);
    };
    std::vector<std::string> keys;
    for (const TenantId tenant : batch) keys.push_back(store::GetTenantKey(tenant));
    RETURN_IF_ERROR(client.GetStore().ApplyChange(plan, kChangeTimeout, keys).status());
    tenants = tenants.subspan(batch.size());
  }
  return absl::OkStatus();
}

}  // namespace shardnat::operations
