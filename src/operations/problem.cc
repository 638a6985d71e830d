#include "operations/problem.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "base/ids.h"

namespace shardnat::operations {
namespace {

constexpr size_t kMaxListedNameCount = 4;

}  // namespace

std::string_view GetName(Severity severity) {
  constexpr std::array kNames = {"info", "warning", "critical"};
  return kNames.at(ToNumber(severity));
}

bool NodeNameOrder::operator()(std::string_view left, std::string_view right) const {
  const auto get_key = [](std::string_view name) {
    return std::tuple(name.substr(0, name.find('-')), name.size(), name);
  };
  return get_key(left) < get_key(right);
}

std::string_view GetClusterState(std::span<const Problem> problems) {
  Severity highest = Severity::kInfo;
  for (const Problem& problem : problems) highest = std::max(highest, problem.severity);
  return highest == Severity::kInfo ? "healthy" : GetName(highest);
}

std::string FormatNodeNames(const NodeNames& names) {
  if (names.size() <= kMaxListedNameCount) return fmt::format("{}", fmt::join(names, ", "));
  constexpr size_t kListedCount = kMaxListedNameCount - 1;
  return fmt::format("{} and {} more",
                     fmt::join(names.begin(), std::next(names.begin(), kListedCount), ", "),
                     names.size() - kListedCount);
}

std::string FormatCount(uint64_t count, std::string_view singular_noun) {
  return fmt::format("{} {}{}", count, singular_noun, count == 1 ? "" : "s");
}

}  // namespace shardnat::operations
