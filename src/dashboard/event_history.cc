#include "dashboard/event_history.h"

#include <algorithm>

namespace shardnat::dashboard {
namespace {

using nlohmann::json;

constexpr size_t kMaxEventCount = 1024;
// The events of one row are at most this far apart.
constexpr absl::Duration kGroupInterval = absl::Seconds(3);

absl::Time GetTime(const json& event) {
  absl::Time time;
  absl::ParseTime(absl::RFC3339_full, event.at("time").get<std::string>(), &time, nullptr);
  return time;
}

// Returns TEXT of "slice PREFIX epoch N: TEXT". TEXT starts with the previous owner's name.
std::string RemoveSliceName(const std::string& message) {
  const size_t separator = message.find(": ");
  return separator == std::string::npos ? message : message.substr(separator + 2);
}

bool HaveSameCause(const json& newer, const json& older) {
  const auto get_first_word = [](const json& event) {
    const std::string text = RemoveSliceName(event.at("message"));
    return text.substr(0, text.find(' '));
  };
  return newer.at("name") == older.at("name") && get_first_word(newer) == get_first_word(older) &&
         GetTime(newer) - GetTime(older) <= kGroupInterval;
}

}  // namespace

json EventHistory::AddSample(const Sample& sample) {
  for (const json& event : sample.events) {
    if (names_.contains(event.at("name"))) events_.emplace(event.at("time"), event);
  }
  while (events_.size() > kMaxEventCount) events_.erase(events_.begin());

  std::vector<json> rows;
  for (auto entry = events_.rbegin(); entry != events_.rend(); ++entry) {
    const json& event = entry->second;
    const auto row =
        std::ranges::find_if(rows, [&](const json& newer) { return HaveSameCause(newer, event); });
    if (row != rows.end()) {
      (*row)["slice_count"] = row->at("slice_count").get<int>() + 1;
      json& nodes = row->at("nodes");
      if (std::count(nodes.begin(), nodes.end(), event.at("node")) == 0)
        nodes.push_back(event.at("node"));
    } else if (rows.size() < kMaxRowCount) {
      rows.emplace_back(event).update(
          {{"slice_count", 1}, {"nodes", json::array({event.at("node")})}});
    }
  }
  for (json& row : rows) {
    if (row["slice_count"] > 1) row["message"] = RemoveSliceName(row["message"]);
  }
  return rows;
}

}  // namespace shardnat::dashboard
