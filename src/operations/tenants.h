#pragma once

// Changes tenants' settings, and adds up their usage over the shards.

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "operations/operator_client.h"

namespace shardnat::operations {

struct TenantUsage {
  store::TenantSettings settings;
  uint64_t session_count = 0;
  uint64_t quarantined_port_count = 0;
  CounterMap
      refused;  // First packets by reason, as the slices' current replicas have counted them.
};

struct TenantList {
  // The tenants that have settings, ports or refusals.
  std::map<TenantId, TenantUsage> tenants;
  // The prefixes of the slices whose owner did not answer, so that their usage is missing.
  std::vector<std::string> unreachable_slices;
  std::map<SliceId, std::string> reporting_shards;  // The source of each slice's usage.
  // The terms of each TenantUsage::refused, with an entry for each shard that has answered.
  std::map<std::string, std::map<TenantId, CounterMap>> refusals_by_shard;
};

// Asks only `shards`, so it works without etcd. Returns the tenants that have ports or refusals,
// with no setting but the session cap, and no `unreachable_slices`.
TenantList CollectTenantUsage(OperatorClient& client, std::span<const std::string> shards);

// Fails if etcd does not answer.
absl::StatusOr<TenantList> ListTenants(OperatorClient& client);

// Returns the arrays "top_vms", "top_destinations" and "top_refusals", each in descending order of
// its counts. It scans every session table, so it takes longer than ListTenants(). The array
// "unranked_shards" names the shards that did not answer in time.
nlohmann::json RankTenantSources(OperatorClient& client, TenantId tenant);

// Applies `change` to the tenant's stored settings, and waits briefly until every reachable shard
// enforces the result. Returns the names of the shards that are not known to.
absl::StatusOr<std::vector<std::string>> ChangeTenantSettings(
    OperatorClient& client, TenantId tenant,
    const std::function<void(store::TenantSettings&)>& change);

// Stores one cap for many tenants, in few transactions. Does not wait for the shards.
absl::Status SetSessionCap(OperatorClient& client, std::span<const TenantId> tenants,
                           uint64_t session_cap);

}  // namespace shardnat::operations
