// /v1/sessions and /v1/whois.

#include "api/backend.h"
#include "api/paging.h"
#include "operations/address_list.h"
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

absl::StatusOr<Reply> HandleListSessions(const Schema& session_schema, const Call& call) {
  slice::SessionFilter filter{.tenant = call.Find<TenantId>("tenant")};
  RETURN_IF_ERROR(call.Parse("inside_address", ParseIpv4Address, filter.inside_address));
  RETURN_IF_ERROR(call.Parse("remote_address", ParseIpv4Address, filter.remote_address));
  RETURN_IF_ERROR(call.Parse("public", ParseEndpoint, filter.public_endpoint));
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
  if (address != nullptr) RETURN_IF_ERROR(CheckStoreIsComplete(call.state));
  const auto time = call.Find<std::string>("at");
  ASSIGN_OR_RETURN(const json answer,
                   address != nullptr
                       ? operations::FindAddressHolder(call.state, *address, time)
                       : FindBinding(call.backend.GetClient(), std::get<Endpoint>(subject), time));
  const auto reasons = answer.at("reasons").get<std::vector<std::string>>();
  if (reasons.empty()) return Reply{SelectFields(binding_schema, answer)};
  return MakeError(absl::StatusCode::kUnavailable, "{}", fmt::join(reasons, "; "));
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
  static const Schema kBinding = {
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
  return {
      {.method = "GET",
       .path = "/v1/sessions",
       .name = "listSessions",
       .summary = "List live sessions; a page can be short or empty before the last",
       .scope = "sessions:read",
       .allows_tenants = true,
       .parameters = AddPagingParameters(
           {MakeTenantFilter(),
            {"inside_address", Type::kString, "Only from this address.", kOptional},
            {"remote_address", Type::kString, "Only to this address.", kOptional},
            {"public", Type::kString, "Only the one with this public ADDRESS:PORT.", kOptional}}),
       .response = &kPage,
       .handle = std::bind_front(HandleListSessions, std::cref(kSession))},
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
