#include "base/ids.h"

#include <limits>

#include "base/number.h"
#include "base/status.h"

namespace shardnat {
namespace {

template <typename Id>
absl::StatusOr<Id> ParseId(std::string_view prefix, std::string_view text) {
  using Number = std::underlying_type_t<Id>;
  if (text.starts_with(prefix)) {
    if (const auto number = ParseNumber<Number>(text.substr(prefix.size()))) return Id{*number};
  }
  return MakeInvalidArgument("\"{}\" is not of the form {}N with N from 0 to {}", text, prefix,
                             std::numeric_limits<Number>::max());
}

}  // namespace

std::string ToString(ShardId id) { return fmt::format("shard-{}", ToNumber(id)); }
std::string ToString(RouterId id) { return fmt::format("router-{}", ToNumber(id)); }
std::string ToString(HostId id) { return fmt::format("host-{}", ToNumber(id)); }

absl::StatusOr<ShardId> ParseShardId(std::string_view text) {
  return ParseId<ShardId>("shard-", text);
}
absl::StatusOr<RouterId> ParseRouterId(std::string_view text) {
  return ParseId<RouterId>("router-", text);
}
absl::StatusOr<HostId> ParseHostId(std::string_view text) { return ParseId<HostId>("host-", text); }

}  // namespace shardnat
