// /v1/usage and /v1/tenants/ID/usage.

#include "api/backend.h"
#include "api/paging.h"
#include "operations/usage.h"

namespace shardnat::api {
namespace {

using nlohmann::json;
using operations::FormatMinute;

absl::StatusOr<Reply> HandleGetUsage(const Call& call) {
  usage::Period period = {0, UINT32_MAX};
  RETURN_IF_ERROR(call.Parse("from", operations::ParseStartMinute, period.start));
  RETURN_IF_ERROR(call.Parse("to", operations::ParseEndMinute, period.end));
  const TenantId tenant = call.arguments.at("tenant");
  ASSIGN_OR_RETURN(
      const operations::UsageTotals totals,
      SumUsage(call.backend.GetClient(), call.state, tenant, period, /*lists_vms=*/false));
  if (totals.gaps.empty()) return Reply{ToJson(tenant, totals)};
  return operations::MakeIncompleteUsageError(totals.gaps);
}

absl::StatusOr<Reply> HandleListUsage(const Call& call) {
  operations::UsageCursor cursor = {call.Find<usage::Minute>("interval_minutes").value_or(1)};
  usage::Minute& start = cursor.next_key.interval_start;
  RETURN_IF_ERROR(call.Parse("from", operations::ParseStartMinute, start));
  start -= start % cursor.interval_length;
  if (!call.Parse("cursor", operations::ParseUsageCursor, cursor).ok()) return MakeCursorError();
  ASSIGN_OR_RETURN(
      const operations::UsagePage page,
      FetchUsagePage(call.backend.GetClient(), call.state, call.Find<TenantId>("tenant"), cursor,
                     GetPageSize(call), /*skips_expired=*/!call.arguments.contains("cursor")));
  json records = json::array();
  for (const auto& [key, counts] : page.records) {
    records.emplace_back(operations::ToJson(counts))
        .update({{"from", FormatMinute(key.interval_start)},
                 {"to", FormatMinute(key.interval_start + cursor.interval_length)},
                 {"tenant", key.vm.tenant},
                 {"vm", key.vm.vm}});
  }
  const std::string next_cursor = ToString(page.next_cursor);
  return Reply{{{"records", std::move(records)},
                {"next_cursor", page.is_last ? json() : json(next_cursor)},
                {"resume_cursor", next_cursor}}};
}

std::vector<Field> ListUsageFields(Field other_field) {
  return {MakeTenantField("tenant", "The tenant's number."),
          {"from", Type::kString, "The start of the period, in RFC 3339."},
          {"to", Type::kString, "Its end, which is excluded."},
          {"outbound_bytes", Type::kInteger, "Of whole IP packets from VMs."},
          {"inbound_bytes", Type::kInteger, "Of whole IP packets to VMs."},
          {"outbound_packets", Type::kInteger, "From VMs."},
          {"inbound_packets", Type::kInteger, "To VMs."},
          std::move(other_field)};
}

}  // namespace

std::vector<Route> ListUsageRoutes() {
  constexpr Presence kOptional = Presence::kOptional;
  const Field from = {"from", Type::kString,
                      "RFC 3339 or Unix seconds, rounded down. By default the oldest usage.",
                      kOptional};
  static const Schema kTotals = {
      "Usage",
      ListUsageFields({"silent_shards", Type::kStrings,
                       "The shards that did not answer. Their last counts go to a later period."})};
  static const Schema kRecord = {"UsageRecord",
                                 ListUsageFields({"vm", Type::kInteger, "The VM's number."})};
  static const Schema kPage = [] {
    Schema page = MakePageSchema("records", kRecord);
    page.fields.push_back({"resume_cursor", Type::kString,
                           "Like next_cursor, but never null: later records follow it."});
    return page;
  }();
  return {
      {.method = "GET",
       .path = "/v1/tenants/{tenant}/usage",
       .name = "getUsage",
       .summary = "Sum a tenant's bytes and packets over whole minutes",
       .scope = "usage:read",
       .allows_tenants = true,
       .parameters = {MakeTenantField("tenant", "The tenant's number."),
                      from,
                      {"to", Type::kString, "Excluded, and rounded up. By default now.",
                       kOptional}},
       .response = &kTotals,
       .handle = HandleGetUsage},
      {.method = "GET",
       .path = "/v1/usage",
       .name = "listUsage",
       .summary =
           "List each VM's bytes and packets in the intervals that are complete, oldest first",
       .scope = "usage:read",
       .allows_tenants = true,
       .parameters = AddPagingParameters(
           {MakeTenantFilter(),
            from,
            {"interval_minutes", Type::kInteger, "By default 1. A cursor overrides this and from.",
             kOptional, 1, usage::kMinutesPerDay}}),
       .response = &kPage,
       .handle = HandleListUsage},
  };
}

}  // namespace shardnat::api
