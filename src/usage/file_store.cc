#include "usage/file_store.h"

#include "base/status.h"
#include "os/file.h"

namespace shardnat::usage {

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
        obsolete_names_.push_back(*name);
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
  if (name.id.is_minute && files_.contains(name.id.GetHourFile())) return false;
  const auto file = files_.find(name.id);
  return file == files_.end() || file->second.version < name.version ||
         (file->second.is_damaged && file->second.version == name.version);
}

void FileStore::Add(const FileName& name, FileContent content) {
  const std::lock_guard lock(mutex_);
  if (IsNeeded(name)) InsertEntry(name, std::move(content));
}

void FileStore::InsertEntry(const FileName& name, FileContent unsaved_content) {
  const FileId& id = name.id;
  auto file = files_.lower_bound(id);
  while (file != files_.end() && (file->first == id || file->first.GetHourFile() == id)) {
    file = EraseEntry(file);
  }
  std::erase(obsolete_names_, name);  // If it has replaced a damaged copy.
  files_[id] = {name.version, std::move(unsaved_content)};
}

FileStore::Iterator FileStore::EraseEntry(Iterator entry) {
  obsolete_names_.push_back({entry->first, entry->second.version});
  return files_.erase(entry);
}

void FileStore::ExpireFiles(Minute first_retained_minute) {
  const std::lock_guard lock(mutex_);
  for (auto file = files_.begin(); file != files_.end();) {
    file =
        file->first.GetPeriod().end <= first_retained_minute ? EraseEntry(file) : std::next(file);
  }
}

absl::Status FileStore::Save() {
  const std::lock_guard save_lock(save_mutex_);
  std::vector<std::pair<FileName, FileContent>> unsaved_files;
  std::vector<FileName> obsolete_names;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, entry] : files_) {
      if (entry.unsaved_content)
        unsaved_files.emplace_back(FileName{id, entry.version}, entry.unsaved_content);
    }
    obsolete_names = obsolete_names_;
  }
  for (const auto& [name, content] : unsaved_files) {
    RETURN_IF_ERROR(
        os::WriteFileAtomically(directory_ / ToString(name), *content, os::kPrivateFileMode));
    const std::lock_guard lock(mutex_);
    const auto file = files_.find(name.id);
    if (file != files_.end() && file->second.version == name.version) {
      file->second.unsaved_content = nullptr;
    }
  }
  for (const FileName& name : obsolete_names) {
    std::error_code error;
    std::filesystem::remove(directory_ / ToString(name), error);
    if (error) return absl::ErrnoToStatus(error.value(), "cannot delete " + ToString(name));
  }
  std::ranges::sort(obsolete_names);
  const std::lock_guard lock(mutex_);
  std::erase_if(obsolete_names_, [&](const FileName& name) {
    return std::ranges::binary_search(obsolete_names, name);
  });
  return absl::OkStatus();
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
    if (file == files_.end()) return absl::AbortedError("a usage file has been replaced");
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
    if (!absl::IsNotFound(status)) return absl::AbortedError("a usage file has been replaced");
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

absl::StatusOr<Records> FileStore::RunQuery(const Query& query, std::span<const FileId> ids) {
  Records records;
  for (const FileId& id : ids) {
    RETURN_IF_ERROR(AccessFile(id, [&](const FileName& name, const FileContent& unsaved_content) {
      ASSIGN_OR_RETURN(const FileReader reader, OpenFile(name, unsaved_content));
      return AddFileRecords(query, reader, records);
    }));
  }
  return records;
}

absl::Status FileStore::MergeHour(const FileId& id) {
  FileWriter writer;
  Table sum;
  for (const StoredFile& file : ListFiles(id.GetPeriod())) {
    const FileId& minute = file.name.id;
    if (!minute.is_minute || minute.GetHourFile() != id) continue;
    ASSIGN_OR_RETURN(const Records records, RunQuery({minute.GetPeriod()}, {&minute, 1}));
    Table table;
    for (const auto& [key, counts] : records) {
      table.emplace_hint(table.end(), key.vm, counts);
      sum[key.vm] += counts;
    }
    writer.AddTable(minute.GetPeriod(), table);
  }
  writer.AddTable(id.GetPeriod(), sum);
  Add({id, 1}, std::move(writer).Finish());
  return absl::OkStatus();
}

}  // namespace shardnat::usage
