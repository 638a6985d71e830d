#include "admin/access_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "admin/token.h"
#include "base/status.h"

namespace shardnat::admin {
namespace {

constexpr std::array<std::string_view, 3> kMonitoringPaths = {"/metrics", "/healthz", "/readyz"};

// Stops a web page from reaching a loopback listener through a DNS name of its own.
absl::Status CheckLoopbackHost(const HttpRequest& request) {
  const std::string host = request.host.substr(0, request.host.rfind(':'));
  const absl::StatusOr<Ipv4Address> address = ParseIpv4Address(host);
  if (host == "localhost" || (address.ok() && kLoopbackPrefix.Contains(*address))) {
    return absl::OkStatus();
  }
  return absl::PermissionDeniedError("without a token, the Host header must name loopback");
}

absl::StatusOr<std::string> ReadOptionalToken(const std::filesystem::path& path) {
  return path.empty() ? std::string() : ReadTokenFile(path);
}

}  // namespace

bool ServerOptions::ExposesToken() const {
  return endpoint.has_value() && !kLoopbackPrefix.Contains(endpoint->address) && !UsesTls();
}

absl::StatusOr<AccessCheck> CreateTcpAccessCheck(const ServerOptions& options) {
  ASSIGN_OR_RETURN(const std::string token, ReadOptionalToken(options.token_path));
  ASSIGN_OR_RETURN(const std::string monitoring_token,
                   ReadOptionalToken(options.monitoring_token_path));
  if (token.empty() && monitoring_token.empty()) {
    if (kLoopbackPrefix.Contains(options.endpoint->address)) return AccessCheck(CheckLoopbackHost);
    return MakeInvalidArgument("listening on {}, which is not loopback, requires a token file",
                               ToString(*options.endpoint));
  }
  if (token == monitoring_token) {
    return MakeInvalidArgument("the monitoring token in {} must differ from the admin token",
                               options.monitoring_token_path.native());
  }
  return AccessCheck([token, monitoring_token](const HttpRequest& request) {
    if (IsAuthorized(request.authorization, token)) return absl::OkStatus();
    if (!IsAuthorized(request.authorization, monitoring_token)) {
      return absl::UnauthenticatedError("the admin token is missing or wrong");
    }
    if (std::ranges::count(kMonitoringPaths, request.path) > 0) return absl::OkStatus();
    return MakeError(absl::StatusCode::kPermissionDenied, "the monitoring token permits only {}",
                     fmt::join(kMonitoringPaths, ", "));
  });
}

}  // namespace shardnat::admin
