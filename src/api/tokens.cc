#include "api/tokens.h"

#include <fcntl.h>
#include <sodium.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "admin/token.h"
#include "etcd/key_transaction.h"
#include "operations/generation.h"
#include "os/file.h"

namespace shardnat::api {
namespace {

using store::TokenRecord;

constexpr size_t kMaxNameSize = 64;

// A secret has 256 random bits, so a fast hash without a salt suffices.
std::string ComputeHash(std::string_view text) {
  std::string hash(crypto_hash_sha256_BYTES, '\0');
  crypto_hash_sha256(reinterpret_cast<unsigned char*>(hash.data()),
                     reinterpret_cast<const unsigned char*>(text.data()), text.size());
  return hash;
}

// Part of the stored format.
store::TokenId GetTokenId(std::string_view name) {
  uint64_t id = 0;
  for (const char byte : ComputeHash(name).substr(0, sizeof(id))) {
    id = id << 8 | static_cast<uint8_t>(byte);
  }
  return store::TokenId{id};
}

absl::Status ValidateToken(const TokenRecord& token) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_';
  };
  if (token.name.empty() || token.name.size() > kMaxNameSize ||
      !std::ranges::all_of(token.name, is_allowed)) {
    return MakeInvalidArgument("the name '{:.80}' must have 1 to {} letters, digits, '-' or '_'",
                               token.name, kMaxNameSize);
  }
  if (token.host) {
    if (token.scopes.empty() && !token.tenant) return absl::OkStatus();
    return absl::InvalidArgumentError("a host's token can have neither a scope nor a tenant");
  }
  const std::set<std::string> scopes = ListScopes(token.tenant.has_value());
  if (!token.scopes.empty() && std::ranges::includes(scopes, token.scopes)) return absl::OkStatus();
  return MakeInvalidArgument("{} needs one or more of the scopes {}, but got [{}]",
                             token.tenant ? "a tenant's token" : "a token", fmt::join(scopes, ", "),
                             fmt::join(token.scopes, ", "));
}

}  // namespace

absl::Status CreateToken(etcd::Client& store, TokenRecord token,
                         const std::filesystem::path& path) {
  RETURN_IF_ERROR(ValidateToken(token));
  const std::string secret = admin::GenerateToken();
  token.id = GetTokenId(token.name);
  token.secret_hash = ComputeHash(secret);
  const auto plan = [&](etcd::KeyReader& reader) -> absl::StatusOr<store::Transaction> {
    const TokenRecord* current = reader.Read(GetTokenKey(token.id)).tokens.Find(token.id);
    if (current != nullptr && current->secret_hash == token.secret_hash)
      return store::Transaction();
    if (current != nullptr && !current->is_revoked) {
      return MakeError(absl::StatusCode::kAlreadyExists,
                       "the token {} exists; revoke it, or choose another name", current->name);
    }
    token.generation = operations::GetNextGeneration(current);
    return store::Transaction{.writes = {EncodeRecord(token)}};
  };
  // The file comes first, so that no stored token lacks its text.
  ASSIGN_OR_RETURN(const os::FileDescriptor file,
                   os::OpenFile(path, O_WRONLY | O_CREAT | O_EXCL, os::kPrivateFileMode));
  absl::Status status = os::WriteAll(file, token.name + "." + secret + "\n", path.native());
  if (status.ok()) status = ApplyKeyChange(store, plan).status();
  if (!status.ok()) unlink(path.c_str());
  return status;
}

absl::Status RevokeToken(etcd::Client& store, const std::string& name) {
  const store::TokenId id = GetTokenId(name);
  const auto plan = [&](etcd::KeyReader& reader) -> absl::StatusOr<store::Transaction> {
    const TokenRecord* current = reader.Read(GetTokenKey(id)).tokens.Find(id);
    if (current == nullptr)
      return MakeError(absl::StatusCode::kNotFound, "there is no token '{:.80}'", name);
    if (current->is_revoked) return store::Transaction();
    TokenRecord token = *current;
    token.generation = operations::GetNextGeneration(current);
    token.is_revoked = true;
    return store::Transaction{.writes = {EncodeRecord(token)}};
  };
  return ApplyKeyChange(store, plan).status();
}

absl::StatusOr<const TokenRecord*> Authenticate(const store::ClusterState& state,
                                                const std::string& authorization) {
  const std::pair<std::string, std::string> header =
      absl::StrSplit(authorization, absl::MaxSplits(' ', 1));
  const std::pair<std::string, std::string> text =
      absl::StrSplit(header.second, absl::MaxSplits('.', 1));
  const TokenRecord* token = state.tokens.Find(GetTokenId(text.first));
  const std::string hash = ComputeHash(text.second);
  if (absl::EqualsIgnoreCase(header.first, "Bearer") && token != nullptr && !token->is_revoked &&
      token->secret_hash.size() == hash.size() &&
      sodium_memcmp(token->secret_hash.data(), hash.data(), hash.size()) == 0) {
    return token;
  }
  return absl::UnauthenticatedError("the bearer token is missing, wrong or revoked");
}

absl::Status CheckScope(const TokenRecord& token, std::string_view scope) {
  const bool has_scope = scope == kRegistrationScope
                             ? token.host.has_value()
                             : token.scopes.contains(std::string(scope)) ||
                                   token.scopes.contains(std::string(kAdminScope));
  if (has_scope) return absl::OkStatus();
  return MakeError(absl::StatusCode::kPermissionDenied, "the token {} lacks the scope {}",
                   token.name, scope);
}

absl::Status CheckRouteAccess(const TokenRecord& token, const Route& route) {
  RETURN_IF_ERROR(CheckScope(token, route.scope));
  if (!token.tenant || route.allows_tenants) return absl::OkStatus();
  return MakeError(absl::StatusCode::kPermissionDenied, "a tenant's token cannot call {}",
                   route.name);
}

absl::Status RestrictToTenant(const TokenRecord& token, nlohmann::json& arguments) {
  if (!token.tenant) return absl::OkStatus();
  if (*arguments.emplace("tenant", *token.tenant).first == *token.tenant) return absl::OkStatus();
  return MakeError(absl::StatusCode::kPermissionDenied, "the token {} permits only tenant {}",
                   token.name, ToNumber(*token.tenant));
}

}  // namespace shardnat::api
