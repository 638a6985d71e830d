#include "fabric/route_table.h"

#include <algorithm>
#include <tuple>

#include "base/mix_bits.h"

namespace shardnat::fabric {
namespace {

using wire::RouteRole;

// A shard that runs sets up its control link within this time, after a restart or a stall of the
// router.
constexpr Duration kLinkSetupTime = 500ms;
// By this time after a link's timeout, an idle router has probed the shard too.
constexpr Duration kPeerDetectionDelay = tunnel::NextHopMonitor::Settings().idle_probe_interval;
// A router compares only this many peers. Otherwise all routers would send a slow shard's traffic
// to the one that happens to rate it best.
constexpr size_t kDetourCandidateCount = 3;

}  // namespace

RouteTable::RouteTable(const Settings& settings, const TableSet& tables,
                       const NextHopSet& next_hops)
    : route_retention_(settings.route_retention),
      max_packet_age_(settings.link.max_packet_age),
      tables_(tables),
      next_hops_(next_hops) {}

void RouteTable::SetAnnouncements(Time now, wire::PeerId peer, Route route,
                                  const wire::ShardState& state) {
  first_link_time_ = std::min(first_link_time_, now);
  std::vector<SliceId> slices;
  Duration lease{};
  for (const wire::Announcement& record : state.announcements) {
    lease = std::max(lease, record.lease);
    slices.push_back(record.slice);
    slices_[record.slice].added_prefixes.insert(record.added_prefixes.begin(),
                                                record.added_prefixes.end());
    std::vector<Announcement>& announcements = slices_[record.slice].announcements;
    std::erase_if(announcements, [&](const Announcement& other) { return other.peer == peer; });
    announcements.push_back({peer,
                             route,
                             record.prefix,
                             {record.epoch, record.generation},
                             record.role,
                             record.is_confirmed,
                             record.is_partial});
  }
  std::ranges::sort(slices);
  slices.erase(std::unique(slices.begin(), slices.end()), slices.end());
  Announcer& announcer = announcers_[peer];
  std::erase_if(announcer.slices,
                [&](SliceId id) { return std::ranges::binary_search(slices, id); });
  RemoveAnnouncements(peer, announcer.slices);
  announcer = {route, std::move(slices), state.map_version, state.map_slices, lease};
}

void RouteTable::HandleLinkLoss(Time now, wire::PeerId peer) {
  const auto entry = announcers_.find(peer);
  if (entry == announcers_.end() || !entry->second.HasLink()) return;
  entry->second.link_loss_time = now;
  for (const SliceId id : entry->second.slices) {
    std::ranges::find(slices_.at(id).announcements, peer, &Announcement::peer)->has_link = false;
    slices_.at(id).link_loss_time = now;
  }
}

void RouteTable::RemoveAnnouncers(NextHopIndex next_hop) {
  absl::erase_if(announcers_, [&](const auto& entry) {
    if (entry.second.route.next_hop != next_hop) return false;
    RemoveAnnouncements(entry.first, entry.second.slices);
    return true;
  });
}

bool RouteTable::HasAnnouncer(NextHopIndex next_hop) const {
  return std::any_of(announcers_.begin(), announcers_.end(),
                     [&](const auto& entry) { return entry.second.route.next_hop == next_hop; });
}

RouteTable::PathFault RouteTable::GetPathFault(wire::PeerId peer) const {
  const auto entry = announcers_.find(peer);
  if (entry == announcers_.end()) return PathFault::kNone;
  const tunnel::NextHopState state = next_hops_.GetState(entry->second.route.next_hop);
  if (!state.is_failing) return PathFault::kNone;
  return is_congested_ && state.IsUp() ? PathFault::kCongested : PathFault::kDegraded;
}

tunnel::NextHopState RouteTable::GetPathState(wire::PeerId peer) const {
  const auto entry = announcers_.find(peer);
  return entry != announcers_.end() ? next_hops_.GetState(entry->second.route.next_hop)
                                    : tunnel::NextHopState();
}

void RouteTable::RemoveAnnouncements(wire::PeerId peer, std::span<const SliceId> slices) {
  for (const SliceId id : slices) {
    std::erase_if(slices_.at(id).announcements,
                  [&](const Announcement& announcement) { return announcement.peer == peer; });
  }
}

void RouteTable::ExpireAnnouncers(Time now) {
  const auto newest = std::ranges::max_element(announcers_, {}, [](const auto& entry) {
    return entry.second.HasLink() ? entry.second.map_version : 0;
  });
  for (auto& [peer, announcer] : announcers_) {
    if (announcer.HasLink()) continue;
    announcer.silence_time = next_hops_.GetState(announcer.route.next_hop).only_translates
                                 ? kNever
                                 : std::min(announcer.silence_time, now);
    // A stopped worker cannot withdraw a slice that is removed.
    if (newest->second.map_version <= announcer.map_version) continue;
    std::vector<SliceId> removed_slices;
    std::ranges::set_difference(announcer.slices, newest->second.map_slices,
                                std::back_inserter(removed_slices));
    RemoveAnnouncements(peer, removed_slices);
    std::erase_if(announcer.slices,
                  [&](SliceId id) { return std::ranges::binary_search(removed_slices, id); });
  }
  absl::erase_if(announcers_, [&](const auto& entry) {
    const auto& [peer, announcer] = entry;
    if (announcer.HasLink()) return false;
    const Time end_time =
        std::min(announcer.silence_time, announcer.link_loss_time + announcer.lease);
    if (!HasPassed(now, end_time + kLinkSetupTime)) return false;
    RemoveAnnouncements(peer, announcer.slices);
    return true;
  });
}

Time RouteTable::Update(Time now) {
  deadline_ = kNever;
  DetectCongestion();
  ExpireAnnouncers(now);
  unhealthy_route_count_ = 0;
  has_failing_route_ = false;
  std::vector<SliceId> routed_slices;
  std::vector<SliceId> reachable_slices;
  for (auto& [id, slice] : slices_) {
    const Route route = UpdateNextHop(now, slice);
    tables_.SetRoute(id, route);
    slice.health = route.health;
    // The router holds packets for this long, so they must still arrive during a gap in the routes.
    slice.is_exported =
        slice.next_hop ||
        (slice.prefix && !HasPassed(now, slice.next_hop_change_time + max_packet_age_));
    slice.may_detour_copies =
        !slice.HasLink() && HasPassed(now, slice.link_loss_time + kPeerDetectionDelay);
    if (!route.HasNextHop()) continue;
    routed_slices.push_back(id);
    if (route.health != PathHealth::kDown && slice.HasLink()) reachable_slices.push_back(id);
    unhealthy_route_count_ += route.health != PathHealth::kHealthy &&
                              unhealthy_route_count_ < tunnel::Probe::kMaxUnhealthyRouteCount;
    has_failing_route_ |= next_hops_.GetState(route.next_hop).is_failing;
  }
  absl::erase_if(slices_, [](const auto& entry) {
    return entry.second.announcements.empty() && !entry.second.prefix;
  });
  tables_.SetFallbackSlices(reachable_slices.empty() ? routed_slices : reachable_slices);
  WritePrefixes();
  if (first_link_time_ != kNever && HasPassed(now, first_link_time_ + kLinkSetupTime)) {
    tunnel::StoreShared(tables_.router->has_all_routes, 1);
    reachable_slice_count_ = reachable_slices.size();
  }
  detour_ = SelectDetour();
  tables_.SetDetour(detour_);
  return deadline_;
}

bool RouteTable::HasPassed(Time now, Time time) {
  if (time > now) deadline_ = std::min(deadline_, time);
  return time <= now;
}

// A degraded owner's traffic would saturate its buddy, whose traffic would then move on in turn.
void RouteTable::DetectCongestion() {
  int degraded_count = 0;
  for (const auto& [index, next_hop] : next_hops_.GetNextHops()) {
    degraded_count +=
        !next_hop.identity.is_router && next_hops_.GetState(index).health == PathHealth::kDegraded;
  }
  is_congested_ = degraded_count > (is_congested_ ? 0 : 1);
}

Route RouteTable::UpdateNextHop(Time now, Slice& slice) {
  // As safe as a restart of the router, because only a replica with a lease announces.
  const bool is_current = std::ranges::any_of(
      slice.announcements,
      [&](const Announcement& announcement) { return announcement.version.epoch >= slice.epoch; });
  slice.expiry_time = is_current ? kNever : std::min(slice.expiry_time, now + route_retention_);
  if (HasPassed(now, slice.expiry_time)) {
    slice.prefix.reset();
    slice.epoch = 0;
  }
  if (const Announcement* owner = FindReplica(slice, RouteRole::kOwner)) {
    slice.epoch = owner->version.epoch;
  }
  const Announcement* best = FindBestRoute(slice, std::nullopt);
  const auto next_hop = best != nullptr ? std::optional(best->peer) : std::nullopt;
  if (std::exchange(slice.next_hop, next_hop) != next_hop) slice.next_hop_change_time = now;
  if (best == nullptr) return Route();
  slice.prefix = best->prefix;
  const auto shard = static_cast<ShardId>(best->peer.node);
  route_change_count_ += std::exchange(slice.last_shard, shard).value_or(shard) != shard ? 1 : 0;
  return MakeRoute(slice, *best);
}

Route RouteTable::MakeRoute(const Slice& slice, const Announcement& announcement) const {
  Route route = announcement.route;
  const bool is_current = announcement.has_link && announcement.version.epoch >= slice.epoch;
  route.health = std::min(next_hops_.GetState(route.next_hop).health,
                          is_current ? PathHealth::kHealthy : PathHealth::kDegraded);
  // Another router may still reach the owner.
  if (!announcement.is_confirmed) route.health = PathHealth::kDown;
  return route;
}

bool RouteTable::IsBetterThanDegradedRoutes(const tunnel::NextHopState& router) const {
  if (router.has_both_faults || router.route_count < reachable_slice_count_) return false;
  // A fault that impairs all routers must not hide a further fault of this one.
  if (router.unhealthy_route_count != 0)
    return router.unhealthy_route_count < unhealthy_route_count_;
  // A path that is only held down is better than one that is slow or lossy now.
  return has_failing_route_ && !router.is_failing;
}

Route RouteTable::SelectDetour() const {
  // The route count, and a hash that makes different routers prefer different peers.
  std::vector<std::tuple<uint16_t, uint64_t, NextHopIndex>> candidates;
  for (const auto& [index, next_hop] : next_hops_.GetNextHops()) {
    const uint16_t route_count = next_hops_.GetState(index).route_count;
    if (!next_hop.identity.is_router || route_count == 0) continue;
    const uint64_t hash = MixBits(uint64_t{next_hop.identity.endpoint.address.value} << 16 |
                                  ToNumber(tables_.router->settings.path));
    candidates.emplace_back(route_count, hash, index);
  }
  std::sort(candidates.rbegin(), candidates.rend());
  candidates.resize(std::min(candidates.size(), kDetourCandidateCount));

  Route detour;
  auto best_rank = tunnel::NextHopState().GetDetourRank();
  for (const auto& [route_count, hash, index] : candidates) {
    tunnel::NextHopState state = next_hops_.GetState(index);
    if (IsBetterThanDegradedRoutes(state)) state.health = PathHealth::kHealthy;
    if (state.GetDetourRank() <= best_rank) continue;
    best_rank = state.GetDetourRank();
    const Endpoint endpoint = next_hops_.GetNextHops().at(index).identity.endpoint;
    detour = Route{endpoint.address, endpoint.port, index, state.health};
  }
  return detour;
}

// A removed slice's prefix may already belong to a new slice, whole or in part.
void RouteTable::WritePrefixes() const {
  std::vector<std::pair<Time, SlicePrefix>> candidates;  // With the last time that each was routed.
  for (const auto& [id, slice] : slices_) {
    if (!slice.prefix) continue;
    const Time time = slice.next_hop ? kNever : slice.next_hop_change_time;
    candidates.push_back({time, {*slice.prefix, id}});
    for (const Ipv4Prefix prefix : slice.added_prefixes) candidates.push_back({time, {prefix, id}});
  }
  std::ranges::stable_sort(candidates, {}, [](const auto& entry) { return entry.second.prefix; });
  std::vector<SlicePrefix> prefixes;
  Time previous_time;
  for (const auto& [time, candidate] : candidates) {
    if (!prefixes.empty() && prefixes.back().prefix.Overlaps(candidate.prefix)) {
      if (time < previous_time) continue;
      prefixes.pop_back();
    }
    prefixes.push_back(candidate);
    previous_time = time;
  }
  tables_.SetPrefixes(prefixes);
}

const RouteTable::Announcement* RouteTable::FindBestRoute(
    const Slice& slice, std::optional<NextHopIndex> avoided) const {
  const auto get_rank = [&](const Announcement& announcement) {
    tunnel::NextHopState state = next_hops_.GetState(announcement.route.next_hop);
    if (is_congested_ && state.IsUp()) state.health = PathHealth::kHealthy;
    const bool translates_every_session =
        (state.IsUp() || state.only_translates) && !announcement.is_partial;
    return std::tuple(translates_every_session, state.IsUp(), state.only_translates,
                      announcement.has_link && !state.only_translates, announcement.version,
                      state.health, announcement.route.next_hop != avoided,
                      announcement.role == RouteRole::kOwner);
  };
  const Announcement* best = nullptr;
  for (const Announcement& announcement : slice.announcements) {
    if (best == nullptr || get_rank(announcement) > get_rank(*best)) best = &announcement;
  }
  return best;
}

const RouteTable::Announcement* RouteTable::FindReplica(const Slice& slice, RouteRole role) {
  const Announcement* latest = nullptr;
  for (const Announcement& announcement : slice.announcements) {
    if (announcement.has_link && announcement.role == role &&
        announcement.version.epoch >= slice.epoch &&
        (latest == nullptr || announcement.version >= latest->version)) {
      latest = &announcement;
    }
  }
  return latest;
}

bool RouteTable::HasSilentReplica(const Slice& slice) const {
  return std::ranges::any_of(slice.announcements, [&](const Announcement& announcement) {
    return announcement.has_link && !next_hops_.GetState(announcement.route.next_hop).IsUp();
  });
}

std::optional<Route> RouteTable::FindReplayRoute(SliceId slice,
                                                 NextHopIndex previous_next_hop) const {
  const auto entry = slices_.find(slice);
  Route route;
  if (entry != slices_.end() && !entry->second.may_detour_copies) {
    const Announcement* best = FindBestRoute(entry->second, previous_next_hop);
    if (best != nullptr && best->has_link) route = MakeRoute(entry->second, *best);
    // A copy has one attempt, and another router may not have noticed that the replicas are down.
    if (route.health == PathHealth::kDown) return std::nullopt;
    // For the same reason, a replica with a degraded path is safer than the detour.
    if (HasSilentReplica(entry->second) && best->version.epoch >= entry->second.epoch) return route;
  }
  if (detour_.health > route.health) route = detour_;
  return route.HasNextHop() ? std::optional(route) : std::nullopt;
}

std::vector<RoutedPrefix> RouteTable::GetRoutedPrefixes() const {
  std::vector<RoutedPrefix> prefixes;
  for (const auto& [id, slice] : slices_) {
    if (!slice.is_exported) continue;
    const bool is_healthy = slice.health == PathHealth::kHealthy;
    prefixes.push_back({*slice.prefix, is_healthy});
    for (const Ipv4Prefix prefix : slice.added_prefixes) prefixes.push_back({prefix, is_healthy});
  }
  return prefixes;
}

std::vector<RouteStatus> RouteTable::GetStatus() const {
  const auto get_shard = [](const Announcement* announcement) -> std::optional<ShardId> {
    if (announcement == nullptr) return std::nullopt;
    return static_cast<ShardId>(announcement->peer.node);
  };
  std::vector<RouteStatus> status;
  for (const auto& [id, slice] : slices_) {
    if (!slice.prefix) continue;
    status.push_back({id, *slice.prefix, slice.epoch,
                      get_shard(FindReplica(slice, RouteRole::kOwner)),
                      get_shard(FindReplica(slice, RouteRole::kBackup)),
                      get_shard(FindBestRoute(slice, std::nullopt)), slice.next_hop_change_time});
  }
  return status;
}

}  // namespace shardnat::fabric
