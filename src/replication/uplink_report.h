#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>

namespace shardnat::replication {

struct PingCounts {
  bool operator==(const PingCounts&) const = default;

  // Whether these have more losses than chance could explain if both paths were alike.
  // `max_difference` more losses always suffice.
  bool ExceedLossesOf(const PingCounts& other, int max_difference = UINT8_MAX) const {
    constexpr int kFactor = 3;
    constexpr int kMargin = 12;
    const int threshold =
        std::min(kFactor * other.loss_count + kMargin, other.loss_count + max_difference);
    return other.ping_count > 0 &&
           loss_count * other.ping_count >= threshold * std::max(ping_count, other.ping_count);
  }

  uint8_t ping_count = 0;
  uint8_t loss_count = 0;
};

// What a shard publishes to the others about its uplink. Shards that share a fault cross any fixed
// threshold at different times, so a replica loses its role only by a comparison of two reports.
// The default stands for a shard that has published none. See journal/bug-shared-uplink-fault.md.
struct UplinkReport {
  static constexpr uint8_t kLossyFlag = 1;
  static constexpr uint8_t kSilentFlag = 2;
  static constexpr uint8_t kNoBgpSessionFlag = 4;
  // The shard has lost a ping, and asks the other replicas to measure their uplinks as it does.
  static constexpr uint8_t kRequestsMeasurementFlag = 8;
  static constexpr uint8_t kUnansweredFlag = 16;  // No ping of the last probe was answered.
  static constexpr uint8_t kNoMeasurement = UINT8_MAX;
  // In probes. Shards' sessions with one neighbor end up to a keepalive interval apart, and return
  // up to a retry apart.
  static constexpr uint8_t kMaxBgpAge = 100;

  bool operator==(const UplinkReport&) const = default;
  bool HasFlag(uint8_t flag) const { return (flags & flag) != 0; }

  // Whether this uplink is lossy, and loses more than chance could explain if both were alike.
  bool IsLossierThan(const UplinkReport& other) const {
    constexpr int kMaxLossDifference = 40;  // At least 5 standard deviations, for 128 probes each.
    constexpr int kMaxAgeDifference = 10;
    // An earlier measurement says nothing about a loss that has just begun for all shards.
    const bool has_measured_together =
        std::max(measurement_age, other.measurement_age) != kNoMeasurement &&
        std::abs(measurement_age - other.measurement_age) <= kMaxAgeDifference;
    return HasFlag(kLossyFlag) &&
           (PingCounts{probe_count, loss_count}.ExceedLossesOf(
                {other.probe_count, other.loss_count}, kMaxLossDifference) ||
            (has_measured_together && measurement.ExceedLossesOf(other.measurement)));
  }
  // Whether this uplink lacks only a BGP session, and may be about to become like `other`. That is
  // ruled out if the session of `other` has lasted since this one ended, and has received data.
  bool MayShareBgpOutageWith(const UplinkReport& other) const {
    constexpr int kMaxReportDelay = 3;  // In probes.
    if (!HasFlag(kNoBgpSessionFlag) || HasFlag(kSilentFlag)) return false;
    const bool may_end_too =
        bgp_change_age < kMaxBgpAge && other.bgp_data_age + kMaxReportDelay >= bgp_change_age;
    const bool may_return_too =
        other.bgp_change_age < std::min<int>(bgp_change_age + kMaxReportDelay, kMaxBgpAge);
    return may_end_too || may_return_too;
  }

  uint8_t probe_count = 0;  // The recent probes, of which `loss_count` lost their first ping.
  uint8_t loss_count = 0;
  PingCounts measurement{};                  // The extra pings of the last measurement.
  uint8_t measurement_age = kNoMeasurement;  // In probes, since its start.
  uint8_t flags = 0;
  uint8_t bgp_change_age = kMaxBgpAge;  // In probes, since the session started or ended.
  uint8_t bgp_data_age = kMaxBgpAge;    // In probes, since a neighbor last sent data.
};

}  // namespace shardnat::replication
