#include "api/audit_log.h"

#include <fcntl.h>

#include "absl/time/clock.h"
#include "admin/json.h"
#include "base/calendar_time.h"
#include "base/status.h"
#include "os/file.h"

namespace shardnat::api {

absl::Status AppendAuditEntry(const std::filesystem::path& path, nlohmann::json entry) {
  entry["time"] = FormatCalendarTime(absl::Now());
  ASSIGN_OR_RETURN(const os::FileDescriptor file,
                   os::OpenFile(path, O_WRONLY | O_CREAT | O_APPEND, os::kPrivateFileMode));
  return os::WriteAll(file, admin::FormatJson(entry) + "\n", path.native());
}

}  // namespace shardnat::api
