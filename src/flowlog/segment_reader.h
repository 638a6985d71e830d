#pragma once

#include <vector>

#include "absl/functional/function_ref.h"
#include "flowlog/record_codec.h"
#include "flowlog/segment_format.h"
#include "os/file_descriptor.h"

namespace shardnat::flowlog {

// Reads one segment, which may still be growing. A segment without an index is scanned up to its
// first incomplete or invalid entry.
class SegmentReader {
 public:
  // Fails with kNotFound if the segment has been deleted.
  static absl::StatusOr<SegmentReader> Open(const SegmentPaths& paths);

  // `first` is after `last` if there is no record.
  WallTimeRange GetTimeRange() const { return time_range_; }
  // Returns the records whose GetKey() is `key`, starting with the last one written.
  absl::StatusOr<std::vector<Record>> FindRecords(Endpoint key) const;

 private:
  SegmentReader() = default;

  absl::Status ReadHeader();
  absl::Status ReadTimeRange();
  absl::Status ScanRecords(absl::FunctionRef<void(const Record&)> visit) const;
  absl::Status WalkChain(Endpoint key, absl::FunctionRef<void(const Record&)> visit) const;

  SegmentPaths paths_;
  os::FileDescriptor entries_;
  os::FileDescriptor index_;  // Invalid if there is no index.
  size_t entry_size_ = kEntryNumberSize + kRecordSize;
  WallTimeRange time_range_;
};

}  // namespace shardnat::flowlog
