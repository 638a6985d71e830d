#include "router/route_table.h"

#include <algorithm>

namespace shardnat::router {
namespace {

using wire::RouteRole;

// How long a router that has seen no owner of a slice, as after its restart, waits for one.
constexpr Duration kUnseenOwnerTimeout = 500ms;

// Returns the announcer of `role` with the highest epoch that passes the fence. Of two backups in
// one epoch, the later is the replacement of the earlier.
const Route::Announcer* FindBestAnnouncer(const Route& route, RouteRole role) {
  const Route::Announcer* best = nullptr;
  for (const Route::Announcer& announcer : route.announcers) {
    if (announcer.role == role && announcer.epoch >= (best ? best->epoch : route.epoch)) {
      best = &announcer;
    }
  }
  return best;
}

std::optional<ShardId> GetShardId(const wire::Link* link) {
  if (link == nullptr) return std::nullopt;
  return static_cast<ShardId>(link->GetPeer().node);
}

}  // namespace

RouteTable::RouteTable(const RouterConfig& config, Counters<RouterDrop>& drops)
    : fence_grace_(config.fence_grace),
      route_retention_(config.route_retention),
      heartbeat_(config.link.shard_heartbeat),
      drops_(drops) {}

void RouteTable::SetAnnouncements(Time now, wire::Link& shard,
                                  std::span<const wire::AnnouncementRecord> records) {
  absl::btree_set<SliceId>& slices = slices_by_shard_[shard.GetPeer()];
  const absl::btree_set<SliceId> previous_slices = std::exchange(slices, {});
  for (const wire::AnnouncementRecord& record : records) {
    const std::optional<Ipv4Prefix> prefix = record.prefix.ToPrefix();
    if (!prefix || record.slice == wire::kAnySlice) {
      drops_.Add(RouterDrop::kMalformedMessage);
      continue;
    }
    slices.insert(record.slice);
    AddAnnouncer(now, record.slice,
                 {&shard, *prefix, record.epoch, record.generation, record.role, now});
    UpdateRoute(now, record.slice);
  }
  for (const SliceId slice : previous_slices) {
    if (!slices.contains(slice)) RemoveAnnouncer(now, slice, shard);
  }
  shards_to_notify_.insert(shard.GetPeer());
  if (slices.empty()) slices_by_shard_.erase(shard.GetPeer());
}

void RouteTable::RunTimers(Time now) {
  while (!timers_.empty() && timers_.begin()->first <= now) {
    const SliceId slice = timers_.begin()->second;
    timers_.erase(timers_.begin());
    Route& route = routes_[ToNumber(slice)];
    if (route.next_hop == nullptr && now - route.next_hop_change_time >= route_retention_) {
      // As safe as a restart of the router: only an owner with a lease announces.
      ErasePrefix(slice);
      route.epoch = 0;
    }
    UpdateRoute(now, slice);
  }
}

std::vector<wire::RouteReport> RouteTable::MakeReports(Time now, const wire::Link& shard) const {
  std::vector<wire::RouteReport> reports;
  const auto slices = slices_by_shard_.find(shard.GetPeer());
  if (slices == slices_by_shard_.end()) return reports;
  for (const SliceId slice : slices->second) {
    const Route& route = routes_[ToNumber(slice)];
    const auto announcer = std::ranges::find(route.announcers, &shard, &Route::Announcer::link);
    reports.push_back({.slice = slice,
                       .is_routed = route.owner != nullptr && route.next_hop == route.owner,
                       .highest_epoch = route.epoch,
                       .lost_epoch = IsOwnerLost(now, route, *announcer) ? announcer->epoch : 0,
                       .newest_version = route.newest_version});
  }
  return reports;
}

std::vector<RouteStatus> RouteTable::GetStatus() const {
  std::vector<RouteStatus> status;
  for (size_t index = 0; index < routes_.size(); ++index) {
    const Route& route = routes_[index];
    if (!route.prefix) continue;
    status.push_back({static_cast<SliceId>(index), *route.prefix, route.epoch,
                      GetShardId(route.owner), GetShardId(route.backup), GetShardId(route.next_hop),
                      route.next_hop_change_time});
  }
  return status;
}

void RouteTable::AddAnnouncer(Time now, SliceId slice, const Route::Announcer& announcer) {
  if (ToNumber(slice) >= routes_.size()) routes_.resize(ToNumber(slice) + 1);
  Route& route = routes_[ToNumber(slice)];
  const auto previous =
      std::ranges::find(route.announcers, announcer.link, &Route::Announcer::link);
  if (previous != route.announcers.end()) {
    if (previous->epoch == announcer.epoch && previous->role == announcer.role &&
        previous->prefix == announcer.prefix) {
      previous->generation = announcer.generation;
      return;
    }
    route.announcers.erase(previous);
  }
  route.announcers.push_back(announcer);
  if (announcer.role != RouteRole::kObserver && announcer.epoch < route.epoch) {
    drops_.Add(RouterDrop::kFencedAnnouncement);
  }
  if (announcer.role != RouteRole::kOwner) {
    timers_.emplace(now + heartbeat_.GetTimeout(), slice);
    timers_.emplace(now + kUnseenOwnerTimeout, slice);
  }
}

void RouteTable::RemoveAnnouncer(Time now, SliceId slice, const wire::Link& shard) {
  Route& route = routes_[ToNumber(slice)];
  std::erase_if(route.announcers,
                [&](const Route::Announcer& announcer) { return announcer.link == &shard; });
  if (route.next_hop == &shard && !shard.IsUp()) {
    // If the owner has lost every router, it may not know yet, and would send the output of what
    // the backup relays into another dead link. Links that fail together are detected within this
    // time.
    route.pause_end = std::max(now, shard.GetPeerDetectionTime()) + heartbeat_.interval * 5 / 3;
    timers_.emplace(route.pause_end, slice);
  }
  if (shard.GetStatus().state == wire::LinkState::kOneWay) {
    // This is also how a stall of this worker appears, and then the link recovers at once.
    route.earliest_loss_report_time = now + heartbeat_.interval;
    timers_.emplace(route.earliest_loss_report_time, slice);
  }
  UpdateRoute(now, slice);
}

void RouteTable::UpdateRoute(Time now, SliceId slice) {
  Route& route = routes_[ToNumber(slice)];
  const Route::Announcer* owner = FindBestAnnouncer(route, RouteRole::kOwner);
  if (owner != nullptr && owner->epoch > route.epoch) {
    route.epoch = owner->epoch;
    route.grace_end = now + fence_grace_;
  }
  const Route::Announcer* backup = FindBestAnnouncer(route, RouteRole::kBackup);
  route.owner = owner ? owner->link : nullptr;
  route.backup = backup ? backup->link : nullptr;
  if (owner != nullptr || now >= route.pause_end) route.pause_end = kNever;
  const bool prefers_backup =
      owner == nullptr || (backup && owner->link->IsDegraded() && !backup->link->IsDegraded());
  SetNextHop(now, slice, prefers_backup ? backup : owner);
  UpdateNewestVersion(now, slice);
  for (const Route::Announcer& announcer : route.announcers) {
    shards_to_notify_.insert(announcer.link->GetPeer());
  }
}

void RouteTable::UpdateNewestVersion(Time now, SliceId slice) {
  Route& route = routes_[ToNumber(slice)];
  wire::RecordVersion announced;
  for (const Route::Announcer& announcer : route.announcers) {
    announced = std::max(announced, {announcer.epoch, announcer.generation});
  }
  if (announced >= route.newest_version || now >= route.newest_version_expiry) {
    route.newest_version = announced;
    route.newest_version_expiry = kNever;
  } else if (route.newest_version_expiry == kNever) {
    route.newest_version_expiry = now + route_retention_;
    timers_.emplace(route.newest_version_expiry, slice);
  }
}

void RouteTable::SetNextHop(Time now, SliceId slice, const Route::Announcer* announcer) {
  Route& route = routes_[ToNumber(slice)];
  if (announcer != nullptr) {
    ErasePrefix(slice);
    route.prefix = announcer->prefix;
    slices_by_prefix_.Insert(announcer->prefix, slice);
  }
  wire::Link* next_hop = announcer ? announcer->link : nullptr;
  if (next_hop == route.next_hop) return;
  const auto position = std::ranges::lower_bound(routed_slices_, slice);
  if (next_hop == nullptr) {
    routed_slices_.erase(position);
    timers_.emplace(now + route_retention_, slice);
  } else if (route.next_hop == nullptr) {
    routed_slices_.insert(position, slice);
  }
  route.next_hop = next_hop;
  route.next_hop_change_time = now;
}

void RouteTable::ErasePrefix(SliceId slice) {
  const std::optional<Ipv4Prefix> prefix = std::exchange(routes_[ToNumber(slice)].prefix, {});
  if (!prefix) return;
  // A removed slice's prefix may already belong to a new slice.
  const SliceId* holder = slices_by_prefix_.FindExactMatch(*prefix);
  if (holder != nullptr && *holder == slice) slices_by_prefix_.Erase(*prefix);
}

bool RouteTable::IsOwnerLost(Time now, const Route& route,
                             const Route::Announcer& announcer) const {
  if (now < route.earliest_loss_report_time) return false;
  // After this router's own outage, the backup's link may come up slightly before the owner's.
  if (announcer.epoch < route.epoch || now - announcer.since < heartbeat_.GetTimeout())
    return false;
  if (route.epoch == 0) return now - announcer.since >= kUnseenOwnerTimeout;
  return announcer.epoch > route.epoch || route.owner == nullptr || route.next_hop != route.owner;
}

}  // namespace shardnat::router
