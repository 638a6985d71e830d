#include "wire/link_settings.h"

#include "base/status.h"

namespace shardnat::wire {
namespace {

constexpr size_t kMinUnderlayMtu = 1'380;  // Leaves VMs an MTU of 1,280.
constexpr size_t kMaxUnderlayMtu = 65'535;
constexpr int kMaxMissCount = 1'000;
constexpr int kMinIntervalsPerPacketAge = 8;

absl::Status ValidateHeartbeat(std::string_view name, const HeartbeatSettings& heartbeat,
                               Duration max_packet_age) {
  const Duration max_interval = max_packet_age / kMinIntervalsPerPacketAge;
  if (heartbeat.interval < 1ms || heartbeat.interval > max_interval) {
    return MakeInvalidArgument("the {} interval is {}, expected 1ms to {} (max_packet_age / {})",
                               name, FormatDuration(heartbeat.interval),
                               FormatDuration(max_interval), kMinIntervalsPerPacketAge);
  }
  if (heartbeat.miss_count < 2 || heartbeat.miss_count > kMaxMissCount) {
    return MakeInvalidArgument("the {} miss count is {}, expected 2 to {}", name,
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
      ValidateHeartbeat("shard_heartbeat", settings.shard_heartbeat, settings.max_packet_age));
  return ValidateHeartbeat("host_heartbeat", settings.host_heartbeat, settings.max_packet_age);
}

}  // namespace shardnat::wire
