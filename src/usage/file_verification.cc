// FileStore::VerifyFiles() of usage/file_store.h.

#include <sys/stat.h>

#include "base/number.h"
#include "base/status.h"
#include "os/file.h"
#include "os/system_error.h"
#include "usage/file_store.h"

namespace shardnat::usage {
namespace {

// Holds a time up to which all changes of the files have been verified. Without it, each restart
// would wait for a read of the whole directory.
constexpr std::string_view kVerificationFileName = "verified";
constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr int64_t kVerificationSaveIntervalNs = 600 * kNanosecondsPerSecond;
// What a small file costs in the budget of a scrub.
constexpr uint64_t kMinReadSize = 64 << 10;

}  // namespace

absl::StatusOr<uint64_t> FileStore::VerifyFile(const FileId& id, bool is_forced,
                                               int64_t& change_time_ns) {
  uint64_t read_size = 0;
  RETURN_IF_ERROR(AccessFile(id, [&](const FileName& name, const FileContent& unsaved_content) {
    if (unsaved_content) return absl::OkStatus();
    const std::filesystem::path path = directory_ / ToString(name);
    struct stat info {};
    RETURN_IF_ERROR(
        os::CheckSystemCall(stat(path.c_str(), &info), "cannot read {}", path.native()));
    change_time_ns = info.st_ctim.tv_sec * kNanosecondsPerSecond + info.st_ctim.tv_nsec;
    int64_t verified_time_ns = 0;
    if (const std::lock_guard lock(mutex_); files_.contains(id)) {
      verified_time_ns = std::exchange(files_[id].verified_change_time_ns, change_time_ns);
    }
    if (!is_forced && (change_time_ns == verified_time_ns || change_time_ns < trusted_time_ns_)) {
      return absl::OkStatus();
    }
    read_size = std::max<uint64_t>(info.st_size, kMinReadSize);
    ASSIGN_OR_RETURN(const FileReader reader, FileReader::Open(path));
    return reader.VerifyChecksums();
  }));
  return read_size;
}

absl::Status FileStore::VerifyFiles(uint64_t scrub_size, const std::stop_token& stop_token) {
  const std::filesystem::path time_path = directory_ / kVerificationFileName;
  if (!trusted_time_ns_) {
    trusted_time_ns_ = ParseNumber<int64_t>(os::ReadFile(time_path).value_or("")).value_or(0);
  }
  scrub_credit_ = std::min<int64_t>(scrub_credit_, 0) + static_cast<int64_t>(scrub_size);
  absl::Status damage;
  bool is_intact = true;
  int64_t latest_change_time_ns = 0;
  for (const auto& [name, is_damaged] : ListFiles()) {
    if (stop_token.stop_requested()) return absl::CancelledError();
    is_intact &= !is_damaged;
    if (is_damaged) continue;
    const bool is_scrubbed = scrub_credit_ > 0 && name.id > last_scrubbed_id_;
    int64_t change_time_ns = 0;
    const absl::StatusOr<uint64_t> read_size = VerifyFile(name.id, is_scrubbed, change_time_ns);
    if (absl::IsDataLoss(read_size.status())) damage.Update(read_size.status());
    latest_change_time_ns = std::max(latest_change_time_ns, change_time_ns);
    if (!is_scrubbed) continue;
    last_scrubbed_id_ = name.id;
    scrub_credit_ -= static_cast<int64_t>(read_size.value_or(kMinReadSize));
  }
  if (scrub_credit_ > 0) last_scrubbed_id_ = {};
  trusted_time_ns_ = 0;
  if (is_intact && damage.ok() &&
      std::abs(latest_change_time_ns - saved_verification_time_ns_) > kVerificationSaveIntervalNs) {
    saved_verification_time_ns_ = latest_change_time_ns;
    // A failure only makes the next start verify more files.
    os::WriteFileAtomically(time_path, std::to_string(latest_change_time_ns), os::kPrivateFileMode)
        .IgnoreError();
  } else if (!damage.ok()) {
    saved_verification_time_ns_ = 0;
    std::error_code ignored_error;
    std::filesystem::remove(time_path, ignored_error);
  }
  return damage;
}

}  // namespace shardnat::usage
