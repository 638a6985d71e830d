#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/id_types.h"

namespace shardnat {

std::string ToString(ShardId id);
std::string ToString(RouterId id);
std::string ToString(HostId id);

absl::StatusOr<ShardId> ParseShardId(std::string_view text);
absl::StatusOr<RouterId> ParseRouterId(std::string_view text);
absl::StatusOr<HostId> ParseHostId(std::string_view text);

}  // namespace shardnat
