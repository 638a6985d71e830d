// /v1/tenants: limits, timeouts and current counts.

#include <algorithm>

#include "api/backend.h"
#include "api/paging.h"
#include "operations/tenant_settings.h"

namespace shardnat::api {
namespace {

using operations::TenantList;
using store::TenantSettings;

TenantSettings FindTenantSettings(const store::ClusterState& state, TenantId tenant) {
  const store::TenantRecord* record = state.tenants.Find(tenant);
  return record != nullptr ? record->settings : TenantSettings();
}

bool HasAllSlices(const store::ClusterState& state, const TenantList& usage) {
  return std::ranges::all_of(state.slices, [&](const auto& entry) {
    return entry.second.removed || usage.reporting_shards.contains(entry.first);
  });
}

nlohmann::json DescribeTenant(const Call& call, const TenantList& usage, bool is_usage_known,
                              TenantId tenant) {
  const auto entry = usage.tenants.find(tenant);
  operations::TenantUsage tenant_usage;
  if (entry != usage.tenants.end()) tenant_usage = entry->second;
  tenant_usage.settings = FindTenantSettings(call.state, tenant);
  nlohmann::json result = ToJson(tenant, tenant_usage);
  if (!is_usage_known) {
    for (const char* key : {"session_count", "quarantined_port_count", "refused"})
      result[key] = nullptr;
  }
  return result;
}

absl::StatusOr<Reply> HandleListTenants(const Call& call) {
  const auto usage = call.backend.GetTenantUsage();
  std::vector<TenantId> ids;
  for (const auto& [id, record] : call.state.tenants) ids.push_back(id);
  for (const auto& [id, counts] : usage->tenants) ids.push_back(id);
  VisitAttachedVms(call.state, [&](const store::VmRecord& vm) { ids.push_back(vm.tenant); });
  if (const auto tenant = call.Find<TenantId>("tenant")) {
    std::erase_if(ids, [&](TenantId id) { return id != *tenant; });
  }
  const bool is_usage_known = HasAllSlices(call.state, *usage);
  return MakePage(call, "tenants", std::move(ids),
                  [&](TenantId id) { return DescribeTenant(call, *usage, is_usage_known, id); });
}

absl::StatusOr<Reply> HandleGetTenant(const Call& call) {
  const auto usage = call.backend.GetTenantUsage();
  return Reply{
      DescribeTenant(call, *usage, HasAllSlices(call.state, *usage), call.arguments.at("tenant"))};
}

absl::StatusOr<Reply> HandlePutTenant(const Call& call) {
  const auto tenant = call.arguments.at("tenant").get<TenantId>();
  TenantSettings settings;
  for (const auto& [name, field, description] : operations::kTenantLimits) {
    settings.*field = call.Find<uint64_t>(name);
  }
  for (const auto& [name, field, description] : operations::kTenantTimeouts) {
    if (const auto seconds = call.Find<double>(fmt::format("{}_s", name))) {
      settings.*field = std::chrono::round<Duration>(std::chrono::duration<double>(*seconds));
    }
  }
  ASSIGN_OR_RETURN(const auto pending_shards,
                   ChangeTenantSettings(call.backend.GetClient(), tenant,
                                        [&](TenantSettings& stored) { stored = settings; }));
  nlohmann::json result = operations::ToJson(tenant, settings);
  result["pending_shards"] = pending_shards;
  return Reply{std::move(result)};
}

// The fields of the settings, and then `other_fields`.
std::vector<Field> ListSettingFields(const std::vector<Field>& other_fields) {
  std::vector<Field> fields;
  fields.reserve(operations::kTenantLimits.size() + operations::kTenantTimeouts.size() +
                 other_fields.size());
  for (const auto& [name, field, description] : operations::kTenantLimits) {
    fields.push_back({name, Type::kInteger, fmt::format("{}. Null for no limit.", description),
                      Presence::kOptional, 0, operations::kMaxTenantLimit});
  }
  for (const auto& [name, field, description] : operations::kTenantTimeouts) {
    fields.push_back({fmt::format("{}_s", name), Type::kNumber,
                      fmt::format("{}, in seconds. Null for the default.", description),
                      Presence::kOptional, operations::kMinTenantTimeout / 1s,
                      nat::kMaxTimeout / 1s});
  }
  fields.insert(fields.end(), other_fields.begin(), other_fields.end());
  return fields;
}

}  // namespace

std::vector<Route> ListTenantRoutes() {
  const Field id = MakeTenantField("id", "The tenant's number.");
  const Field tenant = MakeTenantField("tenant", "The tenant's number.");
  const std::string unknown = " Null while a slice's owner does not answer.";
  static const Schema kSettings = {"TenantSettings", ListSettingFields({})};
  static const Schema kChange = {
      "TenantChange", ListSettingFields({id,
                                         {"pending_shards", Type::kStrings,
                                          "The shards that may not enforce the settings yet."}})};
  static const Schema kTenant = {
      "Tenant",
      ListSettingFields(
          {id,
           {"session_count", Type::kInteger, "Its sessions." + unknown, Presence::kOptional},
           {"quarantined_port_count", Type::kInteger,
            "The ports of its ended sessions that are not yet free." + unknown,
            Presence::kOptional},
           {"refused", Type::kCounters, "Its refused first packets by reason." + unknown,
            Presence::kOptional}})};
  static const Schema kPage = MakePageSchema("tenants", kTenant);
  return {
      {.method = "GET",
       .path = "/v1/tenants",
       .name = "listTenants",
       .summary = "List the tenants that have settings, VMs, ports or refusals",
       .scope = "tenants:read",
       .allows_tenants = true,
       .parameters = AddPagingParameters({MakeTenantFilter()}),
       .response = &kPage,
       .handle = HandleListTenants},
      {.method = "GET",
       .path = "/v1/tenants/{tenant}",
       .name = "getTenant",
       .summary = "Show a tenant's settings and counts",
       .scope = "tenants:read",
       .allows_tenants = true,
       .parameters = {tenant},
       .response = &kTenant,
       .handle = HandleGetTenant},
      {.method = "PUT",
       .path = "/v1/tenants/{tenant}",
       .name = "putTenant",
       .summary = "Replace all of a tenant's settings",
       .scope = "tenants:write",
       .parameters = {tenant},
       .body = &kSettings,
       .response = &kChange,
       .handle = HandlePutTenant},
  };
}

}  // namespace shardnat::api
