#include "usage/file_name.h"

#include <fmt/format.h>

#include "absl/strings/str_split.h"
#include "base/ids.h"
#include "base/number.h"
#include "base/status.h"

namespace shardnat::usage {

std::string ToString(const FileName& name) {
  const FileId& id = name.id;
  return fmt::format("{}.{}.{}.{}.{}.{}", ToString(id.shard), id.incarnation, id.start,
                     id.is_minute ? "minute" : "hour", name.version,
                     id.IsPinned() ? "pinned" : "usage");
}

std::optional<FileName> ParseFileName(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), '.');
  if (parts.size() != 6) return std::nullopt;
  FileName name = {
      {ParseShardId(parts[0]).value_or(ShardId{}), ParseNumber<Incarnation>(parts[1]).value_or(0),
       ParseNumber<Minute>(parts[2]).value_or(0), parts[3] == "minute"},
      ParseNumber<uint32_t>(parts[4]).value_or(0)};
  const bool is_aligned = name.id.is_minute || name.id == name.id.GetHourFile();
  if (parts[5] == "pinned") name = ToPinnedName(name);
  return is_aligned && ToString(name) == text ? std::optional(name) : std::nullopt;
}

absl::StatusOr<FileName> ReadFileName(const nlohmann::json& text) {
  if (const auto name = ParseFileName(text.get_ref<const std::string&>())) return *name;
  return MakeInvalidArgument("{:.100} is not the name of a usage file", text.dump());
}

}  // namespace shardnat::usage
