#include "slice/settings.h"

#include <utility>

#include "base/status.h"

namespace shardnat::slice {

absl::Status ValidateSettings(const Settings& settings) {
  constexpr size_t kMinWaitingBytes = 256 << 10;
  constexpr uint32_t kMaxResponsesPerSecond = 10'000'000;

  RETURN_IF_ERROR(nat::ValidateSettings(settings.nat));
  for (const auto& [name, duration] :
       {std::pair("renewal_commit_timeout", settings.renewal_commit_timeout),
        std::pair("quota.retransmission_interval", settings.quota.retransmission_interval)}) {
    if (duration <= 0s || duration >= settings.first_packet_timeout) {
      return MakeInvalidArgument(
          "{} is {}; it must be positive and below first_packet_timeout ({})", name,
          FormatDuration(duration), FormatDuration(settings.first_packet_timeout));
    }
  }
  if (settings.release_scan_interval <= 0s) {
    return MakeInvalidArgument("release_scan_interval must be positive");
  }
  if (settings.max_waiting_bytes < kMinWaitingBytes) {
    return MakeInvalidArgument("max_waiting_bytes is {}; it must be at least {}",
                               settings.max_waiting_bytes, kMinWaitingBytes);
  }
  if (settings.max_responses_per_second == 0 ||
      settings.max_responses_per_second > kMaxResponsesPerSecond) {
    return MakeInvalidArgument("max_responses_per_second is {}; it must be from 1 to {}",
                               settings.max_responses_per_second, kMaxResponsesPerSecond);
  }
  return absl::OkStatus();
}

}  // namespace shardnat::slice
