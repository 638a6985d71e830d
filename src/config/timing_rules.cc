#include "config/timing_rules.h"

#include <string_view>

#include "base/status.h"
#include "slice/refused_packets.h"
#include "slice/settings.h"

namespace shardnat::config {
namespace {

// The clocks of two nodes differ in rate by less than this.
constexpr double kMaxClockRateRatio = 1.05;

// A copy of a refused packet may wait for the map and for admission after its last link, and the
// slice must still remember the refusal then.
constexpr Duration kMaxPacketAgeLimit = 3s;
static_assert(kMaxPacketAgeLimit + 2 * slice::Settings().first_packet_timeout <
              slice::RefusedPackets::kRetention);

// A packet must have left the gateway before its port is reused. It is at most `max_packet_age` old
// after a time of `delay`, which the key `delay_key` sets.
absl::Status CheckQuarantineCovers(const ClusterSettings& settings, std::string_view delay_key,
                                   Duration delay, std::string_view consequence) {
  const Duration quarantine = settings.nat.port_quarantine;
  const Duration age = settings.link.max_packet_age;
  const double minimum_s = kMaxClockRateRatio * (ToSeconds(delay) + ToSeconds(age));
  if (ToSeconds(quarantine) > minimum_s) return absl::OkStatus();
  return MakeInvalidArgument(
      "timeouts.port_quarantine ({}) must exceed {:g}s, which is {} x ({} ({}) + "
      "failover.max_packet_age ({})), or {}",
      FormatDuration(quarantine), minimum_s, kMaxClockRateRatio, delay_key, FormatDuration(delay),
      FormatDuration(age), consequence);
}

absl::Status CheckPacketAge(const wire::LinkSettings& link) {
  const wire::HeartbeatSettings& heartbeat = link.shard_heartbeat;
  if (link.max_packet_age > kMaxPacketAgeLimit) {
    return MakeInvalidArgument(
        "failover.max_packet_age ({}) must be at most {}, or a refusal could be counted twice",
        FormatDuration(link.max_packet_age), FormatDuration(kMaxPacketAgeLimit));
  }
  if (ToSeconds(link.max_packet_age) > ToSeconds(heartbeat.interval) * heartbeat.miss_count) {
    return absl::OkStatus();
  }
  return MakeInvalidArgument(
      "failover.max_packet_age ({}) must exceed failover.shard_heartbeat_interval ({}) x "
      "failover.shard_heartbeat_misses ({}), or packets would expire before their replay",
      FormatDuration(link.max_packet_age), FormatDuration(heartbeat.interval),
      heartbeat.miss_count);
}

}  // namespace

absl::Status CheckTimingRules(const ClusterSettings& settings) {
  RETURN_IF_ERROR(CheckQuarantineCovers(settings, "failover.lease", settings.replication.lease,
                                        "a port could be bound twice"));
  // A reply may have been queued in a device for as long before its first arrival.
  RETURN_IF_ERROR(CheckQuarantineCovers(settings, "failover.max_packet_age",
                                        settings.link.max_packet_age,
                                        "a reply could reach another flow"));
  return CheckPacketAge(settings.link);
}

}  // namespace shardnat::config
