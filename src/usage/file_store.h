#pragma once

#include <map>
#include <mutex>
#include <set>
#include <span>
#include <stop_token>
#include <vector>

#include "usage/file_name.h"
#include "usage/query.h"

namespace shardnat::usage {

struct StoredFile {
  FileName name;
  bool is_damaged = false;
};

// The usage files that one shard holds: its own, and copies of other shards'. Thread-safe. Only the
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
  // These do nothing unless Lacks(name). After Add() the file can be read at once, and stays in
  // memory until Save(). AddSavedFile() keeps nothing if it fails, as for damaged content.
  void Add(const FileName& name, FileContent content);
  absl::Status AddSavedFile(const FileName& name, const FileContent& content);
  // Adds ToPinnedName(name). Fails with kAborted if the store does not have that version.
  absl::Status PinFile(const FileName& name);
  // Keeps all files of the latest `retention_days` + 1 days that have any, so that a wrong clock
  // deletes nothing. A pinned file is kept twice as long, for the later minute that may need it.
  void ExpireFiles(Minute first_retained_minute, uint16_t retention_days);
  // By the limits of the last ExpireFiles().
  bool HasExpired(const FileId& id) const;
  // Writes the added files, and deletes the replaced and expired ones.
  absl::Status Save();
  size_t GetUnsavedSize() const;
  // Frees the unsaved files that `is_copied` accepts. They count as damaged, so a pull repairs
  // them.
  void DiscardUnsavedFiles(absl::FunctionRef<bool(const FileId&)> is_copied);

  // Reads the files that have changed on disk since their last verification, and about
  // `scrub_size` bytes of the others, in turn. Fails with kDataLoss if it has found new damage.
  // Only one thread may call it.
  absl::Status VerifyFiles(uint64_t scrub_size, const std::stop_token& stop_token);

  std::vector<StoredFile> ListFiles(Period period = {0, UINT32_MAX}) const;

  // These use the latest version of a file. They fail with kAborted if it has been replaced by the
  // file of its hour, and with kDataLoss, after which it is listed as damaged.
  absl::StatusOr<std::pair<FileName, FileContent>> ReadFile(const FileId& id);
  // Returns the file of the hour `id`, which is made from the files of its minutes.
  absl::StatusOr<std::pair<FileName, FileContent>> MergeHour(const FileId& id);
  // The corrections, and the files that start before `sealed_end`, need exactly the named version,
  // pinned or not. For the other files a later one will do.
  absl::StatusOr<Records> RunQuery(const Query& query, std::span<const FileName> names,
                                   std::span<const Correction> corrections = {},
                                   Minute sealed_end = 0);

 private:
  struct Entry {
    uint32_t version = 0;
    FileContent unsaved_content;
    bool is_damaged = false;
    int64_t verified_change_time_ns = 0;  // The file's st_ctim at its last verification.
  };
  using Iterator = std::map<FileId, Entry>::iterator;

  // These five need `mutex_`.
  bool IsBeforeRetention(const FileId& id) const;
  bool IsNeeded(const FileName& name) const;
  bool IsDeletable(const FileName& name) const;
  void InsertEntry(const FileName& name, FileContent unsaved_content);
  Iterator EraseEntry(Iterator entry);
  // These two need `save_mutex_`.
  absl::Status WriteUnsavedFiles();
  absl::Status DeleteObsoleteFiles();
  // Adds `name` unless the store has it. `create` puts the file at the given path.
  absl::Status CreateFile(const FileName& name,
                          absl::FunctionRef<absl::Status(const std::filesystem::path&)> create);
  // Calls `read` with the latest version, again if that is replaced meanwhile.
  absl::Status AccessFile(
      const FileId& id,
      absl::FunctionRef<absl::Status(const FileName&, const FileContent& unsaved_content)> read);
  absl::StatusOr<FileReader> OpenFile(const FileName& name,
                                      const FileContent& unsaved_content) const;
  absl::Status ReadVersion(const FileName& name, bool is_exact,
                           absl::FunctionRef<absl::Status(const FileReader&)> read);
  // Returns the number of bytes that it has read.
  absl::StatusOr<uint64_t> VerifyFile(const FileId& id, bool is_forced, int64_t& change_time_ns);

  const std::filesystem::path directory_;
  std::mutex save_mutex_;  // Serializes the changes of the disk.
  mutable std::mutex mutex_;
  std::map<FileId, Entry> files_;            // Guarded by mutex_.
  std::set<FileName> obsolete_names_;        // They may be on disk. Guarded by mutex_.
  Minute first_retained_minute_ = 0;         // Guarded by mutex_.
  Minute first_retained_pinned_minute_ = 0;  // Guarded by mutex_.

  // Only for VerifyFiles().
  FileId last_scrubbed_id_;
  int64_t scrub_credit_ = 0;  // In bytes.
  // An earlier process has verified the files with an earlier st_ctim. 0 after the first pass.
  std::optional<int64_t> trusted_time_ns_;
  int64_t saved_verification_time_ns_ = 0;
};

}  // namespace shardnat::usage
