#include "usage/file_format.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/crc.hpp>

#include "base/bytes.h"
#include "os/file.h"
#include "os/system_error.h"
#include "usage/row_codec.h"

namespace shardnat::usage {
namespace {

constexpr std::string_view kMagic = "SNATUSG1";
constexpr size_t kTrailerSize = 8 + kMagic.size();
constexpr int kRowsPerChunk = 512;

void AppendMessage(const google::protobuf::MessageLite& message, std::string& content,
                   proto::Extent& extent) {
  const std::string data = message.SerializeAsString();
  extent.set_offset(content.size());
  extent.set_size(data.size());
  extent.set_crc32(ComputeCrc32(data));
  content += data;
}

absl::Status MakeDamageError() { return absl::DataLossError("the usage file is damaged"); }

}  // namespace

uint32_t ComputeCrc32(std::string_view data) {
  boost::crc_32_type crc;
  crc.process_bytes(data.data(), data.size());
  return crc.checksum();
}

void FileWriter::AddTable(Period period, const Table& table) {
  proto::TableIndex table_index;
  proto::Rows rows;
  size_t remaining_count = table.size();
  for (const auto& [key, counts] : table) {
    AppendRow(key, counts, rows);
    if (--remaining_count > 0 && rows.tenants_size() < kRowsPerChunk) continue;
    proto::TableIndex::Chunk& chunk = *table_index.add_chunks();
    chunk.set_last_tenant(ToNumber(key.tenant));
    chunk.set_last_vm(ToNumber(key.vm));
    AppendMessage(rows, content_, *chunk.mutable_rows());
    rows.Clear();
  }
  proto::FileIndex file_index;
  proto::FileIndex::Table& entry = *file_index.add_tables();
  entry.set_start_minute(period.start);
  entry.set_end_minute(period.end);
  AppendMessage(table_index, content_, *entry.mutable_index());
  file_index.AppendToString(&index_);  // Concatenated messages parse as one.
}

FileContent FileWriter::Finish() && {
  std::array<uint8_t, kTrailerSize - kMagic.size()> words{};
  Store32(words.data(), index_.size());
  Store32(&words[4], ComputeCrc32(index_));
  content_.append(index_).append(words.begin(), words.end()).append(kMagic);
  return std::make_shared<const std::string>(std::move(content_));
}

absl::StatusOr<FileReader> FileReader::Open(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(os::FileDescriptor opened, os::OpenFile(path, O_RDONLY));
  const auto file = std::make_shared<os::FileDescriptor>(std::move(opened));
  const off_t file_size = lseek(file->Get(), 0, SEEK_END);
  RETURN_IF_ERROR(os::CheckSystemCall(file_size, "cannot read {}", path.native()));
  const auto read = [file, path](uint64_t offset, size_t size) -> absl::StatusOr<std::string> {
    std::string data(size, '\0');
    RETURN_IF_ERROR(
        os::CheckSystemCall(pread(file->Get(), data.data(), size, static_cast<off_t>(offset)),
                            "cannot read {}", path.native()));
    return data;  // A short read fails the checksum.
  };
  return Open(read, file_size);
}

absl::StatusOr<FileReader> FileReader::Open(FileContent content) {
  const size_t file_size = content->size();
  return Open([content = std::move(content)](uint64_t offset,
                                             size_t size) { return content->substr(offset, size); },
              file_size);
}

absl::StatusOr<FileReader> FileReader::Open(ReadFunction read, uint64_t size) {
  if (size < kTrailerSize) return MakeDamageError();
  ASSIGN_OR_RETURN(const std::string trailer, read(size - kTrailerSize, kTrailerSize));
  if (!trailer.ends_with(kMagic)) return MakeDamageError();
  const uint8_t* words = AsBytes(trailer).data();
  FileReader reader(std::move(read), size);
  ASSIGN_OR_RETURN(const auto index,
                   reader.ReadMessage<proto::FileIndex>(
                       {size - kTrailerSize - Load32(words), Load32(words), Load32(words + 4)}));
  for (const proto::FileIndex::Table& table : index.tables()) {
    reader.tables_.emplace_back(
        Period{table.start_minute(), table.end_minute()},
        Extent{table.index().offset(), table.index().size(), table.index().crc32()});
  }
  return reader;
}

template <typename Message>
absl::StatusOr<Message> FileReader::ReadMessage(Extent extent) const {
  if (extent.offset > size_ || extent.size > size_ - extent.offset) return MakeDamageError();
  ASSIGN_OR_RETURN(const std::string data, read_(extent.offset, extent.size));
  Message message;
  if (ComputeCrc32(data) != extent.crc32 || !message.ParseFromString(data))
    return MakeDamageError();
  return message;
}

std::vector<Period> FileReader::ListTables() const {
  std::vector<Period> periods;
  periods.reserve(tables_.size());
  for (const auto& [period, extent] : tables_) periods.push_back(period);
  return periods;
}

absl::Status FileReader::ScanTable(size_t table_index, VmKey first_key,
                                   absl::FunctionRef<bool(VmKey, const Counts&)> visit) const {
  ASSIGN_OR_RETURN(const auto index,
                   ReadMessage<proto::TableIndex>(tables_.at(table_index).second));
  for (const proto::TableIndex::Chunk& chunk : index.chunks()) {
    if (VmKey{TenantId{chunk.last_tenant()}, VmId{chunk.last_vm()}} < first_key) continue;
    const proto::Extent& extent = chunk.rows();
    ASSIGN_OR_RETURN(const auto rows,
                     ReadMessage<proto::Rows>({extent.offset(), extent.size(), extent.crc32()}));
    if (!HasEqualColumnSizes(rows)) return MakeDamageError();
    for (int row_index = 0; row_index < rows.tenants_size(); ++row_index) {
      const auto [key, counts] = GetRow(rows, row_index);
      if (key >= first_key && !visit(key, counts)) return absl::OkStatus();
    }
  }
  return absl::OkStatus();
}

absl::Status FileReader::VerifyChecksums() const {
  for (size_t index = 0; index < tables_.size(); ++index) {
    RETURN_IF_ERROR(ScanTable(index, {}, [](VmKey, const Counts&) { return true; }));
  }
  return absl::OkStatus();
}

}  // namespace shardnat::usage
