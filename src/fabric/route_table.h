#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "fabric/next_hop_set.h"
#include "wire/peer.h"
#include "wire/published_state.h"

namespace shardnat::fabric {

struct RoutedPrefix {
  Ipv4Prefix prefix;
  bool is_healthy = false;  // Otherwise upstream should prefer another router.
};

struct RouteStatus {
  SliceId slice{};
  Ipv4Prefix prefix;
  Epoch epoch = 0;
  std::optional<ShardId> owner;  // Empty unless its control link is up, as is `backup`.
  std::optional<ShardId> backup;
  std::optional<ShardId> next_hop;
  Time next_hop_change_time;
};

// Ranks the shards' announcements, and writes the best route of each slice and the detour to the
// forwarder's tables. Changes take effect in Update().
//
// The later epoch wins. A healthy path to the owner is best, then one to the buddy, and then a
// detour. A slow path, or a replica whose process has stopped, is the last choice. But a degraded
// owner keeps its packets if the paths to two shards are degraded, which suggests congestion.
class RouteTable {
 public:
  // `next_hops` must outlive the table.
  RouteTable(const Settings& settings, const TableSet& tables, const NextHopSet& next_hops);

  // Replaces the announcements of the shard worker `peer`, whose control link is up and which
  // receives along `route`.
  void SetAnnouncements(Time now, wire::PeerId peer, Route route, const wire::ShardState& state);
  // The announcements remain as a last resort: for a short time, or for their lease while the
  // shard's fast path still translates.
  void HandleLinkLoss(Time now, wire::PeerId peer);
  void RemoveAnnouncers(NextHopIndex next_hop);
  bool HasAnnouncer(NextHopIndex next_hop) const;
  // Whether the path to `peer` is down, slow or lossy now. See wire::RouterState.
  enum class PathFault : uint8_t { kNone, kDegraded, kCongested };
  PathFault GetPathFault(wire::PeerId peer) const;
  tunnel::NextHopState GetPathState(wire::PeerId peer) const;

  // Call it after any change, also of a next hop's state. Returns the time of the next call.
  Time Update(Time now);

  // The route for a copy of what was sent to `previous_next_hop`. Returns nullopt if none is up.
  std::optional<Route> FindReplayRoute(SliceId slice, NextHopIndex previous_next_hop) const;
  // The slices whose next hop is up, or 0 until every running shard has had the time to announce.
  uint16_t GetReachableSliceCount() const { return reachable_slice_count_; }
  bool HasUnhealthyRoute() const { return unhealthy_route_count_ != 0; }
  // At most tunnel::Probe::kMaxUnhealthyRouteCount.
  uint8_t GetUnhealthyRouteCount() const { return unhealthy_route_count_; }
  // See tunnel::NextHopState::is_failing.
  bool HasFailingRoute() const { return has_failing_route_; }
  // Of the slices that have a next hop or had one within `max_packet_age`, ordered by slice.
  std::vector<RoutedPrefix> GetRoutedPrefixes() const;
  std::vector<RouteStatus> GetStatus() const;
  // How often the route of a slice has moved to another shard.
  uint64_t GetRouteChangeCount() const { return route_change_count_; }

 private:
  struct Announcer {
    bool HasLink() const { return link_loss_time == kNever; }

    Route route;
    std::vector<SliceId> slices;  // Ordered.
    MapVersion map_version = 0;
    std::vector<SliceId> map_slices;
    Duration lease{};
    Time link_loss_time = kNever;
    // Since when it has had neither a link nor a fast path that only translates.
    Time silence_time = kNever;
  };

  struct Announcement {
    wire::PeerId peer;
    Route route;
    Ipv4Prefix prefix;
    wire::RecordVersion version;
    wire::RouteRole role{};
    bool is_confirmed = true;
    bool is_partial = false;
    bool has_link = true;
  };

  struct Slice {
    bool HasLink() const { return std::ranges::any_of(announcements, &Announcement::has_link); }

    std::vector<Announcement> announcements;
    Epoch epoch = 0;                   // The highest that an owner has announced.
    std::optional<Ipv4Prefix> prefix;  // Set once the slice has had a next hop.
    // Of all announcements, because a replica can lag. They count while `prefix` is set.
    absl::btree_set<Ipv4Prefix> added_prefixes;
    Time expiry_time = kNever;  // Of `epoch` and `prefix`, while no shard announces `epoch`.
    std::optional<wire::PeerId> next_hop;
    Time next_hop_change_time;
    std::optional<ShardId> last_shard;  // Of the current or else the last next hop.
    PathHealth health = PathHealth::kDown;
    Time link_loss_time = Time::min();
    bool is_exported = false;
    bool may_detour_copies = false;  // Although no replica is up.
  };

  void RemoveAnnouncements(wire::PeerId peer, std::span<const SliceId> slices);
  void ExpireAnnouncers(Time now);
  // Whether `time` has passed. If not, Update() is due by then.
  bool HasPassed(Time now, Time time);
  void DetectCongestion();
  // Returns the chosen route, which may have no next hop.
  Route UpdateNextHop(Time now, Slice& slice);
  Route MakeRoute(const Slice& slice, const Announcement& announcement) const;
  bool IsBetterThanDegradedRoutes(const tunnel::NextHopState& router) const;
  Route SelectDetour() const;
  void WritePrefixes() const;
  const Announcement* FindBestRoute(const Slice& slice, std::optional<NextHopIndex> avoided) const;
  // Whether a replica answers no probes, although its control link has not timed out yet.
  bool HasSilentReplica(const Slice& slice) const;
  // The latest announcement of `role` on a link that is up, unless its epoch is outdated.
  static const Announcement* FindReplica(const Slice& slice, wire::RouteRole role);

  const Duration route_retention_;
  const Duration max_packet_age_;
  const TableSet tables_;
  const NextHopSet& next_hops_;
  absl::btree_map<wire::PeerId, Announcer> announcers_;
  absl::btree_map<SliceId, Slice> slices_;
  Time first_link_time_ = kNever;
  Time deadline_ = kNever;
  Route detour_;
  uint16_t reachable_slice_count_ = 0;
  uint64_t route_change_count_ = 0;
  uint8_t unhealthy_route_count_ = 0;
  bool has_failing_route_ = false;
  // From the time when the paths to two shards are degraded until none is. Meanwhile no traffic and
  // no role goes to a shard only because its path is healthier. See journal/saturated-network.md.
  bool is_congested_ = false;
};

}  // namespace shardnat::fabric
