#pragma once

#include <optional>
#include <span>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "router/prefix_table.h"
#include "router/router_config.h"
#include "router/router_status.h"
#include "wire/link.h"
#include "wire/published_state.h"

namespace shardnat::router {

// What a router worker knows about one slice.
struct Route {
  struct Announcer {
    wire::Link* link = nullptr;  // Always up.
    Ipv4Prefix prefix;
    Epoch epoch = 0;
    uint32_t generation = 0;
    wire::RouteRole role{};
    Time since;
  };

  // The epoch fence: whether a packet that the slice translated at `packet_epoch` may pass.
  bool AcceptsEpoch(Time now, Epoch packet_epoch) const {
    return packet_epoch >= epoch || (packet_epoch + 1 == epoch && now < grace_end);
  }

  bool IsPaused() const { return pause_end != kNever; }

  wire::Link* next_hop = nullptr;    // `owner`, `backup` or null.
  Time pause_end = kNever;           // Frames for the slice wait unless this is kNever.
  std::optional<Ipv4Prefix> prefix;  // Set once the slice has had a next hop.
  Epoch epoch = 0;                   // The highest that an owner has announced.
  Time grace_end = Time::min();      // For the previous epoch.
  wire::Link* owner = nullptr;
  wire::Link* backup = nullptr;
  Time next_hop_change_time;
  Time earliest_loss_report_time = Time::min();
  // Tells a replica that its record is outdated, even if etcd has lost the later one.
  wire::RecordVersion newest_version;
  Time newest_version_expiry = kNever;  // Set while no shard announces that version.
  std::vector<Announcer> announcers;    // In order of announcement.
};

// The routes to slices, learned from the shards' announcements.
class RouteTable {
 public:
  // `drops` must outlive the table.
  RouteTable(const RouterConfig& config, Counters<RouterDrop>& drops);

  // Replaces the announcements of `shard`. Must be called whenever its link changes, and with no
  // records when it goes down.
  void SetAnnouncements(Time now, wire::Link& shard,
                        std::span<const wire::AnnouncementRecord> records);
  Time GetDeadline() const { return timers_.empty() ? kNever : timers_.begin()->first; }
  void RunTimers(Time now);

  // Returns null unless the slice has a next hop or had one within RouterConfig::route_retention.
  const Route* FindRoute(SliceId slice) const {
    const Route* route = ToNumber(slice) < routes_.size() ? &routes_[ToNumber(slice)] : nullptr;
    return route != nullptr && route->prefix ? route : nullptr;
  }
  // Returns wire::kAnySlice if no route covers `address`.
  SliceId FindSlice(Ipv4Address address) const {
    const SliceId* slice = slices_by_prefix_.FindLongestMatch(address);
    return slice == nullptr ? wire::kAnySlice : *slice;
  }
  // The slices that have a next hop, ordered.
  std::span<const SliceId> GetRoutedSlices() const { return routed_slices_; }

  // The answers to the announcements of `shard`, ordered by slice.
  std::vector<wire::RouteReport> MakeReports(Time now, const wire::Link& shard) const;
  // Returns the shard workers for which MakeReports() may have changed since the last call.
  absl::btree_set<wire::PeerId> TakeShardsToNotify() {
    return std::exchange(shards_to_notify_, {});
  }

  std::vector<RouteStatus> GetStatus() const;

 private:
  void AddAnnouncer(Time now, SliceId slice, const Route::Announcer& announcer);
  void RemoveAnnouncer(Time now, SliceId slice, const wire::Link& shard);
  void UpdateRoute(Time now, SliceId slice);
  void UpdateNewestVersion(Time now, SliceId slice);
  void SetNextHop(Time now, SliceId slice, const Route::Announcer* announcer);
  void ErasePrefix(SliceId slice);
  bool IsOwnerLost(Time now, const Route& route, const Route::Announcer& announcer) const;

  const Duration fence_grace_;
  const Duration route_retention_;
  const wire::HeartbeatSettings heartbeat_;
  Counters<RouterDrop>& drops_;
  std::vector<Route> routes_;  // By slice id.
  PrefixTable<SliceId> slices_by_prefix_;
  std::vector<SliceId> routed_slices_;
  absl::btree_map<wire::PeerId, absl::btree_set<SliceId>> slices_by_shard_;
  absl::btree_set<std::pair<Time, SliceId>> timers_;  // When to call UpdateRoute() again.
  absl::btree_set<wire::PeerId> shards_to_notify_;
};

}  // namespace shardnat::router
