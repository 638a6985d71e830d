#include "api/audit_log.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "absl/time/clock.h"
#include "admin/json.h"
#include "base/calendar_time.h"
#include "base/status.h"
#include "os/file.h"
#include "os/system_error.h"

namespace shardnat::api {

absl::Status AppendAuditEntry(const std::filesystem::path& path, nlohmann::json entry) {
  entry["time"] = FormatCalendarTime(absl::Now());
  ASSIGN_OR_RETURN(const os::FileDescriptor file,
                   os::OpenFile(path, O_RDWR | O_CREAT | O_APPEND, os::kPrivateFileMode));
  const auto check_result = [&](ssize_t result) {
    return os::CheckSystemCall(result, "cannot write {}", path.native());
  };
  std::string line = admin::FormatJson(entry) + "\n";
  RETURN_IF_ERROR(check_result(TEMP_FAILURE_RETRY(flock(file.Get(), LOCK_EX))));
  struct stat metadata = {};
  RETURN_IF_ERROR(check_result(fstat(file.Get(), &metadata)));
  if (!S_ISREG(metadata.st_mode)) return os::WriteAll(file, line, path.native());

  if (metadata.st_size == 0) {
    ASSIGN_OR_RETURN(const os::FileDescriptor directory,
                     os::OpenFile(path.parent_path() / ".", O_RDONLY | O_DIRECTORY));
    RETURN_IF_ERROR(check_result(fsync(directory.Get())));
  } else {
    char last_byte = 0;
    RETURN_IF_ERROR(check_result(pread(file.Get(), &last_byte, 1, metadata.st_size - 1)));
    if (last_byte != '\n') line.insert(0, "\n");  // A power loss has left a partial line.
  }
  if (absl::Status status = os::WriteAll(file, line, path.native()); !status.ok()) {
    status.Update(check_result(ftruncate(file.Get(), metadata.st_size)));
    return status;
  }
  RETURN_IF_ERROR(check_result(flock(file.Get(), LOCK_UN)));  // Threads can share a disk flush.
  return check_result(fdatasync(file.Get()));
}

}  // namespace shardnat::api
