#pragma once

// Every list has the parameters "limit" and "cursor", and returns "next_cursor" unless it has
// ended.

#include <algorithm>
#include <vector>

#include "api/route.h"
#include "base/number.h"

namespace shardnat::api {

inline constexpr uint64_t kDefaultPageSize = 100;
inline constexpr uint64_t kMaxPageSize = 1000;

inline std::vector<Field> AddPagingParameters(std::vector<Field> parameters) {
  parameters.push_back({"limit", Type::kInteger,
                        fmt::format("The most items to return; by default {}.", kDefaultPageSize),
                        Presence::kOptional, 1, kMaxPageSize});
  parameters.push_back(
      {"cursor", Type::kString, "The next_cursor of the previous page.", Presence::kOptional});
  return parameters;
}

// `items` must outlive the result.
inline Schema MakePageSchema(const std::string& items_name, const Schema& items) {
  return {
      items.name + "Page",
      {{.name = items_name, .type = Type::kObjects, .description = "One page.", .items = &items},
       {"next_cursor", Type::kString, "Null on the last page.", Presence::kOptional}}};
}

inline size_t GetPageSize(const Call& call) {
  return call.Find<uint64_t>("limit").value_or(kDefaultPageSize);
}

inline absl::Status MakeCursorError() {
  return absl::InvalidArgumentError("cursor is not the next_cursor of a page of this list");
}

// Returns the requested page of `ids`, in ascending order, with `describe(id)` for each. An id that
// exists throughout a listing is on exactly one page.
template <typename Id, typename Describer>
absl::StatusOr<Reply> MakePage(const Call& call, const std::string& items_name, std::vector<Id> ids,
                               const Describer& describe) {
  if (const auto cursor = call.Find<std::string>("cursor")) {
    const std::optional<uint64_t> last_id = ParseNumber<uint64_t>(*cursor);
    if (!last_id) return MakeCursorError();
    std::erase_if(ids, [&](Id id) { return ToNumber(id) <= *last_id; });
  }
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  nlohmann::json page = {{items_name, nlohmann::json::array()}, {"next_cursor", nullptr}};
  if (ids.size() > GetPageSize(call)) {
    ids.resize(GetPageSize(call));
    page["next_cursor"] = std::to_string(ToNumber(ids.back()));
  }
  for (const Id id : ids) page[items_name].push_back(describe(id));
  return Reply{std::move(page)};
}

}  // namespace shardnat::api
