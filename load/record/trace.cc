#include "load/record/trace.h"

#include "os/system_error.h"

namespace shardnat::load {

absl::Status Trace::Open(const std::filesystem::path& path) {
  file_.open(path);
  return os::CheckSystemCall(IsOpen() ? 0 : -1, "cannot create {}", path.native());
}

void Trace::WriteRow(std::string_view kind, nlohmann::json row) {
  if (!IsOpen()) return;
  row["kind"] = kind;
  row["clock_s"] = std::chrono::round<std::chrono::milliseconds>(os::ReadClock() - start_time_) /
                   std::chrono::duration<double>(1);
  const std::lock_guard lock(mutex_);
  file_ << row << '\n' << std::flush;  // A run that is killed keeps its rows.
}

}  // namespace shardnat::load
