#pragma once

#include <vector>

#include "absl/functional/function_ref.h"
#include "flowlog/block_range_cache.h"
#include "flowlog/record_codec.h"
#include "flowlog/segment_format.h"
#include "os/file_descriptor.h"

namespace shardnat::flowlog {

// Reads one segment, which may still be growing. A segment without an index is scanned up to its
// first incomplete or invalid entry.
class SegmentReader {
 public:
  // Fails with kNotFound if the segment has been deleted. `cache` may be null.
  static absl::StatusOr<SegmentReader> Open(const SegmentPaths& paths,
                                            BlockRangeCache* cache = nullptr);

  // `first` is after `last` if there is no record.
  WallTimeRange GetTimeRange() const { return time_range_; }
  // Returns the records whose GetKey() is `key`, starting with the last one written.
  absl::StatusOr<std::vector<Record>> FindRecords(Endpoint key) const;
  // Returns the time range of each block of consecutive entries.
  absl::StatusOr<std::vector<WallTimeRange>> ReadBlockRanges() const;
  // Visits a block's records, without the bindings of other tenants than `tenant`. Returns the
  // number of bytes read.
  absl::StatusOr<size_t> ScanBlock(size_t block_index, std::optional<TenantId> tenant,
                                   absl::FunctionRef<void(const Record&)> visit) const;

 private:
  SegmentReader() = default;

  absl::Status ReadHeader();
  absl::Status ReadTimeRange();
  // Stops when `visit(Bytes record)` returns false. Returns the number of entries before that.
  absl::StatusOr<size_t> ScanEntries(size_t block_index, const auto& visit) const;
  absl::Status ScanRecords(absl::FunctionRef<void(const Record&)> visit) const;
  absl::Status WalkChain(Endpoint key, absl::FunctionRef<void(const Record&)> visit) const;

  SegmentPaths paths_;
  BlockRangeCache* cache_ = nullptr;
  os::FileDescriptor entries_;
  os::FileDescriptor index_;  // Invalid if there is no index.
  size_t entry_size_ = kEntryNumberSize + kRecordSize;
  WallTimeRange time_range_;
};

// Removes from `numbers` the segments that start after `time`, by bisection. If a step of the clock
// has disordered the segments, the result can lack some that matter, and with them the coverage.
absl::Status EraseLaterSegments(const std::filesystem::path& directory, WallTime time,
                                std::vector<uint64_t>& numbers, BlockRangeCache* cache = nullptr);

}  // namespace shardnat::flowlog
