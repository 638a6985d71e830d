#include "flowlog/settings.h"

#include "base/status.h"

namespace shardnat::flowlog {

absl::Status ValidateSettings(const Settings& settings) {
  constexpr uint32_t kMinSizeMib = 4;
  if (settings.GetGuaranteedSizeMib() < kMinSizeMib) {
    return MakeInvalidArgument("flow_log.{} ({}) must be at least {}",
                               settings.max_size_mib ? "max_size_mib" : "min_size_mib",
                               settings.GetGuaranteedSizeMib(), kMinSizeMib);
  }
  if (settings.min_free_percent < 1 || settings.min_free_percent > 100) {
    return MakeInvalidArgument("flow_log.min_free_percent ({}) must be from 1 to 100",
                               settings.min_free_percent);
  }
  if (settings.ipfix_collector && settings.ipfix_collector->port == 0) {
    return MakeInvalidArgument("flow_log.ipfix_collector must have a port other than 0");
  }
  return absl::OkStatus();
}

}  // namespace shardnat::flowlog
