#include <algorithm>
#include <map>

#include "absl/container/flat_hash_map.h"
#include "admin/handlers/handlers.h"
#include "admin/handlers/slice_reader.h"
#include "base/status.h"

namespace shardnat::admin {
namespace {

using nlohmann::json;

// The VMs and the destinations with the most sessions that one shard reports.
constexpr size_t kMaxRankedCount = 100;

struct TenantTotals {
  uint64_t session_count = 0;
  uint64_t quarantined_port_count = 0;
  CounterMap refused;
};

struct OwnedSlices {
  std::vector<SliceId> ids;
  std::vector<Epoch> epochs;  // With which a caller can recognize a deposed owner.
};

absl::StatusOr<OwnedSlices> SelectOwnedSlices(server::ShardServer& node, const json& body) {
  const auto excluded_ids = body.value("excluded_slices", std::vector<SliceId>());
  OwnedSlices slices;
  for (int index = 0; index < node.GetWorkerCount(); ++index) {
    RETURN_IF_ERROR(node.RunOnWorker(index, [&](shard::ShardWorker& worker, Time) {
      for (const auto& [id, hosted] : worker.GetSlices()) {
        if (hosted->replica().GetRole() != replication::Role::kOwner ||
            std::ranges::count(excluded_ids, id) != 0) {
          continue;
        }
        slices.ids.push_back(id);
        slices.epochs.push_back(hosted->replica().GetRecord().epoch);
      }
    }));
  }
  return slices;
}

absl::Status AddRefusals(server::ShardServer& node, std::map<TenantId, TenantTotals>& totals) {
  for (int index = 0; index < node.GetWorkerCount(); ++index) {
    slice::TenantRefusals refusals;
    RETURN_IF_ERROR(node.RunOnWorker(
        index, [&](shard::ShardWorker& worker, Time) { refusals = worker.CountTenantRefusals(); }));
    for (const auto& [tenant, counts] : refusals) {
      CounterMap& refused = totals[tenant].refused;
      counts.AddTo(refused);
      std::erase_if(refused, [](const auto& entry) { return entry.second == 0; });
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<json> ListTenants(server::ShardServer& node, const json& body) {
  ASSIGN_OR_RETURN(const OwnedSlices slices, SelectOwnedSlices(node, body));
  std::map<TenantId, TenantTotals> totals_by_tenant;
  for (const SliceId id : slices.ids) {
    std::vector<slice::TenantStatus> statuses;
    RETURN_IF_ERROR(ReadOwnedSlice(
        node, id, [&](const slice::Slice& slice, Time) { statuses = slice.ListTenants(); }));
    for (const slice::TenantStatus& status : statuses) {
      TenantTotals& totals = totals_by_tenant[status.tenant];
      totals.session_count += status.ports.GetSessionCount();
      totals.quarantined_port_count += status.ports.quarantined_count;
    }
  }
  RETURN_IF_ERROR(AddRefusals(node, totals_by_tenant));
  store::ClusterStatePointer state;
  RETURN_IF_ERROR(node.RunOnWorker(
      0, [&](shard::ShardWorker& worker, Time) { state = worker.GetClusterState(); }));
  json tenants = json::array();
  for (const auto& [tenant, totals] : totals_by_tenant) {
    tenants.push_back({{"id", tenant},
                       {"session_count", totals.session_count},
                       {"quarantined_port_count", totals.quarantined_port_count},
                       {"refused", totals.refused}});
    const store::TenantRecord* record = state ? state->tenants.Find(tenant) : nullptr;
    if (record != nullptr && record->settings.session_cap) {
      tenants.back()["session_cap"] = *record->settings.session_cap;
    }
  }
  return json{{"slices", slices.ids}, {"epochs", slices.epochs}, {"tenants", std::move(tenants)}};
}

template <typename Key>
CounterMap SelectLargestCounts(const absl::flat_hash_map<Key, uint64_t>& counts) {
  std::vector<std::pair<uint64_t, Key>> entries;
  entries.reserve(counts.size());
  for (const auto& [key, count] : counts) entries.emplace_back(count, key);
  std::sort(entries.begin(), entries.end(), std::greater<>());
  entries.resize(std::min(entries.size(), kMaxRankedCount));
  CounterMap largest;
  for (const auto& [count, key] : entries) largest[ToString(key)] = count;
  return largest;
}

absl::StatusOr<json> RankSources(server::ShardServer& node, const json& body) {
  const auto tenant = body.at("tenant").get<TenantId>();
  absl::flat_hash_map<Ipv4Address, uint64_t> sessions_by_vm;
  absl::flat_hash_map<Endpoint, uint64_t> sessions_by_destination;
  json refusal_sources = json::array();
  ASSIGN_OR_RETURN(const OwnedSlices slices, SelectOwnedSlices(node, body));
  for (const SliceId id : slices.ids) {
    for (std::optional<nat::SessionId> cursor = 0; cursor;) {
      ASSIGN_OR_RETURN(const auto page, ReadSessions(node, id, {.tenant = tenant}, *cursor));
      for (const slice::SessionInfo& session : page.sessions) {
        ++sessions_by_vm[session.flow.inside.address];
        ++sessions_by_destination[session.flow.remote];
      }
      cursor = page.next_cursor;
    }
    slice::TenantStatus status;
    RETURN_IF_ERROR(ReadOwnedSlice(node, id, [&](const slice::Slice& slice, Time) {
      status = slice.GetTenantStatus(tenant);
    }));
    for (const slice::RefusalSource& source : status.refusal_sources) {
      refusal_sources.push_back({{"vm", ToString(source.inside_address)},
                                 {"destination", ToString(source.remote)},
                                 {"reason", GetName(source.reason)},
                                 {"packet_count", source.packet_count}});
    }
  }
  return json{{"slices", slices.ids},
              {"epochs", slices.epochs},
              {"sessions_by_vm", SelectLargestCounts(sessions_by_vm)},
              {"sessions_by_destination", SelectLargestCounts(sessions_by_destination)},
              {"refusal_sources", std::move(refusal_sources)}};
}

// The generation of the tenant's record that every worker has applied; 0 for none.
absl::StatusOr<json> GetAppliedGeneration(server::ShardServer& node, TenantId tenant) {
  uint64_t generation = UINT64_MAX;
  for (int index = 0; index < node.GetWorkerCount(); ++index) {
    store::ClusterStatePointer state;
    RETURN_IF_ERROR(node.RunOnWorker(
        index, [&](shard::ShardWorker& worker, Time) { state = worker.GetClusterState(); }));
    const store::TenantRecord* record = state ? state->tenants.Find(tenant) : nullptr;
    generation = std::min(generation, record == nullptr ? 0 : record->generation);
  }
  RETURN_IF_ERROR(node.SaveAppliedRecords());
  return json{{"generation", generation}};
}

}  // namespace

void AddTenantHandlers(Server& server, server::ShardServer& node) {
  server.AddQueryHandler("/v1/tenants", [&node] { return ListTenants(node, json::object()); });
  server.AddCallHandler("/v1/tenants/usage",
                        [&node](const json& body) { return ListTenants(node, body); });
  server.AddCallHandler("/v1/tenants/sources",
                        [&node](const json& body) { return RankSources(node, body); });
  server.AddCallHandler("/v1/tenants/generation", [&node](const json& body) {
    return GetAppliedGeneration(node, body.at("tenant"));
  });
}

}  // namespace shardnat::admin
