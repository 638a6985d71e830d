#include "wire/link_settings.h"

#include "base/status.h"

namespace shardnat::wire {
namespace {

constexpr size_t kMaxUnderlayMtu = 65'535;
constexpr int kMaxMissCount = 1'000;
constexpr int kMinIntervalsPerHealthPeriod = 8;

absl::Status ValidateHeartbeat(const HeartbeatSettings& heartbeat, Duration health_period) {
  const Duration max_interval = health_period / kMinIntervalsPerHealthPeriod;
  if (heartbeat.interval < 1ms || heartbeat.interval > max_interval) {
    return MakeInvalidArgument(
        "failover.shard_heartbeat_interval is {}, expected 1ms to {}, which is "
        "failover.link_health_period ({}) / {}",
        FormatDuration(heartbeat.interval), FormatDuration(max_interval),
        FormatDuration(health_period), kMinIntervalsPerHealthPeriod);
  }
  if (heartbeat.miss_count < 2 || heartbeat.miss_count > kMaxMissCount) {
    return MakeInvalidArgument("failover.shard_heartbeat_misses is {}, expected 2 to {}",
                               heartbeat.miss_count, kMaxMissCount);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status ValidateLinkSettings(const LinkSettings& settings) {
  if (settings.underlay_mtu < kMinUnderlayMtu || settings.underlay_mtu > kMaxUnderlayMtu) {
    return MakeInvalidArgument("underlay_mtu is {}, expected {} to {}", settings.underlay_mtu,
                               kMinUnderlayMtu, kMaxUnderlayMtu);
  }
  return ValidateHeartbeat(settings.shard_heartbeat, settings.health_period);
}

}  // namespace shardnat::wire
