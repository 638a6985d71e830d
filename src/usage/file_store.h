#pragma once

#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "usage/file_name.h"
#include "usage/query.h"

namespace shardnat::usage {

struct StoredFile {
  FileName name;
  bool is_damaged = false;
};

// The usage files that one shard holds: its own, and copies of other shards'. A file can be read
// from the moment it is added, and stays in memory until it has been saved. Thread-safe. Only the
// methods that return a status touch the disk.
//
// Invariant: no file in `files_` replaces another one. On disk, a replaced file is deleted only
// after its replacement has been saved.
class FileStore {
 public:
  explicit FileStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Creates the directory, and adds the files in it.
  absl::Status Load();

  // Whether the store has neither an undamaged copy of `name` nor a file that replaces it.
  bool Lacks(const FileName& name) const;
  // Does nothing unless Lacks(name).
  void Add(const FileName& name, FileContent content);
  void ExpireFiles(Minute first_retained_minute);
  // Writes the added files, and deletes the replaced and expired ones.
  absl::Status Save();

  std::vector<StoredFile> ListFiles(Period period = {0, UINT32_MAX}) const;

  // These use the latest version of a file. They fail with kAborted if it has been replaced by the
  // file of its hour, and with kDataLoss, after which it is listed as damaged.
  absl::StatusOr<std::pair<FileName, FileContent>> ReadFile(const FileId& id);
  absl::StatusOr<Records> RunQuery(const Query& query, std::span<const FileId> ids);
  // Adds the file of the hour `id`, which is made from the files of its minutes.
  absl::Status MergeHour(const FileId& id);

 private:
  struct Entry {
    uint32_t version = 0;
    FileContent unsaved_content;
    bool is_damaged = false;
  };
  using Iterator = std::map<FileId, Entry>::iterator;

  // These three need `mutex_`.
  bool IsNeeded(const FileName& name) const;
  void InsertEntry(const FileName& name, FileContent unsaved_content);
  Iterator EraseEntry(Iterator entry);
  // Calls `read` with the latest version, again if that is replaced meanwhile.
  absl::Status AccessFile(
      const FileId& id,
      absl::FunctionRef<absl::Status(const FileName&, const FileContent& unsaved_content)> read);
  absl::StatusOr<FileReader> OpenFile(const FileName& name,
                                      const FileContent& unsaved_content) const;

  const std::filesystem::path directory_;
  std::mutex save_mutex_;  // Serializes Save().
  mutable std::mutex mutex_;
  std::map<FileId, Entry> files_;         // Guarded by mutex_.
  std::vector<FileName> obsolete_names_;  // Guarded by mutex_.
};

}  // namespace shardnat::usage
