#pragma once

// The API's tokens, and the hosts that have registered with one.

#include <optional>
#include <set>
#include <string>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "base/ids.h"
#include "store/transaction.h"

namespace shardnat::store {

enum class TokenId : uint64_t {};

// What the holder of a host's token may claim.
struct HostIdentity {
  HostId id{};
  Ipv4Address tunnel_address;
  Ipv4Address admin_address;

  bool operator==(const HostIdentity&) const = default;
};

struct TokenRecord {
  TokenId id{};
  uint64_t generation = 0;
  std::string name;
  std::string secret_hash;
  std::set<std::string> scopes;
  std::optional<TenantId> tenant;  // Restricts the scopes to this tenant's resources.
  std::optional<HostIdentity> host;
  bool is_revoked = false;

  Revision revision = 0;

  bool operator==(const TokenRecord&) const = default;
};

struct HostRecord {
  HostId id{};
  uint64_t generation = 0;
  Ipv4Address tunnel_address;
  Endpoint admin_endpoint;
  std::string admin_token;
  bool is_removed = false;

  Revision revision = 0;

  bool operator==(const HostRecord&) const = default;
};

std::string GetTokenKey(TokenId id);

Transaction::Write EncodeRecord(const TokenRecord& record);
Transaction::Write EncodeRecord(const HostRecord& record);

// Each fails if the value is malformed or has a newer format version.
absl::StatusOr<TokenRecord> DecodeTokenRecord(const KeyValue& entry);
absl::StatusOr<HostRecord> DecodeHostRecord(const KeyValue& entry);

}  // namespace shardnat::store
