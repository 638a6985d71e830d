#include "usage/file_name.h"

#include <fmt/format.h>

#include "absl/strings/str_split.h"
#include "base/ids.h"
#include "base/number.h"

namespace shardnat::usage {

std::string ToString(const FileName& name) {
  const FileId& id = name.id;
  return fmt::format("{}.{}.{}.{}.{}.usage", ToString(id.shard), id.incarnation, id.start,
                     id.is_minute ? "minute" : "hour", name.version);
}

std::optional<FileName> ParseFileName(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), '.');
  if (parts.size() != 6) return std::nullopt;
  const FileName name = {
      {ParseShardId(parts[0]).value_or(ShardId{}), ParseNumber<Incarnation>(parts[1]).value_or(0),
       ParseNumber<Minute>(parts[2]).value_or(0), parts[3] == "minute"},
      ParseNumber<uint32_t>(parts[4]).value_or(0)};
  const bool is_aligned = name.id.is_minute || name.id == name.id.GetHourFile();
  return is_aligned && ToString(name) == text ? std::optional(name) : std::nullopt;
}

}  // namespace shardnat::usage
