#include "replication/settings.h"

#include <string_view>
#include <utility>

#include "base/status.h"
#include "replication/lease.h"

namespace shardnat::replication {
namespace {

constexpr Duration kMaxDuration = kMaxLease;
constexpr int kMinKeepalivesPerLease = 4;

}  // namespace

absl::Status ValidateSettings(const Settings& settings) {
  const std::pair<std::string_view, Duration> durations[] = {
      {"lease", settings.lease},
      {"confirmation_timeout", settings.confirmation_timeout},
      {"hold_down", settings.hold_down},
      {"max_hold_down", settings.max_hold_down},
      {"keepalive_interval", settings.keepalive_interval},
      {"min_retransmission_timeout", settings.min_retransmission_timeout},
      {"max_retransmission_timeout", settings.max_retransmission_timeout},
      {"ack_timeout", settings.ack_timeout},
      {"candidate_timeout", settings.candidate_timeout},
      {"handoff_timeout", settings.handoff_timeout},
      {"relay_period", settings.relay_period},
      {"store_retry_interval", settings.store_retry_interval},
      {"reset_delay", settings.reset_delay},
  };
  for (const auto& [name, value] : durations) {
    if (value <= 0s || value > kMaxDuration) {
      return MakeInvalidArgument("failover.{} is {}, but must be positive and at most {}", name,
                                 FormatDuration(value), FormatDuration(kMaxDuration));
    }
  }
  if (settings.lease < kMinKeepalivesPerLease * settings.keepalive_interval) {
    return MakeInvalidArgument(
        "failover.lease ({}) must be at least {} times failover.keepalive_interval ({})",
        FormatDuration(settings.lease), kMinKeepalivesPerLease,
        FormatDuration(settings.keepalive_interval));
  }
  if (settings.max_hold_down < settings.hold_down) {
    return MakeInvalidArgument("failover.hold_down ({}) exceeds failover.max_hold_down ({})",
                               FormatDuration(settings.hold_down),
                               FormatDuration(settings.max_hold_down));
  }
  if (settings.max_retransmission_timeout < settings.min_retransmission_timeout) {
    return MakeInvalidArgument(
        "failover.min_retransmission_timeout ({}) exceeds failover.max_retransmission_timeout ({})",
        FormatDuration(settings.min_retransmission_timeout),
        FormatDuration(settings.max_retransmission_timeout));
  }
  return absl::OkStatus();
}

}  // namespace shardnat::replication
