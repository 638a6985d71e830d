#include "flowlog/segment_format.h"

#include <algorithm>

#include "base/number.h"
#include "base/status.h"

namespace shardnat::flowlog {

SegmentPaths GetSegmentPaths(const std::filesystem::path& directory, uint64_t number) {
  return {directory / fmt::format("{:010}.flows", number),
          directory / fmt::format("{:010}.index", number)};
}

absl::StatusOr<std::vector<uint64_t>> ListSegments(const std::filesystem::path& directory) {
  std::vector<uint64_t> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const auto number = ParseNumber<uint64_t>(entry->path().stem().string());
    if (number && entry->path() == GetSegmentPaths(directory, *number).entries)
      numbers.push_back(*number);
  }
  if (error)
    return MakeFailedPrecondition("cannot list {}: {}", directory.string(), error.message());
  std::sort(numbers.begin(), numbers.end());
  return numbers;
}

}  // namespace shardnat::flowlog
