#pragma once

// The table of operations. To add a resource, write a function that lists its routes, and add that
// to ListRoutes(). Checks of arguments and access, OpenAPI, metrics and the audit log then follow.

#include <fmt/format.h>

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "admin/http_listener.h"
#include "api/schema.h"
#include "base/status.h"
#include "store/access_records.h"
#include "store/cluster_state.h"

namespace shardnat::api {

class Backend;

// Grants every scope.
inline constexpr std::string_view kAdminScope = "admin";
inline constexpr std::string_view kMetricsScope = "metrics:read";
// Every host's token has this scope, and no other token does.
inline constexpr std::string_view kRegistrationScope = "hosts:register";

struct Call {
  Backend& backend;
  const store::ClusterState& state;  // As of the start of the call.
  const store::TokenRecord& token;
  // The checked parameters and fields of the body. With a tenant's token, a "tenant" is that one.
  const nlohmann::json& arguments;

  template <typename Value>
  std::optional<Value> Find(const std::string& name) const {
    const auto value = arguments.find(name);
    return value == arguments.end() ? std::nullopt : std::optional(value->get<Value>());
  }
  // Parses the string argument `name` into `target`, if it is present.
  template <typename Target, typename Value>
  absl::Status Parse(const std::string& name, absl::StatusOr<Value> (*parse)(std::string_view),
                     Target& target) const {
    if (!arguments.contains(name)) return absl::OkStatus();
    absl::StatusOr<Value> value = parse(arguments.at(name).get<std::string>());
    if (!value.ok())
      return MakeInvalidArgument("{}: {}", name, std::string(value.status().message()));
    target = *std::move(value);
    return absl::OkStatus();
  }
};

struct Reply {
  nlohmann::json body;  // Null for an operation without a response schema.
  bool is_created = false;
};

struct Route {
  std::string method;
  std::string path;  // A segment such as "{id}" is the parameter of that name.
  std::string name;  // The operationId.
  std::string summary;
  std::string scope;
  // Whether a tenant's token may call it. Such a route has the parameter "tenant", and returns
  // nothing of another tenant if that is given.
  bool allows_tenants = false;
  bool may_create = false;        // Whether Reply::is_created can be true.
  std::vector<Field> parameters;  // Those that `path` lacks are in the query string.
  const Schema* body = nullptr;
  const Schema* response = nullptr;
  // A check of the caller beyond its scope; may be empty.
  std::function<absl::Status(const Call&)> authorize;
  std::function<absl::StatusOr<Reply>(const Call&)> handle;

  bool HasPathParameter(const Field& field) const {
    return path.find("{" + field.name + "}") != std::string::npos;
  }
};

inline Field MakeTenantField(std::string name, std::string description,
                             Presence presence = Presence::kRequired) {
  return {std::move(name), Type::kInteger, std::move(description), presence, 0, UINT32_MAX};
}
inline Field MakeTenantFilter() {
  return MakeTenantField("tenant", "Only this tenant's.", Presence::kOptional);
}

// Each is defined in the file of its resource.
std::vector<Route> ListVmRoutes();
std::vector<Route> ListHostRoutes();
std::vector<Route> ListTenantRoutes();
std::vector<Route> ListAddressRoutes();
std::vector<Route> ListSessionRoutes();
std::vector<Route> ListUsageRoutes();
std::vector<Route> ListPolicyRoutes();

const std::vector<Route>& ListRoutes();

// The scopes that can be given to a token, or to a tenant's token.
std::set<std::string> ListScopes(bool is_for_tenant);

// Returns null if no route has the method and path of `request`.
const Route* FindRoute(const admin::HttpRequest& request);

// Returns the checked parameters and fields of the body, in one object.
absl::StatusOr<nlohmann::json> ParseArguments(const Route& route,
                                              const admin::HttpRequest& request);

// The OpenAPI 3.0 description of ListRoutes().
nlohmann::json DescribeRoutes();

}  // namespace shardnat::api
