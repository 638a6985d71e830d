#include "api/route.h"

#include <curl/curl.h>

#include <algorithm>
#include <map>

#include "absl/strings/str_split.h"

namespace shardnat::api {
namespace {

using nlohmann::json;
using ParameterTexts = std::map<std::string, std::string>;

std::string DecodePercents(const std::string& text) {
  int size = 0;
  const std::unique_ptr<char, void (*)(void*)> decoded(
      curl_easy_unescape(nullptr, text.c_str(), static_cast<int>(text.size()), &size), curl_free);
  return {decoded.get(), static_cast<size_t>(size)};
}

// Returns the path's parameters, or nullopt if `path` is not one of `route`.
std::optional<ParameterTexts> MatchPath(const Route& route, const std::string& path) {
  const std::vector<std::string> patterns = absl::StrSplit(route.path, '/');
  const std::vector<std::string> segments = absl::StrSplit(path, '/');
  if (segments.size() != patterns.size()) return std::nullopt;
  ParameterTexts texts;
  for (size_t index = 0; index < segments.size(); ++index) {
    const std::string& pattern = patterns[index];
    if (pattern.starts_with('{')) {
      texts[pattern.substr(1, pattern.size() - 2)] = DecodePercents(segments[index]);
    } else if (pattern != segments[index]) {
      return std::nullopt;
    }
  }
  return texts;
}

}  // namespace

const std::vector<Route>& ListRoutes() {
  // Never destroyed, because a handler may still run when the process exits.
  static const auto* const routes = [] {
    auto* all = new std::vector<Route>();
    for (const auto list : {ListVmRoutes, ListHostRoutes, ListTenantRoutes, ListAddressRoutes,
                            ListSessionRoutes, ListUsageRoutes, ListPolicyRoutes}) {
      std::ranges::move(list(), std::back_inserter(*all));
    }
    return all;
  }();
  return *routes;
}

std::set<std::string> ListScopes(bool is_for_tenant) {
  std::set<std::string> scopes;
  if (!is_for_tenant) scopes = {std::string(kAdminScope), std::string(kMetricsScope)};
  for (const Route& route : ListRoutes()) {
    if (route.allows_tenants || !is_for_tenant) scopes.insert(route.scope);
  }
  scopes.erase(std::string(kRegistrationScope));
  return scopes;
}

const Route* FindRoute(const admin::HttpRequest& request) {
  const auto route = std::ranges::find_if(ListRoutes(), [&](const Route& candidate) {
    return candidate.method == request.method && MatchPath(candidate, request.path);
  });
  return route == ListRoutes().end() ? nullptr : &*route;
}

absl::StatusOr<json> ParseArguments(const Route& route, const admin::HttpRequest& request) {
  ParameterTexts texts = MatchPath(route, request.path).value_or(ParameterTexts());
  for (const absl::string_view item : absl::StrSplit(request.query, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(item, absl::MaxSplits('=', 1));
    if (!texts.emplace(DecodePercents(parts.first), DecodePercents(parts.second)).second) {
      return MakeInvalidArgument("the parameter '{:.64}' is given twice", parts.first);
    }
  }
  json arguments = json::object();
  for (const auto& [name, text] : texts) {
    const auto field = std::ranges::find(route.parameters, name, &Field::name);
    arguments[name] = field == route.parameters.end() ? json(text) : ParseParameter(*field, text);
  }
  RETURN_IF_ERROR(CheckFields(route.parameters, arguments));
  if (route.body == nullptr) return arguments;
  json body;
  try {
    body = json::parse(request.body);
  } catch (const json::exception& error) {
    return MakeInvalidArgument("the body is not JSON: {:.300}", error.what());
  }
  RETURN_IF_ERROR(CheckFields(route.body->fields, body));
  arguments.update(body);
  return arguments;
}

}  // namespace shardnat::api
