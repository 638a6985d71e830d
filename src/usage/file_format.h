#pragma once

// A usage file has one table for each minute with traffic. A file of an hour also has their sum.
// It consists of the messages of usage.proto, each with a checksum, and ends with a trailer: the
// size and CRC-32 of the FileIndex before it (4 bytes each, big-endian), and the magic, whose last
// character is the format version.

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "usage/counts.h"

namespace shardnat::usage {

using FileContent = std::shared_ptr<const std::string>;

uint32_t ComputeCrc32(std::string_view data);

class FileWriter {
 public:
  void AddTable(Period period, const Table& table);
  FileContent Finish() &&;

 private:
  std::string content_;
  std::string index_;  // A serialized FileIndex.
};

// Reads only the parts that a query needs. Fails with kDataLoss if one of them is damaged.
class FileReader {
 public:
  static absl::StatusOr<FileReader> Open(const std::filesystem::path& path);
  static absl::StatusOr<FileReader> Open(FileContent content);

  std::vector<Period> ListTables() const;
  // Visits the rows from `first_key` on in ascending order, until `visit` returns false.
  // `table_index` is an index of ListTables().
  absl::Status ScanTable(size_t table_index, VmKey first_key,
                         absl::FunctionRef<bool(VmKey, const Counts&)> visit) const;
  // Reads the whole file.
  absl::Status VerifyChecksums() const;

 private:
  using ReadFunction = std::function<absl::StatusOr<std::string>(uint64_t offset, size_t size)>;
  struct Extent {
    uint64_t offset = 0;
    uint32_t size = 0;
    uint32_t crc32 = 0;
  };

  FileReader(ReadFunction read, uint64_t size) : read_(std::move(read)), size_(size) {}
  static absl::StatusOr<FileReader> Open(ReadFunction read, uint64_t size);
  template <typename Message>
  absl::StatusOr<Message> ReadMessage(Extent extent) const;

  ReadFunction read_;
  uint64_t size_;
  std::vector<std::pair<Period, Extent>> tables_;
};

}  // namespace shardnat::usage
