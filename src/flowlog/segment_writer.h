#pragma once

#include <vector>

#include "flowlog/record_codec.h"
#include "flowlog/segment_format.h"
#include "os/file_descriptor.h"

namespace shardnat::flowlog {

// Writes one segment. After an error it must not be used, and the segment stays readable up to its
// last whole entry.
class SegmentWriter {
 public:
  // Leaves no file behind on failure.
  static absl::StatusOr<SegmentWriter> Create(const SegmentPaths& paths, size_t record_size);

  // Links `entries` into their hash chains, in place, and writes them.
  absl::Status AppendEntries(MutableBytes entries);
  // Makes the entries durable and writes the index.
  absl::Status Finish();

  // The size of both files after Finish().
  uint64_t GetByteCount() const {
    return kSegmentHeaderSize + entry_count_ * entry_size_ + kIndexSize;
  }

 private:
  SegmentWriter(SegmentPaths paths, os::FileDescriptor file, size_t record_size)
      : paths_(std::move(paths)),
        file_(std::move(file)),
        entry_size_(kEntryNumberSize + record_size) {}

  SegmentPaths paths_;
  os::FileDescriptor file_;
  size_t entry_size_;
  uint32_t entry_count_ = 0;
  WallTimeRange time_range_;
  std::vector<uint8_t> index_ = std::vector<uint8_t>(kIndexSize);
};

}  // namespace shardnat::flowlog
