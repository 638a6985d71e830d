#pragma once

#include <deque>
#include <optional>

#include "flowlog/segment_writer.h"
#include "flowlog/settings.h"

namespace shardnat::flowlog {

// Appends records to the segments of one directory, rotates them and deletes the oldest.
class LogDirectory {
 public:
  // Fails if another LogDirectory, in any process, has the directory open.
  static absl::StatusOr<LogDirectory> Open(const Settings& settings);

  // See SegmentWriter::AppendEntries(). `entries` is not empty and has the settings' record size.
  // After an error some of `entries` are lost, and the next call starts a new segment.
  absl::Status AppendEntries(MutableBytes entries);
  // Completes the current segment, if there is one.
  absl::Status FinishSegment();
  bool IsEmpty() const { return closed_segments_.empty() && !writer_; }

 private:
  struct ClosedSegment {
    uint64_t number;
    uint64_t byte_count;
  };

  LogDirectory(const Settings& settings, os::FileDescriptor lock);

  // Makes room for one more segment.
  absl::Status DeleteOldestSegments();
  absl::Status StartSegment(WallTime time);
  void AddClosedSegment(uint64_t number);

  std::filesystem::path directory_;
  os::FileDescriptor lock_;
  size_t record_size_;
  uint64_t guaranteed_byte_count_;
  std::optional<uint32_t> min_free_percent_;  // Empty if the size is fixed.
  uint64_t max_segment_byte_count_;

  std::deque<ClosedSegment> closed_segments_;
  uint64_t closed_byte_count_ = 0;
  std::optional<SegmentWriter> writer_;
  uint64_t segment_number_ = 1;  // Of `writer_`, or of the next one.
  WallTime segment_start_;
};

}  // namespace shardnat::flowlog
