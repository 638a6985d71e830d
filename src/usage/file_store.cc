#include "usage/file_store.h"

#include "base/status.h"
#include "os/file.h"

namespace shardnat::usage {
namespace {

bool IsUnpinnedMinute(const FileId& id) { return id.is_minute && !id.IsPinned(); }

absl::Status MakeReplacementError() { return absl::AbortedError("a usage file has been replaced"); }

}  // namespace

absl::Status FileStore::Load() {
  RETURN_IF_ERROR(os::CreateDirectories(directory_));
  const std::lock_guard save_lock(save_mutex_);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end;
       entry.increment(error)) {
    const std::filesystem::path& path = entry->path();
    if (const auto name = ParseFileName(path.filename().native())) {
      const std::lock_guard lock(mutex_);
      const auto loaded = files_.find(name->id);
      if (IsNeeded(*name)) {
        InsertEntry(*name, nullptr);
      } else if (loaded == files_.end() || loaded->second.version != name->version) {
        obsolete_names_.insert(*name);
      }
    } else if (ParseFileName(path.stem().native())) {
      std::error_code ignored_error;
      std::filesystem::remove(path, ignored_error);  // A crash has interrupted its write.
    }
  }
  if (!error) return absl::OkStatus();
  return absl::ErrnoToStatus(error.value(), "cannot list " + directory_.native());
}

bool FileStore::Lacks(const FileName& name) const {
  const std::lock_guard lock(mutex_);
  return IsNeeded(name);
}

bool FileStore::IsNeeded(const FileName& name) const {
  if (IsUnpinnedMinute(name.id) && files_.contains(name.id.GetHourFile())) return false;
  const auto file = files_.find(name.id);
  return file == files_.end() || file->second.version < name.version ||
         (file->second.is_damaged && file->second.version == name.version);
}

void FileStore::Add(const FileName& name, FileContent content) {
  const std::lock_guard lock(mutex_);
  if (IsNeeded(name)) InsertEntry(name, std::move(content));
}

absl::Status FileStore::AddSavedFile(const FileName& name, const FileContent& content) {
  if (!Lacks(name)) return absl::OkStatus();
  ASSIGN_OR_RETURN(const FileReader reader, FileReader::Open(content));
  RETURN_IF_ERROR(reader.VerifyChecksums());
  return CreateFile(name, [&](const std::filesystem::path& path) {
    return os::WriteFileAtomically(path, *content, os::kPrivateFileMode);
  });
}

absl::Status FileStore::CreateFile(
    const FileName& name, absl::FunctionRef<absl::Status(const std::filesystem::path&)> create) {
  const std::lock_guard save_lock(save_mutex_);
  if (!Lacks(name)) return absl::OkStatus();
  RETURN_IF_ERROR(create(directory_ / ToString(name)));
  if (const std::lock_guard lock(mutex_); IsNeeded(name)) {
    InsertEntry(name, nullptr);
  } else {
    obsolete_names_.insert(name);
  }
  DeleteObsoleteFiles().IgnoreError();  // The next Save() reports it.
  return absl::OkStatus();
}

absl::Status FileStore::PinFile(const FileName& name) {
  if (!Lacks(ToPinnedName(name))) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto file, ReadFile(name.id));
  if (file.first != name) return MakeReplacementError();
  return CreateFile(ToPinnedName(name), [&](const std::filesystem::path& path) {
    const absl::Status status = os::LinkFileAtomically(directory_ / ToString(name), path);
    // The version is unsaved, or has just been replaced.
    return absl::IsNotFound(status)
               ? os::WriteFileAtomically(path, *file.second, os::kPrivateFileMode)
               : status;
  });
}

void FileStore::InsertEntry(const FileName& name, FileContent unsaved_content) {
  const FileId& id = name.id;
  auto file = files_.lower_bound(id);
  while (file != files_.end() && (file->first == id || file->first.GetHourFile() == id)) {
    file = file->first == id || !file->first.IsPinned() ? EraseEntry(file) : std::next(file);
  }
  obsolete_names_.erase(name);  // If it has replaced a damaged copy.
  files_[id] = {name.version, std::move(unsaved_content)};
}

FileStore::Iterator FileStore::EraseEntry(Iterator entry) {
  if (!entry->second.unsaved_content) obsolete_names_.insert({entry->first, entry->second.version});
  return files_.erase(entry);
}

void FileStore::ExpireFiles(Minute first_retained_minute, uint16_t retention_days) {
  const std::lock_guard lock(mutex_);
  std::set<Minute> days;
  for (const auto& [id, entry] : files_) days.insert(id.start / kMinutesPerDay);
  if (days.size() <= retention_days) return;
  const Minute limit =
      std::min(first_retained_minute, *std::next(days.rbegin(), retention_days) * kMinutesPerDay);
  first_retained_minute_ = limit;
  first_retained_pinned_minute_ = limit - std::min(limit, retention_days * kMinutesPerDay);
  for (auto file = files_.begin(); file != files_.end();) {
    file = IsBeforeRetention(file->first) ? EraseEntry(file) : std::next(file);
  }
}

bool FileStore::HasExpired(const FileId& id) const {
  const std::lock_guard lock(mutex_);
  return IsBeforeRetention(id);
}

bool FileStore::IsBeforeRetention(const FileId& id) const {
  return id.GetPeriod().end <=
         (id.IsPinned() ? first_retained_pinned_minute_ : first_retained_minute_);
}

absl::Status FileStore::Save() {
  const std::lock_guard save_lock(save_mutex_);
  absl::Status status = DeleteObsoleteFiles();  // The writes may need the space.
  status.Update(WriteUnsavedFiles());
  status.Update(DeleteObsoleteFiles());
  return status;
}

absl::Status FileStore::WriteUnsavedFiles() {
  std::vector<std::pair<FileName, FileContent>> unsaved_files;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, entry] : files_) {
      if (entry.unsaved_content)
        unsaved_files.emplace_back(FileName{id, entry.version}, entry.unsaved_content);
    }
  }
  for (const auto& [name, content] : unsaved_files) {
    RETURN_IF_ERROR(
        os::WriteFileAtomically(directory_ / ToString(name), *content, os::kPrivateFileMode));
    const std::lock_guard lock(mutex_);
    const auto file = files_.find(name.id);
    if (file != files_.end() && file->second.version == name.version) {
      file->second = {name.version};
    } else {
      obsolete_names_.insert(name);
    }
  }
  return absl::OkStatus();
}

bool FileStore::IsDeletable(const FileName& name) const {
  auto replacement = files_.find(name.id);
  if (replacement == files_.end() && IsUnpinnedMinute(name.id)) {
    replacement = files_.find(name.id.GetHourFile());
  }
  return replacement == files_.end() ||
         !(replacement->second.unsaved_content || replacement->second.is_damaged);
}

absl::Status FileStore::DeleteObsoleteFiles() {
  std::vector<FileName> names;
  {
    const std::lock_guard lock(mutex_);
    std::ranges::copy_if(obsolete_names_, std::back_inserter(names),
                         std::bind_front(&FileStore::IsDeletable, this));
  }
  for (const FileName& name : names) {
    std::error_code error;
    std::filesystem::remove(directory_ / ToString(name), error);
    if (error) return absl::ErrnoToStatus(error.value(), "cannot delete " + ToString(name));
    const std::lock_guard lock(mutex_);
    obsolete_names_.erase(name);
  }
  return absl::OkStatus();
}

size_t FileStore::GetUnsavedSize() const {
  const std::lock_guard lock(mutex_);
  size_t size = 0;
  for (const auto& [id, entry] : files_) {
    if (entry.unsaved_content) size += entry.unsaved_content->size();
  }
  return size;
}

void FileStore::DiscardUnsavedFiles(absl::FunctionRef<bool(const FileId&)> is_copied) {
  const std::lock_guard lock(mutex_);
  for (auto& [id, entry] : files_) {
    if (entry.unsaved_content && is_copied(id)) entry = {entry.version, nullptr, true};
  }
}

std::vector<StoredFile> FileStore::ListFiles(Period period) const {
  const std::lock_guard lock(mutex_);
  std::vector<StoredFile> files;
  for (const auto& [id, entry] : files_) {
    if (id.GetPeriod().Overlaps(period)) files.push_back({{id, entry.version}, entry.is_damaged});
  }
  return files;
}

absl::Status FileStore::AccessFile(
    const FileId& id, absl::FunctionRef<absl::Status(const FileName&, const FileContent&)> read) {
  std::unique_lock lock(mutex_);
  while (true) {
    auto file = files_.find(id);
    if (file == files_.end()) return MakeReplacementError();
    const Entry entry = file->second;
    const FileName name{id, entry.version};
    lock.unlock();
    absl::Status status = read(name, entry.unsaved_content);
    if (status.ok() || absl::IsResourceExhausted(status)) return status;
    lock.lock();
    file = files_.find(id);
    if (file != files_.end() && file->second.version == name.version) {
      file->second.is_damaged = true;
      return MakeError(absl::StatusCode::kDataLoss, "{}: {}", ToString(name),
                       std::string(status.message()));
    }
    if (!absl::IsNotFound(status)) return MakeReplacementError();
  }
}

absl::StatusOr<FileReader> FileStore::OpenFile(const FileName& name,
                                               const FileContent& unsaved_content) const {
  return unsaved_content ? FileReader::Open(unsaved_content)
                         : FileReader::Open(directory_ / ToString(name));
}

absl::StatusOr<std::pair<FileName, FileContent>> FileStore::ReadFile(const FileId& id) {
  std::pair<FileName, FileContent> result;
  RETURN_IF_ERROR(AccessFile(id, [&](const FileName& name, const FileContent& unsaved_content) {
    result = {name, unsaved_content};
    if (unsaved_content) return absl::OkStatus();
    ASSIGN_OR_RETURN(std::string content, os::ReadFile(directory_ / ToString(name), SIZE_MAX / 2));
    result.second = std::make_shared<const std::string>(std::move(content));
    ASSIGN_OR_RETURN(const FileReader reader, FileReader::Open(result.second));
    return reader.VerifyChecksums();
  }));
  return result;
}

absl::Status FileStore::ReadVersion(const FileName& name, bool is_exact,
                                    absl::FunctionRef<absl::Status(const FileReader&)> read) {
  const FileName pinned_name = ToPinnedName(name);
  bool is_replaced = false;
  const auto read_file = [&](const FileName& found_name, const FileContent& unsaved_content) {
    is_replaced =
        found_name.version < name.version || (is_exact && found_name.version > name.version);
    if (is_replaced) return absl::OkStatus();
    ASSIGN_OR_RETURN(const FileReader reader, OpenFile(found_name, unsaved_content));
    return read(reader);
  };
  RETURN_IF_ERROR(AccessFile(Lacks(pinned_name) ? name.id : pinned_name.id, read_file));
  return is_replaced ? MakeReplacementError() : absl::OkStatus();
}

absl::StatusOr<Records> FileStore::RunQuery(const Query& query, std::span<const FileName> names,
                                            std::span<const Correction> corrections,
                                            Minute sealed_end) {
  Records records;
  for (const FileName& name : names) {
    RETURN_IF_ERROR(ReadVersion(name, name.id.start < sealed_end, [&](const FileReader& reader) {
      return AddFileRecords(query, reader, records);
    }));
  }
  for (const Correction& correction : corrections) {
    RETURN_IF_ERROR(ReadVersion(correction.file, /*is_exact=*/true, [&](const FileReader& reader) {
      return AddCorrection(query, correction, reader, records);
    }));
  }
  return records;
}

absl::StatusOr<std::pair<FileName, FileContent>> FileStore::MergeHour(const FileId& id) {
  FileWriter writer;
  Table sum;
  for (const StoredFile& file : ListFiles(id.GetPeriod())) {
    const FileId& minute = file.name.id;
    if (!IsUnpinnedMinute(minute) || minute.GetHourFile() != id) continue;
    ASSIGN_OR_RETURN(const Records records, RunQuery({minute.GetPeriod()}, {&file.name, 1}));
    Table table;
    for (const auto& [key, counts] : records) {
      table.emplace_hint(table.end(), key.vm, counts);
      sum[key.vm] += counts;
    }
    writer.AddTable(minute.GetPeriod(), table);
  }
  writer.AddTable(id.GetPeriod(), sum);
  return std::pair(FileName{id, 1}, std::move(writer).Finish());
}

}  // namespace shardnat::usage
