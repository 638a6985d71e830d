#include "flowlog/segment_writer.h"

#include <fcntl.h>

#include <algorithm>
#include <array>

#include "io/system_error.h"
#include "os/file.h"

namespace shardnat::flowlog {

absl::StatusOr<SegmentWriter> SegmentWriter::Create(const SegmentPaths& paths, size_t record_size) {
  ASSIGN_OR_RETURN(io::FileDescriptor file,
                   os::OpenFile(paths.entries, O_WRONLY | O_CREAT | O_EXCL, os::kPrivateFileMode));
  unlink(paths.index.c_str());  // An index without its entries must not describe the new ones.
  std::array<uint8_t, kSegmentHeaderSize> header{};
  std::copy(kSegmentMagic.begin(), kSegmentMagic.end(), header.begin());
  Store32(&header[kSegmentMagic.size()], record_size);
  if (absl::Status status = os::WriteAll(file, AsStringView(header), paths.entries.native());
      !status.ok()) {
    unlink(paths.entries.c_str());
    return status;
  }
  return SegmentWriter(paths, std::move(file), record_size);
}

absl::Status SegmentWriter::AppendRecords(std::span<const Record> records) {
  buffer_.resize(records.size() * entry_size_);
  uint8_t* entry = buffer_.data();
  for (const Record& record : records) {
    uint8_t* chain_head = &index_[GetChainOffset(GetKey(record))];
    Store32(entry, Load32(chain_head));
    Store32(chain_head, ++entry_count_);
    EncodeRecord(record, {entry + kEntryNumberSize, entry_size_ - kEntryNumberSize});
    time_range_.Include(GetTime(record));
    entry += entry_size_;
  }
  return os::WriteAll(file_, AsStringView(buffer_), paths_.entries.native());
}

absl::Status SegmentWriter::Finish() {
  RETURN_IF_ERROR(
      io::CheckSystemCall(fdatasync(file_.Get()), "cannot sync {}", paths_.entries.native()));
  Store64(index_.data(), ToUnixMilliseconds(time_range_.first));
  Store64(&index_[sizeof(uint64_t)], ToUnixMilliseconds(time_range_.last));
  return os::WriteFileAtomically(paths_.index, AsStringView(index_), os::kPrivateFileMode);
}

}  // namespace shardnat::flowlog
