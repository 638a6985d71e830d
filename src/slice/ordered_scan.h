#pragma once

#include <optional>

namespace shardnat::slice {

// Calls `visit(key, value)` for at most `max_count` entries of the ordered `map` after `cursor`,
// which is the last key visited, so the map may change between calls. Returns whether none remains.
template <typename Map>
bool ScanMap(const Map& map, std::optional<typename Map::key_type>& cursor, int max_count,
             const auto& visit) {
  auto entry = cursor ? map.upper_bound(*cursor) : map.begin();
  for (; entry != map.end() && max_count > 0; ++entry, --max_count) {
    cursor = entry->first;
    visit(entry->first, entry->second);
  }
  return entry == map.end();
}

}  // namespace shardnat::slice
