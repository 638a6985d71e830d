// /v1/sessions and /v1/whois.

#include "api/backend.h"
#include "api/paging.h"
#include "operations/address_list.h"
#include "operations/session_deletion.h"
#include "operations/session_history.h"
#include "operations/session_pages.h"
#include "operations/whois.h"

namespace shardnat::api {
namespace {

using nlohmann::json;

json SelectFields(const Schema& schema, const json& object) {
  json result;
  for (const Field& field : schema.fields) result[field.name] = object.value(field.name, json());
  return result;
}

absl::StatusOr<slice::SessionFilter> ParseSessionFilter(const Call& call) {
  slice::SessionFilter filter{.tenant = call.Find<TenantId>("tenant"),
                              .remote_port = call.Find<uint16_t>("remote_port")};
  RETURN_IF_ERROR(call.Parse("inside_address", ParseIpv4Address, filter.inside_address));
  RETURN_IF_ERROR(call.Parse("remote_address", ParseIpv4Address, filter.remote_address));
  RETURN_IF_ERROR(call.Parse("public", ParseEndpoint, filter.public_endpoint));
  return filter;
}

absl::StatusOr<Reply> HandleDeleteSessions(const Call& call) {
  ASSIGN_OR_RETURN(const slice::SessionFilter filter, ParseSessionFilter(call));
  ASSIGN_OR_RETURN(const auto deletion, DeleteSessions(call.backend.GetClient(), filter));
  return Reply{ToJson(deletion)};
}

absl::StatusOr<Reply> HandleListHistory(const Call& call) {
  flowlog::HistoryFilter filter{.tenant = call.Find<TenantId>("tenant")};
  flowlog::HistoryCursor cursor;
  RETURN_IF_ERROR(call.Parse("inside_address", ParseIpv4Address, filter.inside_address));
  RETURN_IF_ERROR(call.Parse("remote_address", ParseIpv4Address, filter.remote_address));
  RETURN_IF_ERROR(call.Parse("public_address", ParseIpv4Address, filter.public_address));
  RETURN_IF_ERROR(call.Parse("from", operations::ParseFirstMoment, cursor.end_time));
  RETURN_IF_ERROR(call.Parse("to", operations::ParseLastMoment, filter.latest_start_time));
  if (!call.Parse("cursor", operations::ParseHistoryCursor, cursor).ok()) return MakeCursorError();
  ASSIGN_OR_RETURN(const operations::SessionHistoryPage page,
                   FetchHistoryPage(call.backend.GetClient(), &call.state, filter, cursor,
                                    call.Find<std::string>("from").has_value(), GetPageSize(call)));
  RETURN_IF_ERROR(page.completeness);
  json sessions = json::array();
  for (const flowlog::BindingRecord& session : page.sessions)
    sessions.push_back(operations::DescribeEndedSession(session));
  return Reply{
      {{"sessions", std::move(sessions)},
       {"next_cursor", page.next_cursor ? json(operations::ToString(*page.next_cursor)) : json()}}};
}

absl::StatusOr<Reply> HandleListSessions(const Schema& session_schema, const Call& call) {
  ASSIGN_OR_RETURN(const slice::SessionFilter filter, ParseSessionFilter(call));
  operations::SessionCursor cursor;
  if (!call.Parse("cursor", operations::ParseSessionCursor, cursor).ok()) return MakeCursorError();
  ASSIGN_OR_RETURN(
      const operations::SessionListPage page,
      FetchSessionPage(call.backend.GetClient(), call.state, filter, cursor, GetPageSize(call)));
  json sessions = json::array();
  for (const json& session : page.sessions)
    sessions.push_back(SelectFields(session_schema, session));
  return Reply{{{"sessions", std::move(sessions)},
                {"next_cursor", page.next_cursor ? json(ToString(*page.next_cursor)) : json()}}};
}

absl::StatusOr<Reply> HandleWhois(const Schema& binding_schema, const Call& call) {
  operations::WhoisSubject subject;
  RETURN_IF_ERROR(call.Parse("public", operations::ParseWhoisSubject, subject));
  const auto* address = std::get_if<Ipv4Address>(&subject);
  const auto time = call.Find<std::string>("at");
  ASSIGN_OR_RETURN(const json answer,
                   address != nullptr
                       ? operations::FindAddressHolder(call.state, *address, time)
                       : FindBinding(call.backend.GetClient(), std::get<Endpoint>(subject), time));
  const auto reasons = answer.at("reasons").get<std::vector<std::string>>();
  if (reasons.empty()) return Reply{SelectFields(binding_schema, answer)};
  return MakeError(absl::StatusCode::kUnavailable, "{}", fmt::join(reasons, "; "));
}

Schema MakeEndedSessionSchema(const Field& public_endpoint) {
  constexpr Presence kOptional = Presence::kOptional;
  return {"EndedSession",
          {MakeTenantField("tenant", "The tenant's number."),
           {"vm", Type::kInteger, "The VM's number."},
           {"protocol", Type::kString, "tcp, udp or icmp."},
           {"inside", Type::kString, "The VM's ADDRESS:PORT."},
           {"remote", Type::kString, "The server's ADDRESS:PORT, if it was logged.", kOptional},
           public_endpoint,
           {"start_time", Type::kString, "RFC 3339."},
           {"end_time", Type::kString, "RFC 3339."},
           {"end_reason", Type::kString,
            "closed, idle_timeout, vm_unreachable, vm_detached, deleted, abandoned or unknown."}}};
}

Schema MakeBindingSchema(const Field& subject) {
  constexpr Presence kOptional = Presence::kOptional;
  return {
      "Binding",
      {subject,
       {"result", Type::kString,
        "bound, released for an address, or unbound with the other fields null."},
       MakeTenantField("tenant", "The tenant's number.", kOptional),
       {"vm", Type::kInteger, "The VM's number.", kOptional},
       {"protocol", Type::kString, "tcp, udp or icmp.", kOptional},
       {"inside_address", Type::kString, "The VM's address.", kOptional},
       {"inside_port", Type::kInteger, "The VM's port.", kOptional},
       {"remote", Type::kString, "The server's ADDRESS:PORT, if it is known.", kOptional},
       {"start_time", Type::kString, "RFC 3339.", kOptional},
       {"end_time", Type::kString, "RFC 3339, if the session is known to have ended.", kOptional}}};
}

}  // namespace

std::vector<Route> ListSessionRoutes() {
  constexpr Presence kOptional = Presence::kOptional;
  const Field public_endpoint = {"public", Type::kString, "The public ADDRESS:PORT."};
  static const Schema kSession = {
      "Session",
      {MakeTenantField("tenant", "The tenant's number."),
       {"vm", Type::kInteger, "The VM's number."},
       {"protocol", Type::kString, "tcp, udp or icmp."},
       {"inside", Type::kString, "The VM's ADDRESS:PORT."},
       {"remote", Type::kString, "The server's ADDRESS:PORT."},
       public_endpoint,
       {"age_s", Type::kInteger, "Seconds since its start."},
       {"idle_s", Type::kInteger, "Seconds since its last packet."},
       {"idle_timeout_s", Type::kNumber, "The value of idle_s at which it ends."}}};
  static const Schema kPage = MakePageSchema("sessions", kSession);
  const Field subject = {"public", Type::kString,
                         "The public ADDRESS:PORT, or a dedicated ADDRESS."};
  static const Schema kEndedSession = MakeEndedSessionSchema(public_endpoint);
  static const Schema kHistoryPage = MakePageSchema("sessions", kEndedSession);
  static const Schema kDeletion = {
      "SessionDeletion",
      {{"deleted_count", Type::kInteger, "The sessions that this call has ended."},
       {"is_lower_bound", Type::kBoolean,
        "A request to a shard was repeated, so deleted_count may be too low. Absent if false.",
        kOptional},
       {"unconfirmed_count", Type::kInteger,
        "The matching sessions that an unreachable former replica may still translate, until its "
        "lease ends or is returned. Absent if there are none.",
        kOptional}}};
  const Field inside_address = {"inside_address", Type::kString, "Only from this address.",
                                kOptional};
  const Field remote_address = {"remote_address", Type::kString, "Only to this address.",
                                kOptional};
  const Field remote_port = {"remote_port", Type::kInteger, "Only to this port.", kOptional, 1,
                             UINT16_MAX};
  static const Schema kBinding = MakeBindingSchema(subject);
  return {
      {.method = "GET",
       .path = "/v1/sessions",
       .name = "listSessions",
       .summary = "List live sessions; a page can be short or empty before the last",
       .scope = "sessions:read",
       .allows_tenants = true,
       .parameters = AddPagingParameters(
           {MakeTenantFilter(),
            inside_address,
            remote_address,
            remote_port,
            {"public", Type::kString, "Only the one with this public ADDRESS:PORT.", kOptional}}),
       .response = &kPage,
       .handle = std::bind_front(HandleListSessions, std::cref(kSession))},
      {.method = "DELETE",
       .path = "/v1/sessions",
       .name = "deleteSessions",
       .summary = "End a tenant's sessions",
       .scope = "sessions:write",
       .parameters = {MakeTenantField("tenant", "The tenant's number."), inside_address,
                      remote_address, remote_port},
       .response = &kDeletion,
       .handle = HandleDeleteSessions},
      {.method = "GET",
       .path = "/v1/sessions/history",
       .name = "listEndedSessions",
       .summary = "List ended sessions by their end; a page can be short or empty before the last",
       .scope = "sessions:read",
       .allows_tenants = true,
       .parameters = AddPagingParameters(
           {MakeTenantFilter(),
            inside_address,
            remote_address,
            {"public_address", Type::kString, "Only on this public address.", kOptional},
            {"from", Type::kString,
             "Only those that ended at or after this time: RFC 3339 or Unix seconds.", kOptional},
            {"to", Type::kString, "Only those that started by this time.", kOptional}}),
       .response = &kHistoryPage,
       .handle = HandleListHistory},
      {.method = "GET",
       .path = "/v1/whois",
       .name = "getBinding",
       .summary = "Show which tenant and VM use or used a public endpoint",
       .scope = "whois:read",
       .parameters = {subject,
                      {"at", Type::kString,
                       "Search the flow logs for this time: RFC 3339 or Unix seconds.", kOptional}},
       .response = &kBinding,
       .handle = std::bind_front(HandleWhois, std::cref(kBinding))},
  };
}

}  // namespace shardnat::api
