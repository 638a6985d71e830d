#include "os/polling.h"

#include <thread>

#include "base/status.h"
#include "os/clock.h"

namespace shardnat::os {

absl::Status RetryWhileUnavailable(Duration timeout, Duration interval,
                                   const std::function<absl::Status()>& attempt) {
  const Time start = ReadClock();
  while (true) {
    absl::Status status = attempt();
    if (!absl::IsUnavailable(status)) return status;
    if (ReadClock() - start >= timeout) {
      return MakeError(absl::StatusCode::kDeadlineExceeded, "timeout after {}: {}",
                       FormatDuration(timeout), std::string{status.message()});
    }
    std::this_thread::sleep_for(interval);
  }
}

}  // namespace shardnat::os
