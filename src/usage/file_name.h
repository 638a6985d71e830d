#pragma once

// A usage file holds what one process of a shard has counted in one minute or one hour. Only that
// process creates it, and its name identifies its content, so copies never conflict:
//   - A higher version of a file replaces a lower one.
//   - The file of an hour replaces those of its minutes.
//   - A pinned file is a copy of one version that the ledger needs. It is never replaced.

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "usage/counts.h"

namespace shardnat::usage {

// One process of a shard, between two backward steps of its clock.
struct WriterId {
  ShardId shard{};
  Incarnation incarnation = 0;

  auto operator<=>(const WriterId&) const = default;
};

// The order puts the file of an hour directly before those of its minutes.
struct FileId {
  ShardId shard{};
  Incarnation incarnation = 0;
  Minute start = 0;
  bool is_minute = true;
  uint32_t pinned_version = 0;  // 0 unless the file is pinned.

  bool IsPinned() const { return pinned_version != 0; }
  WriterId GetWriter() const { return {shard, incarnation}; }
  Period GetPeriod() const { return {start, start + (is_minute ? 1 : kMinutesPerHour)}; }
  FileId GetHourFile() const {
    return {shard, incarnation, start - start % kMinutesPerHour, false};
  }
  auto operator<=>(const FileId&) const = default;
};

struct FileName {
  FileId id;
  uint32_t version = 0;

  auto operator<=>(const FileName&) const = default;
};

inline FileName ToPinnedName(FileName name) {
  name.id.pinned_version = name.version;
  return name;
}

inline FileName ToUnpinnedName(FileName name) {
  name.id.pinned_version = 0;
  return name;
}

// "SHARD.INCARNATION.START.minute|hour.VERSION.usage|pinned"
std::string ToString(const FileName& name);
std::optional<FileName> ParseFileName(std::string_view text);
// Fails with kInvalidArgument. May let nlohmann::json exceptions escape.
absl::StatusOr<FileName> ReadFileName(const nlohmann::json& text);

}  // namespace shardnat::usage
