#include "flowlog/segment_writer.h"

#include <fcntl.h>

#include <algorithm>
#include <array>

#include "os/file.h"
#include "os/system_error.h"

namespace shardnat::flowlog {

absl::StatusOr<SegmentWriter> SegmentWriter::Create(const SegmentPaths& paths, size_t record_size) {
  ASSIGN_OR_RETURN(os::FileDescriptor file,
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

absl::Status SegmentWriter::AppendEntries(MutableBytes entries) {
  const auto decode_entry = [&](size_t offset) {
    return DecodeIndexFields(entries.subspan(offset, entry_size_).subspan(kEntryNumberSize));
  };
  // The index leaves the cache between two batches.
  for (size_t offset = 0; offset < entries.size(); offset += entry_size_) {
    __builtin_prefetch(&index_[GetChainOffset(decode_entry(offset).key)]);
  }
  for (size_t offset = 0; offset < entries.size(); offset += entry_size_) {
    const auto [time, key] = decode_entry(offset);
    uint8_t* chain_head = &index_[GetChainOffset(key)];
    Store32(&entries[offset], Load32(chain_head));
    Store32(chain_head, ++entry_count_);
    time_range_.Include(time);
  }
  return os::WriteAll(file_, AsStringView(entries), paths_.entries.native());
}

absl::Status SegmentWriter::Finish() {
  RETURN_IF_ERROR(
      os::CheckSystemCall(fdatasync(file_.Get()), "cannot sync {}", paths_.entries.native()));
  Store64(index_.data(), ToUnixMilliseconds(time_range_.first));
  Store64(&index_[sizeof(uint64_t)], ToUnixMilliseconds(time_range_.last));
  return os::WriteFileAtomically(paths_.index, AsStringView(index_), os::kPrivateFileMode);
}

}  // namespace shardnat::flowlog
