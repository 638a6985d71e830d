#include "admin/server.h"

#include <algorithm>

#include "admin/access_check.h"
#include "admin/json.h"
#include "base/status.h"

namespace shardnat::admin {
namespace {

// Copying or printing a JSON value takes one stack frame for each level.
constexpr int kMaxJsonDepth = 32;

bool ExceedsDepth(const nlohmann::json& value, int max_depth) {
  if (!value.is_structured()) return false;
  return max_depth == 0 || std::any_of(value.begin(), value.end(), [&](const auto& child) {
           return ExceedsDepth(child, max_depth - 1);
         });
}

absl::StatusOr<nlohmann::json> ParseBody(const std::string& text) {
  nlohmann::json body = nlohmann::json::parse(text);
  if (!ExceedsDepth(body, kMaxJsonDepth)) return body;
  return MakeInvalidArgument("the request body has more than {} levels of nesting", kMaxJsonDepth);
}

}  // namespace

absl::Status ValidateServerOptions(const ServerOptions& options) {
  // A socket address has 108 bytes, and ShortenSocketPath() needs the rest for the directory.
  constexpr size_t kMaxSocketNameSize = 80;
  if (const size_t size = options.socket_path.filename().native().size();
      size > kMaxSocketNameSize) {
    return MakeInvalidArgument("admin.socket: the file name has {} bytes, expected at most {}",
                               size, kMaxSocketNameSize);
  }
  if (!options.endpoint.has_value()) return absl::OkStatus();
  RETURN_IF_ERROR(CreateTcpAccessCheck(options).status());
  return ValidateTlsFiles({options.certificate_path, options.key_path});
}

struct Server::Route {
  std::string method;
  std::string path;
  std::string content_type;
  std::function<absl::StatusOr<std::string>(const std::string& body)> handler;
};

Server::Server() = default;
Server::~Server() = default;

void Server::AddTextHandler(std::string path, std::string content_type, TextHandler handler) {
  routes_.push_back({"GET", std::move(path), std::move(content_type),
                     [handler = std::move(handler)](const std::string&) { return handler(); }});
}

void Server::AddQueryHandler(std::string path, QueryHandler handler) {
  AddTextHandler(std::move(path), kJsonContentType,
                 [handler = std::move(handler)]() -> absl::StatusOr<std::string> {
                   ASSIGN_OR_RETURN(const nlohmann::json result, handler());
                   return FormatJson(result);
                 });
}

void Server::AddCallHandler(std::string path, CallHandler handler) {
  routes_.push_back(
      {"POST", std::move(path), kJsonContentType,
       [handler = std::move(handler)](const std::string& body) -> absl::StatusOr<std::string> {
         ASSIGN_OR_RETURN(const nlohmann::json arguments, ParseBody(body));
         ASSIGN_OR_RETURN(const nlohmann::json result, handler(arguments));
         return FormatJson(result);
       }});
}

absl::StatusOr<HttpContent> Server::RouteRequest(const HttpRequest& request) const {
  const auto route = std::ranges::find_if(routes_, [&](const Route& candidate) {
    return candidate.method == request.method && candidate.path == request.path;
  });
  if (route == routes_.end()) {
    return MakeError(absl::StatusCode::kUnimplemented,
                     "no handler for {:.16} {:.64}; the node may run another version",
                     request.method, request.path);
  }
  // A browser does not send this content type to another origin without that origin's consent.
  if (request.method == "POST" && !request.content_type.starts_with("application/json")) {
    return absl::InvalidArgumentError("Content-Type must be application/json");
  }
  try {
    ASSIGN_OR_RETURN(std::string body, route->handler(request.body));
    return HttpContent{route->content_type, std::move(body)};
  } catch (const nlohmann::json::exception& error) {
    return MakeInvalidArgument("invalid request body: {:.300}", error.what());
  }
}

absl::Status Server::Start(const ServerOptions& options) {
  const auto add_listener = [&](AccessCheck check) -> HttpListener& {
    HttpService service{std::move(check), std::bind_front(&Server::RouteRequest, this)};
    return *listeners_.emplace_back(
        std::make_unique<HttpListener>(std::move(service), options.limits));
  };
  if (options.endpoint.has_value()) {
    ASSIGN_OR_RETURN(AccessCheck check, CreateTcpAccessCheck(options));
    const TlsFiles tls_files{options.certificate_path, options.key_path};
    ASSIGN_OR_RETURN(port_,
                     add_listener(std::move(check)).ListenOnEndpoint(*options.endpoint, tls_files));
  }
  if (options.socket_path.empty()) return absl::OkStatus();
  const auto allow_all = [](const HttpRequest&) { return absl::OkStatus(); };
  return add_listener(allow_all).ListenOnSocket(options.socket_path);
}

}  // namespace shardnat::admin
