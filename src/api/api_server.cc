#include "api/api_server.h"

#include "admin/json.h"
#include "api/audit_log.h"
#include "api/tokens.h"
#include "metrics/exposition.h"
#include "os/clock.h"

namespace shardnat::api {
namespace {

using admin::HttpContent;
using admin::HttpRequest;

// An attach to a silent host occupies a thread for over a second.
constexpr admin::HttpLimits kLimits = {.body_bytes = 16 << 10,
                                       .connection_count = 512,
                                       .handler_thread_count = 256,
                                       .keeps_connections_by_default = true};
// For the tokens of tenants and hosts, which are not trusted.
constexpr size_t kMaxUntrustedCallCount = 64;
constexpr size_t kMaxCallCountPerUntrustedToken = 4;

constexpr int kHttpCreated = 201;
constexpr int kHttpNoContent = 204;

bool IsPublic(const HttpRequest& request) {
  return request.method == "GET" && (request.path == "/v1/openapi.json" ||
                                     request.path == "/healthz" || request.path == "/readyz");
}

bool IsMetricsRequest(const HttpRequest& request) {
  return request.method == "GET" && request.path == "/metrics";
}

std::string DescribeTarget(const HttpRequest& request) {
  return fmt::format("{:.16} {:.64}", request.method, request.path);
}

int GetHttpStatus(const absl::StatusOr<HttpContent>& response) {
  return response.ok() ? response->status : admin::GetHttpStatusCode(response.status());
}

// A node's refusal of the API's own credentials says nothing about those of the caller.
absl::Status TranslateBackendError(const absl::Status& error) {
  const bool concerns_backend = admin::IsCredentialError(error) || absl::IsUnimplemented(error);
  return concerns_backend ? absl::UnavailableError(error.message()) : error;
}

}  // namespace

ApiServer::ApiServer(ApiConfig config, std::unique_ptr<operations::OperatorClient> client)
    : config_(std::move(config)),
      openapi_text_(admin::FormatJson(DescribeRoutes(), 2)),
      backend_(std::move(client)),
      listener_({std::bind_front(&ApiServer::CheckAccess, this),
                 std::bind_front(&ApiServer::HandleRequest, this), "Bearer",
                 std::bind_front(&ApiServer::RecordRefusal, this)},
                kLimits) {}

absl::StatusOr<std::unique_ptr<ApiServer>> ApiServer::Start(const ApiConfig& config) {
  ASSIGN_OR_RETURN(auto client, operations::OperatorClient::Open(config.operator_directory));
  RETURN_IF_ERROR(AppendAuditEntry(config.audit_log, {{"event", "start"}}));
  std::unique_ptr<ApiServer> server(new ApiServer(config, std::move(client)));
  ASSIGN_OR_RETURN(server->port_,
                   server->listener_.ListenOnEndpoint(config.listen, config.tls_files));
  return server;
}

// A caller without a token gets no thread and no line in the audit log.
absl::Status ApiServer::CheckAccess(const HttpRequest& request) {
  if (IsPublic(request)) return absl::OkStatus();
  const absl::StatusOr<store::ClusterStatePointer> state = backend_.GetState();
  absl::Status status =
      state.ok() ? Authenticate(**state, request.authorization).status() : state.status();
  if (!status.ok()) metrics_.RecordRequest("none", admin::GetHttpStatusCode(status), 0s);
  return status;
}

ApiServer::Response ApiServer::HandleRequest(const HttpRequest& request) {
  if (IsPublic(request)) {
    if (request.path == "/readyz") RETURN_IF_ERROR(backend_.GetState().status());
    return HttpContent{admin::kJsonContentType,
                       request.path.ends_with(".json") ? openapi_text_ : "{}"};
  }
  const absl::StatusOr<store::ClusterStatePointer> current = backend_.WaitForOwnWrites();
  ASSIGN_OR_RETURN(const store::ClusterStatePointer state,
                   current.ok() ? current : backend_.GetState());
  ASSIGN_OR_RETURN(const store::TokenRecord* token, Authenticate(*state, request.authorization));
  nlohmann::json entry = CreateAuditEntry(request, *token);
  Response response =
      current.ok() ? DispatchRequest(request, *state, *token, entry) : current.status();
  const absl::Status audit_status =
      WriteResponseEntry(std::move(entry), GetHttpStatus(response), response.status());
  // A write that has applied has its first entry, and its caller must learn the result.
  // The metrics are how an operator learns that the log fails.
  if (request.method != "GET" || IsMetricsRequest(request)) return response;
  return audit_status.ok() ? response : audit_status;
}

void ApiServer::RecordRefusal(const HttpRequest& request, int http_status,
                              const absl::Status& error) {
  const absl::StatusOr<store::ClusterStatePointer> state = backend_.GetState();
  if (IsPublic(request) || !state.ok()) return;
  if (const auto token = Authenticate(**state, request.authorization); token.ok()) {
    WriteResponseEntry(CreateAuditEntry(request, **token), http_status, error).IgnoreError();
  }
}

nlohmann::json ApiServer::CreateAuditEntry(const HttpRequest& request,
                                           const store::TokenRecord& token) {
  const Route* route = FindRoute(request);
  return {{"request", ++request_count_},
          {"token", token.name},
          {"source", ToString(request.source_address)},
          {"operation", route != nullptr ? std::string(route->name) : DescribeTarget(request)}};
}

absl::Status ApiServer::WriteResponseEntry(nlohmann::json entry, int http_status,
                                           const absl::Status& error) {
  entry.update({{"event", "response"}, {"status", http_status}});
  if (!error.ok()) entry["error"] = std::string(error.message());
  return WriteAuditEntry(entry);
}

ApiServer::Response ApiServer::DispatchRequest(const HttpRequest& request,
                                               const store::ClusterState& state,
                                               const store::TokenRecord& token,
                                               nlohmann::json& audit_entry) {
  if (IsMetricsRequest(request)) {
    RETURN_IF_ERROR(CheckScope(token, kMetricsScope));
    return HttpContent{metrics::kContentType, metrics_.Format()};
  }
  const Route* route = FindRoute(request);
  if (route == nullptr) {
    return MakeError(absl::StatusCode::kNotFound, "there is no operation {}; see /v1/openapi.json",
                     DescribeTarget(request));
  }
  const Time start_time = os::ReadClock();
  Response response;
  try {
    response = CallRoute(*route, request, state, token, audit_entry);
  } catch (const nlohmann::json::exception& error) {
    response = MakeError(absl::StatusCode::kInternal, "a node's reply is malformed: {:.300}",
                         error.what());
  }
  metrics_.RecordRequest(route->name, GetHttpStatus(response), os::ReadClock() - start_time);
  return response;
}

ApiServer::Response ApiServer::CallRoute(const Route& route, const HttpRequest& request,
                                         const store::ClusterState& state,
                                         const store::TokenRecord& token,
                                         nlohmann::json& audit_entry) {
  RETURN_IF_ERROR(CheckRouteAccess(token, route));
  ASSIGN_OR_RETURN(nlohmann::json arguments, ParseArguments(route, request));
  audit_entry["arguments"] = arguments;
  if (route.body != nullptr) {
    for (const Field& field : route.body->fields) {
      if (field.is_secret) audit_entry["arguments"].erase(field.name);
    }
  }
  RETURN_IF_ERROR(RestrictToTenant(token, arguments));
  const Call call{backend_, state, token, arguments};
  if (route.authorize) RETURN_IF_ERROR(route.authorize(call));
  ASSIGN_OR_RETURN(const std::shared_ptr<void> slot, AcquireSlot(token));
  if (route.method != "GET") {
    audit_entry["event"] = "request";
    RETURN_IF_ERROR(WriteAuditEntry(audit_entry));
  }
  const absl::StatusOr<Reply> reply = route.handle(call);
  if (!reply.ok()) return TranslateBackendError(reply.status());
  if (route.response == nullptr) return HttpContent{.status = kHttpNoContent};
  HttpContent content{admin::kJsonContentType, admin::FormatJson(reply->body)};
  if (reply->is_created) content.status = kHttpCreated;
  return content;
}

absl::Status ApiServer::WriteAuditEntry(const nlohmann::json& entry) {
  const absl::Status status = AppendAuditEntry(config_.audit_log, entry);
  if (status.ok()) return absl::OkStatus();
  metrics_.RecordAuditFailure();
  return MakeError(absl::StatusCode::kUnavailable, "cannot write the audit log: {}",
                   std::string(status.message()));
}

absl::StatusOr<std::shared_ptr<void>> ApiServer::AcquireSlot(const store::TokenRecord& token) {
  if (!token.tenant && !token.host) return std::shared_ptr<void>();
  const std::lock_guard lock(slot_mutex_);
  if (slot_users_.size() >= kMaxUntrustedCallCount ||
      slot_users_.count(token.id) >= kMaxCallCountPerUntrustedToken) {
    return absl::ResourceExhaustedError("too many requests at once; repeat this one");
  }
  return std::shared_ptr<void>(nullptr, [this, slot = slot_users_.insert(token.id)](void*) {
    const std::lock_guard release_lock(slot_mutex_);
    slot_users_.erase(slot);
  });
}

}  // namespace shardnat::api
