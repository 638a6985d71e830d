#pragma once

// A usage file holds what one process of a shard has counted in one minute or one hour. Only that
// process creates it, and its name identifies its content, so copies never conflict:
//   - A higher version of a file replaces a lower one.
//   - The file of an hour replaces those of its minutes.

#include <optional>
#include <string>
#include <string_view>

#include "usage/counts.h"

namespace shardnat::usage {

// The order puts the file of an hour directly before those of its minutes.
struct FileId {
  ShardId shard{};
  Incarnation incarnation = 0;
  Minute start = 0;
  bool is_minute = true;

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

// "SHARD.INCARNATION.START.minute|hour.VERSION.usage"
std::string ToString(const FileName& name);
std::optional<FileName> ParseFileName(std::string_view text);

}  // namespace shardnat::usage
