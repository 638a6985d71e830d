#include "flowlog/log_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/statvfs.h>

#include <algorithm>

#include "os/file.h"
#include "os/system_error.h"

namespace shardnat::flowlog {
namespace {

// These bound the cost of a query in the segment that has no index yet, and in a coverage chain.
constexpr uint64_t kMaxSegmentByteCount = 32 << 20;
constexpr Duration kMaxSegmentDuration = 15min;
constexpr uint64_t kMinSegmentCount = 8;

}  // namespace

absl::StatusOr<LogDirectory> LogDirectory::Open(const Settings& settings) {
  RETURN_IF_ERROR(os::CreateDirectories(settings.directory));
  ASSIGN_OR_RETURN(os::FileDescriptor lock,
                   os::OpenFile(settings.directory, O_RDONLY | O_DIRECTORY));
  RETURN_IF_ERROR(
      os::CheckSystemCall(flock(lock.Get(), LOCK_EX | LOCK_NB),
                          "cannot lock flow_log.directory {}, which only one shard may use",
                          settings.directory.native()));
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, ListSegments(settings.directory));
  LogDirectory directory(settings, std::move(lock));
  for (const uint64_t number : numbers) directory.AddClosedSegment(number);
  return directory;
}

LogDirectory::LogDirectory(const Settings& settings, os::FileDescriptor lock)
    : directory_(settings.directory),
      lock_(std::move(lock)),
      record_size_(GetRecordSize(settings.log_destinations)),
      guaranteed_byte_count_(uint64_t{settings.GetGuaranteedSizeMib()} << 20),
      min_free_percent_(settings.max_size_mib ? std::nullopt
                                              : std::optional(settings.min_free_percent)),
      max_segment_byte_count_(
          std::min(kMaxSegmentByteCount, guaranteed_byte_count_ / kMinSegmentCount)) {}

absl::Status LogDirectory::AppendEntries(MutableBytes entries) {
  const WallTime time = DecodeIndexFields(entries.subspan(kEntryNumberSize, record_size_)).time;
  if (writer_ && (writer_->GetByteCount() + entries.size() > max_segment_byte_count_ ||
                  std::chrono::abs(time - segment_start_) > kMaxSegmentDuration)) {
    RETURN_IF_ERROR(FinishSegment());
  }
  if (!writer_) RETURN_IF_ERROR(StartSegment(time));
  absl::Status status = writer_->AppendEntries(entries);
  if (!status.ok()) {
    writer_.reset();
    AddClosedSegment(segment_number_);
  }
  return status;
}

absl::Status LogDirectory::FinishSegment() {
  if (!writer_) return absl::OkStatus();
  absl::Status status = writer_->Finish();
  writer_.reset();
  AddClosedSegment(segment_number_);
  return status;
}

absl::Status LogDirectory::DeleteOldestSegments() {
  uint64_t max_closed_byte_count = guaranteed_byte_count_ - max_segment_byte_count_;
  if (min_free_percent_) {
    struct statvfs space {};
    RETURN_IF_ERROR(os::CheckSystemCall(fstatvfs(lock_.Get(), &space),
                                        "cannot read the free space of {}", directory_.native()));
    if (space.f_bavail * 100 >= space.f_blocks * *min_free_percent_) return absl::OkStatus();
    // Shrinks gradually, so that another program that fills the disk briefly erases little.
    const uint64_t step = std::min(closed_byte_count_, 2 * max_segment_byte_count_);
    max_closed_byte_count = std::max(max_closed_byte_count, closed_byte_count_ - step);
  }
  while (closed_byte_count_ > max_closed_byte_count) {
    const SegmentPaths paths = GetSegmentPaths(directory_, closed_segments_.front().number);
    for (const std::filesystem::path& path : {paths.index, paths.entries}) {
      std::error_code error;
      std::filesystem::remove(path, error);
      if (error)
        return MakeFailedPrecondition("cannot delete {}: {}", path.native(), error.message());
    }
    closed_byte_count_ -= closed_segments_.front().byte_count;
    closed_segments_.pop_front();
  }
  return absl::OkStatus();
}

absl::Status LogDirectory::StartSegment(WallTime time) {
  RETURN_IF_ERROR(DeleteOldestSegments());
  ASSIGN_OR_RETURN(
      writer_, SegmentWriter::Create(GetSegmentPaths(directory_, segment_number_), record_size_));
  segment_start_ = time;
  return absl::OkStatus();
}

void LogDirectory::AddClosedSegment(uint64_t number) {
  const SegmentPaths paths = GetSegmentPaths(directory_, number);
  uint64_t byte_count = 0;
  for (const std::filesystem::path& path : {paths.index, paths.entries}) {
    std::error_code error;
    const uint64_t file_size = std::filesystem::file_size(path, error);
    if (!error) byte_count += file_size;
  }
  closed_segments_.push_back({number, byte_count});
  closed_byte_count_ += byte_count;
  segment_number_ = number + 1;
}

}  // namespace shardnat::flowlog
