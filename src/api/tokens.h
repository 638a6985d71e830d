#pragma once

// A token's text is "NAME.SECRET". etcd has only a hash of the secret.

#include <filesystem>
#include <string>

#include "api/route.h"
#include "etcd/client.h"

namespace shardnat::api {

// Stores `token`, of which only the name, scopes, tenant and host are read, and writes its text to
// the new file `path`. Fails if a token that is not revoked has the name.
absl::Status CreateToken(etcd::Client& store, store::TokenRecord token,
                         const std::filesystem::path& path);
// Succeeds if the token is revoked already.
absl::Status RevokeToken(etcd::Client& store, const std::string& name);

// `authorization` is the HTTP header. The result points into `state`.
absl::StatusOr<const store::TokenRecord*> Authenticate(const store::ClusterState& state,
                                                       const std::string& authorization);

absl::Status CheckScope(const store::TokenRecord& token, std::string_view scope);
// Checks the scope, and whether a tenant's token may call `route`.
absl::Status CheckRouteAccess(const store::TokenRecord& token, const Route& route);
// For a tenant's token, sets the argument "tenant", or fails if that names another tenant.
absl::Status RestrictToTenant(const store::TokenRecord& token, nlohmann::json& arguments);

}  // namespace shardnat::api
