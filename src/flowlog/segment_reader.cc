#include "flowlog/segment_reader.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "os/file.h"
#include "os/system_error.h"

namespace shardnat::flowlog {
namespace {

constexpr size_t kEntriesPerBlock = 4096;

// Returns the number of bytes read, which is below the size of `buffer` at the end of the file.
absl::StatusOr<size_t> ReadAtOffset(const os::FileDescriptor& file,
                                    const std::filesystem::path& path, uint64_t offset,
                                    MutableBytes buffer) {
  const ssize_t size = pread(file.Get(), buffer.data(), buffer.size(), offset);
  RETURN_IF_ERROR(os::CheckSystemCall(size, "cannot read {}", path.native()));
  return size;
}

absl::Status ReadExactly(const os::FileDescriptor& file, const std::filesystem::path& path,
                         uint64_t offset, MutableBytes buffer) {
  ASSIGN_OR_RETURN(const size_t size, ReadAtOffset(file, path, offset, buffer));
  if (size == buffer.size()) return absl::OkStatus();
  return MakeError(absl::StatusCode::kDataLoss, "{} is truncated", path.native());
}

}  // namespace

absl::StatusOr<SegmentReader> SegmentReader::Open(const SegmentPaths& paths,
                                                  BlockRangeCache* cache) {
  SegmentReader reader;
  reader.cache_ = cache;
  reader.paths_ = paths;
  if (auto index = os::OpenFile(paths.index, O_RDONLY); index.ok())
    reader.index_ = *std::move(index);
  ASSIGN_OR_RETURN(reader.entries_, os::OpenFile(paths.entries, O_RDONLY));
  RETURN_IF_ERROR(reader.ReadHeader());
  return reader;
}

absl::Status SegmentReader::ReadHeader() {
  std::array<uint8_t, kSegmentHeaderSize> header{};
  ASSIGN_OR_RETURN(const size_t size, ReadAtOffset(entries_, paths_.entries, 0, header));
  if (size < header.size() || Load64(header.data()) == 0) {
    return absl::OkStatus();  // The writer stopped before the header reached the disk.
  }
  const size_t record_size = Load32(&header[kSegmentMagic.size()]);
  const std::string_view magic = AsStringView(header).substr(0, kSegmentMagic.size());
  if ((magic != kSegmentMagic && std::ranges::count(kEarlierSegmentMagics, magic) == 0) ||
      (record_size != kRecordSize && record_size != kRecordSizeWithDestination)) {
    return MakeFailedPrecondition("{} is not a flow log of format {}", paths_.entries.native(),
                                  kSegmentMagic);
  }
  entry_size_ = kEntryNumberSize + record_size;
  return ReadTimeRange();
}

absl::Status SegmentReader::ReadTimeRange() {
  if (!index_.IsValid()) {
    ASSIGN_OR_RETURN(const std::vector<WallTimeRange> ranges, ReadBlockRanges());
    for (const WallTimeRange range : ranges) {
      time_range_.Include(range.first);
      time_range_.Include(range.last);
    }
    return absl::OkStatus();
  }
  std::array<uint8_t, kIndexHeaderSize> header{};
  RETURN_IF_ERROR(ReadExactly(index_, paths_.index, 0, header));
  time_range_ = {FromUnixMilliseconds(Load64(header.data())),
                 FromUnixMilliseconds(Load64(&header[sizeof(uint64_t)]))};
  return absl::OkStatus();
}

absl::StatusOr<std::vector<Record>> SegmentReader::FindRecords(Endpoint key) const {
  std::vector<Record> records;
  const auto collect_match = [&](const Record& record) {
    if (GetKey(record) == key) records.push_back(record);
  };
  if (index_.IsValid()) {
    RETURN_IF_ERROR(WalkChain(key, collect_match));
  } else {
    RETURN_IF_ERROR(ScanRecords(collect_match));
    std::reverse(records.begin(), records.end());
  }
  return records;
}

absl::StatusOr<size_t> SegmentReader::ScanEntries(size_t block_index, const auto& visit) const {
  std::vector<uint8_t> buffer(kEntriesPerBlock * entry_size_);
  ASSIGN_OR_RETURN(const size_t size,
                   ReadAtOffset(entries_, paths_.entries,
                                kSegmentHeaderSize + block_index * buffer.size(), buffer));
  size_t count = 0;
  while (count < size / entry_size_ &&
         visit(Bytes(buffer).subspan(count * entry_size_, entry_size_).subspan(kEntryNumberSize))) {
    ++count;
  }
  return count;
}

absl::Status SegmentReader::ScanRecords(absl::FunctionRef<void(const Record&)> visit) const {
  for (size_t block_index = 0;; ++block_index) {
    ASSIGN_OR_RETURN(const size_t byte_count, ScanBlock(block_index, std::nullopt, visit));
    if (byte_count < kEntriesPerBlock * entry_size_) return absl::OkStatus();
  }
}

absl::StatusOr<std::vector<WallTimeRange>> SegmentReader::ReadBlockRanges() const {
  std::vector<WallTimeRange> ranges;
  if (cache_ != nullptr) ranges = cache_->GetRanges(paths_.entries);
  while (true) {
    WallTimeRange range;
    ASSIGN_OR_RETURN(const size_t byte_count,
                     ScanBlock(ranges.size(), std::nullopt,
                               [&](const Record& record) { range.Include(GetTime(record)); }));
    const bool is_last = byte_count < kEntriesPerBlock * entry_size_;
    if (is_last && cache_ != nullptr) cache_->SetRanges(paths_.entries, ranges);
    if (byte_count > 0) ranges.push_back(range);
    if (is_last) return ranges;
  }
}

absl::StatusOr<size_t> SegmentReader::ScanBlock(
    size_t block_index, std::optional<TenantId> tenant,
    absl::FunctionRef<void(const Record&)> visit) const {
  ASSIGN_OR_RETURN(const size_t count, ScanEntries(block_index, [&](Bytes bytes) {
                     if (tenant && !IsCoverage(bytes) && DecodeTenant(bytes) != *tenant)
                       return true;
                     const std::optional<Record> record = DecodeRecord(bytes);
                     if (record) visit(*record);
                     return record.has_value();
                   }));
  return count * entry_size_;
}

absl::Status SegmentReader::WalkChain(Endpoint key,
                                      absl::FunctionRef<void(const Record&)> visit) const {
  std::vector<uint8_t> entry(entry_size_);
  RETURN_IF_ERROR(
      ReadExactly(index_, paths_.index, GetChainOffset(key), {entry.data(), kEntryNumberSize}));
  while (const uint64_t number = Load32(entry.data())) {
    RETURN_IF_ERROR(ReadExactly(entries_, paths_.entries,
                                kSegmentHeaderSize + (number - 1) * entry_size_, entry));
    const auto record = DecodeRecord(Bytes(entry).subspan(kEntryNumberSize));
    if (!record || Load32(entry.data()) >= number) {
      return MakeError(absl::StatusCode::kDataLoss, "entry {} of {} is corrupt", number,
                       paths_.entries.native());
    }
    visit(*record);
  }
  return absl::OkStatus();
}

absl::Status EraseLaterSegments(const std::filesystem::path& directory, WallTime time,
                                std::vector<uint64_t>& numbers, BlockRangeCache* cache) {
  for (size_t kept_count = 0; kept_count < numbers.size();) {
    const size_t middle = std::midpoint(kept_count, numbers.size());
    size_t index = middle;
    WallTime start = WallTime::max();  // Of the first segment from `middle` on that has a record.
    while (start == WallTime::max() && index < numbers.size()) {
      const auto segment = SegmentReader::Open(GetSegmentPaths(directory, numbers[index++]), cache);
      if (!absl::IsNotFound(segment.status())) RETURN_IF_ERROR(segment.status());
      start = segment.ok() ? segment->GetTimeRange().first : WallTime();
    }
    if (start > time) {
      numbers.resize(middle);
    } else {
      kept_count = index;
    }
  }
  return absl::OkStatus();
}

}  // namespace shardnat::flowlog
