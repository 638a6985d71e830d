#include "flowlog/settings.h"

#include "base/status.h"

namespace shardnat::flowlog {

absl::Status ValidateSettings(const Settings& settings) {
  constexpr uint32_t kMinSizeMib = 4;
  if (settings.max_size_mib < kMinSizeMib) {
    return MakeInvalidArgument("flow_log.max_size_mib ({}) must be at least {}",
                               settings.max_size_mib, kMinSizeMib);
  }
  if (settings.ipfix_collector && settings.ipfix_collector->port == 0) {
    return MakeInvalidArgument("flow_log.ipfix_collector must have a port other than 0");
  }
  return absl::OkStatus();
}

}  // namespace shardnat::flowlog
