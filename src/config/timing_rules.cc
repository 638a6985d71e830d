#include "config/timing_rules.h"

#include <algorithm>

#include "base/status.h"

namespace shardnat::config {
namespace {

// The clocks of two nodes differ in rate by less than this.
constexpr double kMaxClockRateRatio = 1.05;

// An older packet would arrive after the 3 s within which a failover must end.
constexpr Duration kMaxPacketAgeLimit = 3s;

absl::Status CheckPacketAge(const wire::LinkSettings& link) {
  const wire::HeartbeatSettings& heartbeat = link.shard_heartbeat;
  if (link.max_packet_age > kMaxPacketAgeLimit) {
    return MakeInvalidArgument(
        "failover.max_packet_age ({}) must be at most {}, the longest stall that a failover may "
        "cause",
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

// Checks that the packets of a replica with `holder` end within the quarantine of `successor`.
absl::Status CheckSuccessor(store::PortTiming holder, const store::PortTiming& successor) {
  holder.port_quarantine = successor.port_quarantine;
  return CheckQuarantine(holder);
}

}  // namespace

// A packet must have left the gateway before its port is reused. It may have been queued in a
// device for `max_packet_age` before its first arrival.
absl::Status CheckQuarantine(const store::PortTiming& timing) {
  const double minimum_s = kMaxClockRateRatio * 2 * ToSeconds(timing.max_packet_age);
  if (ToSeconds(timing.port_quarantine) > minimum_s) return absl::OkStatus();
  return MakeInvalidArgument(
      "timeouts.port_quarantine ({}) must exceed {:g}s, which is {} x failover.max_packet_age "
      "({}), "
      "or a reply could reach another flow",
      FormatDuration(timing.port_quarantine), minimum_s, 2 * kMaxClockRateRatio,
      FormatDuration(timing.max_packet_age));
}

absl::Status CheckTimingRules(const ClusterSettings& settings) {
  RETURN_IF_ERROR(CheckQuarantine({settings.link.max_packet_age, settings.nat.port_quarantine}));
  return CheckPacketAge(settings.link);
}

store::PortTiming GetPortTiming(const shard::ShardConfig& config) {
  return {config.link.max_packet_age, config.slice.nat.port_quarantine};
}

absl::StatusOr<std::string> AdaptTimingToPeers(const store::ClusterState& state,
                                               shard::ShardConfig& config) {
  nat::Settings& nat = config.slice.nat;
  std::string description;
  for (const auto& [id, registration] : state.registrations) {
    const store::PortTiming& peer = registration.timing;
    const store::ShardIntent* intent = state.intents.Find(id);
    const bool is_removed = intent != nullptr && intent->membership == store::Membership::kRemoved;
    if (id == config.id || is_removed || peer == store::PortTiming()) continue;
    const store::PortTiming previous = GetPortTiming(config);
    if (!CheckSuccessor(peer, previous).ok()) {
      nat.port_quarantine = std::max(nat.port_quarantine, peer.port_quarantine);
      nat.port_quarantine_same_remote =
          std::max(nat.port_quarantine_same_remote, nat.port_quarantine);
    }
    const store::PortTiming adapted = GetPortTiming(config);
    if (const absl::Status status = CheckSuccessor(adapted, peer); !status.ok()) {
      return MakeFailedPrecondition("first restart {} with a longer quarantine: its {}",
                                    ToString(id), std::string(status.message()));
    }
    if (adapted == previous) continue;
    description = fmt::format("timeouts.port_quarantine {}, because of {}",
                              FormatDuration(adapted.port_quarantine), ToString(id));
  }
  return description;
}

}  // namespace shardnat::config
