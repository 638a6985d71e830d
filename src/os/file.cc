#include "os/file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>

#include "absl/strings/ascii.h"
#include "absl/strings/strip.h"
#include "os/system_error.h"

namespace shardnat::os {
namespace {

// Makes the creation or renaming of `path` durable.
absl::Status SyncParentDirectory(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const FileDescriptor directory,
                   OpenFile(path.parent_path() / ".", O_RDONLY | O_DIRECTORY));
  return CheckSystemCall(fsync(directory.Get()), "cannot sync the directory of {}", path.native());
}

// Gives `file` the owner of the file at `path` that root replaces, unless any user may have created
// that. Returns the result of the system call.
int CopyOwner(const std::filesystem::path& path, const FileDescriptor& file) {
  struct stat replaced = {};
  struct stat directory = {};
  if (geteuid() != 0 || lstat(path.c_str(), &replaced) != 0 || replaced.st_uid == 0 ||
      stat((path.parent_path() / ".").c_str(), &directory) != 0 ||
      (directory.st_mode & S_IWOTH) != 0) {
    return 0;
  }
  return fchown(file.Get(), replaced.st_uid, replaced.st_gid);
}

}  // namespace

absl::StatusOr<FileDescriptor> OpenFile(const std::filesystem::path& path, int flags, mode_t mode) {
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, mode));
  RETURN_IF_ERROR(CheckSystemCall(file.Get(), "cannot open {}", path.native()));
  return file;
}

absl::StatusOr<std::string> ReadFile(const std::filesystem::path& path, size_t max_byte_count) {
  ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_RDONLY));
  std::string content;
  std::array<char, 16'384> buffer;
  while (content.size() <= max_byte_count) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(read(file.Get(), buffer.data(), buffer.size()));
    RETURN_IF_ERROR(CheckSystemCall(byte_count, "cannot read {}", path.native()));
    if (byte_count == 0) return content;
    content.append(buffer.data(), byte_count);
  }
  return MakeInvalidArgument("{} is larger than {} bytes", path.native(), max_byte_count);
}

absl::StatusOr<std::string> ReadSecretFile(const std::filesystem::path& path) {
  constexpr size_t kMaxSecretFileSize = 16'384;
  ASSIGN_OR_RETURN(const std::string content, ReadFile(path, kMaxSecretFileSize));
  struct stat information {};
  RETURN_IF_ERROR(
      CheckSystemCall(stat(path.c_str(), &information), "cannot read {}", path.native()));
  if ((information.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return MakeFailedPrecondition("{0} holds a secret but has mode {1:04o}; run `chmod 600 {0}`",
                                  path.native(), information.st_mode & ALLPERMS);
  }
  return std::string(absl::StripAsciiWhitespace(absl::StripPrefix(content, "\xEF\xBB\xBF")));
}

absl::Status WriteAll(const FileDescriptor& file, std::string_view content, std::string_view name) {
  while (!content.empty()) {
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(write(file.Get(), content.data(), content.size()));
    RETURN_IF_ERROR(CheckSystemCall(byte_count, "cannot write {}", name));
    content.remove_prefix(byte_count);
  }
  return absl::OkStatus();
}

absl::Status WriteFileAtomically(const std::filesystem::path& path, std::string_view content,
                                 mode_t mode) {
  std::string temporary_path = path.native() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  RETURN_IF_ERROR(CheckSystemCall(file.Get(), "cannot create {}", path.native()));
  absl::Status status = WriteAll(file, content, path.native());
  const auto check_result = [&](int result) {
    status = CheckSystemCall(result, "cannot write {}", path.native());
  };
  if (status.ok()) check_result(CopyOwner(path, file));
  if (status.ok()) check_result(fchmod(file.Get(), mode));
  if (status.ok()) check_result(fsync(file.Get()));
  if (status.ok()) check_result(rename(temporary_path.c_str(), path.c_str()));
  if (status.ok()) return SyncParentDirectory(path);
  unlink(temporary_path.c_str());
  return status;
}

absl::Status LinkFileAtomically(const std::filesystem::path& existing_path,
                                const std::filesystem::path& path) {
  const std::string temporary_path = path.native() + ".link";
  RETURN_IF_ERROR(CheckSystemCall(link(existing_path.c_str(), temporary_path.c_str()),
                                  "cannot create {}", path.native()));
  const absl::Status status = CheckSystemCall(rename(temporary_path.c_str(), path.c_str()),
                                              "cannot write {}", path.native());
  unlink(temporary_path.c_str());  // rename() keeps it if both names were of one file.
  return status.ok() ? SyncParentDirectory(path) : status;
}

absl::Status CreateDirectories(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (!error) return absl::OkStatus();
  return absl::ErrnoToStatus(error.value(), "cannot create the directory " + path.native());
}

std::filesystem::path GetDescriptorPath(const FileDescriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.Get());
}

}  // namespace shardnat::os
