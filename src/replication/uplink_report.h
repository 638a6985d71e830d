#pragma once

#include <algorithm>
#include <cstdint>

namespace shardnat::replication {

// What a shard publishes to the others about its uplink. Shards that share a fault cross any fixed
// threshold at different times, so a replica loses its role only by a comparison of two reports.
// The default stands for a shard that has published none. See journal/bug-shared-uplink-fault.md.
struct UplinkReport {
  static constexpr uint8_t kLossyFlag = 1;
  static constexpr uint8_t kSilentFlag = 2;
  static constexpr uint8_t kNoBgpSessionFlag = 4;
  static constexpr uint8_t kRecentBgpChangeFlag = 8;  // The session has just started or ended.

  bool operator==(const UplinkReport&) const = default;
  bool HasFlag(uint8_t flag) const { return (flags & flag) != 0; }

  // Whether this uplink is lossy, and loses more than chance could explain if both were alike.
  bool IsLossierThan(const UplinkReport& other) const {
    constexpr int kFactor = 3;
    constexpr int kMargin = 8;
    constexpr int kMaxDifference = 32;  // At least four standard deviations, for 128 probes each.
    const int threshold =
        std::min(kFactor * other.loss_count + kMargin, other.loss_count + kMaxDifference);
    return HasFlag(kLossyFlag) &&
           loss_count * other.probe_count >= threshold * std::max(probe_count, other.probe_count);
  }
  // Whether this uplink lacks only a BGP session, and may be about to become like `other`.
  bool MayShareBgpOutageWith(const UplinkReport& other) const {
    return HasFlag(kNoBgpSessionFlag) && !HasFlag(kSilentFlag) &&
           (HasFlag(kRecentBgpChangeFlag) || other.HasFlag(kRecentBgpChangeFlag));
  }

  uint8_t probe_count = 0;  // The recent probes, of which `loss_count` failed.
  uint8_t loss_count = 0;
  uint8_t flags = 0;
};

}  // namespace shardnat::replication
