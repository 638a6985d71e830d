#pragma once

#include <optional>
#include <span>
#include <vector>

#include "absl/container/btree_map.h"
#include "fabric/next_hop_set.h"
#include "wire/peer.h"
#include "wire/published_state.h"

namespace shardnat::fabric {

struct RouteStatus {
  SliceId slice{};
  Ipv4Prefix prefix;
  Epoch epoch = 0;
  std::optional<ShardId> owner;  // Empty unless its control link is up, as is `backup`.
  std::optional<ShardId> backup;
  std::optional<ShardId> next_hop;
  Time next_hop_change_time;
};

// Ranks the shards' announcements, writes the best route of each slice to the forwarder's tables,
// and tells the shards which owners are lost. Changes take effect in Update().
class RouteTable {
 public:
  // `next_hops` must outlive the table.
  RouteTable(const Settings& settings, const TableSet& tables, const NextHopSet& next_hops);

  // Replaces the announcements of the shard worker `peer`, whose control link is up and which
  // receives along `route`. Returns the number of malformed records.
  size_t SetAnnouncements(Time now, wire::PeerId peer, Route route,
                          std::span<const wire::AnnouncementRecord> records);
  // The announcements remain for a short time, as a last resort. The loss of an owner is not
  // reported before `earliest_report_time`.
  void HandleLinkLoss(Time now, wire::PeerId peer, Time earliest_report_time);
  void RemoveAnnouncers(NextHopIndex next_hop);
  bool HasAnnouncer(NextHopIndex next_hop) const;

  // Call it after any change, also of a next hop's state. Returns the time of the next call.
  Time Update(Time now);

  // The route for a copy of what was sent to `previous_next_hop`. Returns nullopt if none is up.
  std::optional<Route> FindReplayRoute(SliceId slice, NextHopIndex previous_next_hop) const;
  // The answers to the announcements of `peer`, ordered by slice.
  std::vector<wire::RouteReport> GetReports(wire::PeerId peer) const;
  // Whether every running shard has had the time to announce, and a next hop answers probes.
  bool IsUsable() const { return is_usable_; }
  // Of the slices that have a next hop, ordered by slice.
  std::vector<Ipv4Prefix> GetRoutedPrefixes() const;
  std::vector<RouteStatus> GetStatus() const;

 private:
  struct Announcer {
    bool HasLink() const { return expiry_time == kNever; }

    Route route;
    std::vector<SliceId> slices;  // Ordered.
    Time expiry_time = kNever;
  };

  struct Announcement {
    wire::PeerId peer;
    Route route;
    Ipv4Prefix prefix;
    wire::RecordVersion version;
    wire::RouteRole role{};
    Time start_time;  // Of this epoch and role, on a link that has been up since.
    bool has_link = true;
    bool reports_lost_owner = false;
  };

  struct Slice {
    std::vector<Announcement> announcements;
    Epoch epoch = 0;                   // The highest that an owner has announced.
    std::optional<Ipv4Prefix> prefix;  // Set once the slice has had a next hop.
    std::optional<wire::PeerId> next_hop;
    Time next_hop_change_time;
    bool is_routed_to_owner = false;
    Time earliest_loss_report_time = Time::min();
    // Tells a replica that its record is outdated, even if etcd has lost the later one.
    wire::RecordVersion newest_version;
    Time newest_version_expiry = kNever;  // Set while no shard announces that version.
  };

  void RemoveAnnouncements(wire::PeerId peer, std::span<const SliceId> slices);
  // Whether `time` has passed. If not, Update() is due by then.
  bool HasPassed(Time now, Time time);
  // Returns the chosen announcement, or null.
  const Announcement* UpdateNextHop(Time now, Slice& slice);
  void UpdateNewestVersion(Time now, Slice& slice);
  void UpdateLossReports(Time now, Slice& slice);
  void WritePrefixes() const;
  const Announcement* FindBestRoute(const Slice& slice, std::optional<NextHopIndex> avoided) const;
  // The latest announcement of `role` on a link that is up, unless its epoch is outdated.
  static const Announcement* FindReplica(const Slice& slice, wire::RouteRole role);

  const Duration route_retention_;
  const Duration link_timeout_;
  const TableSet tables_;
  const NextHopSet& next_hops_;
  absl::btree_map<wire::PeerId, Announcer> announcers_;
  absl::btree_map<SliceId, Slice> slices_;
  Time first_link_time_ = kNever;
  Time deadline_ = kNever;
  bool is_usable_ = false;
};

}  // namespace shardnat::fabric
