#include "wire/link_settings.h"

#include "base/status.h"

namespace shardnat::wire {
namespace {

constexpr size_t kMaxUnderlayMtu = 65'535;
constexpr int kMaxMissCount = 1'000;
constexpr int kMinIntervalsPerHealthPeriod = 8;

absl::Status ValidateHeartbeat(std::string_view name, const HeartbeatSettings& heartbeat,
                               Duration health_period) {
  const Duration max_interval = health_period / kMinIntervalsPerHealthPeriod;
  if (heartbeat.interval < 1ms || heartbeat.interval > max_interval) {
    return MakeInvalidArgument(
        "failover.{}_interval is {}, expected 1ms to {}, which is failover.link_health_period ({}) "
        "/ {}",
        name, FormatDuration(heartbeat.interval), FormatDuration(max_interval),
        FormatDuration(health_period), kMinIntervalsPerHealthPeriod);
  }
  if (heartbeat.miss_count < 2 || heartbeat.miss_count > kMaxMissCount) {
    return MakeInvalidArgument("failover.{}_misses is {}, expected 2 to {}", name,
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
  RETURN_IF_ERROR(
      ValidateHeartbeat("shard_heartbeat", settings.shard_heartbeat, settings.health_period));
  return ValidateHeartbeat("host_heartbeat", settings.host_heartbeat, settings.health_period);
}

}  // namespace shardnat::wire
