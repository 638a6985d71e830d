#pragma once

// The rules that allow or deny new flows. See policy/rule_set.h.

#include <compare>
#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "base/ids.h"
#include "packet/flow_types.h"
#include "store/transaction.h"

namespace shardnat::store {

enum class RuleId : uint32_t {};

struct RuleMatch {
  std::optional<TenantId> tenant;  // Absent in a default rule.
  packet::Protocol protocol = packet::Protocol::kTcp;
  Ipv4Prefix remote = {{}, 0};
  uint16_t port = 0;  // The remote port, or 0 for any.

  auto operator<=>(const RuleMatch&) const = default;
};

// A removed rule keeps its record, so that adding and removing it uses one key. Another rule takes
// that record only when all ids are used.
struct RuleRecord {
  RuleId id{};
  uint64_t generation = 0;
  RuleMatch match;
  bool is_denied = false;
  bool is_removed = false;

  Revision revision = 0;

  bool operator==(const RuleRecord&) const = default;
};

std::string GetRuleKey(RuleId id);

Transaction::Write EncodeRecord(const RuleRecord& record);
// Fails if the value is malformed or has a newer format version.
absl::StatusOr<RuleRecord> DecodeRuleRecord(const KeyValue& entry);

}  // namespace shardnat::store
