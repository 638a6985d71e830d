#pragma once

// The log is a sequence of numbered segments, each of two files. All integers are big-endian.
//
//   NUMBER.flows  the magic (8 bytes, ending in the format version) and the record size (4), then
//                 entries: the number of the previous entry in the same hash chain (4), a record.
//   NUMBER.index  the earliest and latest record time (8 each), then the number of the last entry
//                 of each hash chain (4 each). It is written when the segment is complete.
//
// Entries are numbered from 1, and 0 ends a chain.

#include <array>
#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/address.h"

namespace shardnat::flowlog {

inline constexpr std::string_view kSegmentMagic = "SNATFLW3";
// Their records are a subset. Version 2, of release 0.7.0, has no stamp, kEnded or kReleased, and
// version 1 has no end reason either.
inline constexpr std::array<std::string_view, 2> kEarlierSegmentMagics = {"SNATFLW1", "SNATFLW2"};
inline constexpr size_t kSegmentHeaderSize = 12;
inline constexpr size_t kEntryNumberSize = 4;
inline constexpr size_t kIndexHeaderSize = 16;
inline constexpr size_t kChainCount = 1 << 16;
inline constexpr size_t kIndexSize = kIndexHeaderSize + kChainCount * kEntryNumberSize;

// The offset in the index file of the chain that holds the records of `key`.
constexpr size_t GetChainOffset(Endpoint key) {
  constexpr uint32_t kAddressMultiplier = 40'503;  // kChainCount divided by the golden ratio.
  return kIndexHeaderSize +
         (key.address.value * kAddressMultiplier + key.port) % kChainCount * kEntryNumberSize;
}

struct SegmentPaths {
  std::filesystem::path entries;
  std::filesystem::path index;
};

SegmentPaths GetSegmentPaths(const std::filesystem::path& directory, uint64_t number);
// Returns the segments' numbers in ascending order.
absl::StatusOr<std::vector<uint64_t>> ListSegments(const std::filesystem::path& directory);

}  // namespace shardnat::flowlog
