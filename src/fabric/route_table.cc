#include "fabric/route_table.h"

#include <algorithm>
#include <tuple>

namespace shardnat::fabric {
namespace {

using wire::RouteRole;

// A shard that runs sets up its control link within this time, after a restart or a stall of the
// router.
constexpr Duration kLinkSetupTime = 500ms;
// How long an owner with a control link may ignore probes before its buddy is told to take over.
constexpr Duration kMaxProbeOutage = 500ms;

}  // namespace

RouteTable::RouteTable(const Settings& settings, const TableSet& tables,
                       const NextHopSet& next_hops)
    : route_retention_(settings.route_retention),
      link_timeout_(settings.link.shard_heartbeat.GetTimeout()),
      tables_(tables),
      next_hops_(next_hops) {}

size_t RouteTable::SetAnnouncements(Time now, wire::PeerId peer, Route route,
                                    std::span<const wire::AnnouncementRecord> records) {
  first_link_time_ = std::min(first_link_time_, now);
  std::vector<SliceId> slices;
  for (const wire::AnnouncementRecord& record : records) {
    const std::optional<Ipv4Prefix> prefix = record.prefix.ToPrefix();
    if (!prefix || record.slice == tunnel::kAnySlice || record.role > RouteRole::kObserver)
      continue;
    slices.push_back(record.slice);
    Announcement announcement{peer,        route, *prefix, {record.epoch, record.generation},
                              record.role, now};
    std::vector<Announcement>& announcements = slices_[record.slice].announcements;
    const auto previous = std::ranges::find(announcements, peer, &Announcement::peer);
    if (previous == announcements.end()) {
      announcements.push_back(announcement);
      continue;
    }
    if (previous->has_link && previous->version.epoch == record.epoch &&
        previous->role == record.role) {
      announcement.start_time = previous->start_time;
    }
    *previous = announcement;
  }
  const size_t malformed_count = records.size() - slices.size();
  std::ranges::sort(slices);
  slices.erase(std::unique(slices.begin(), slices.end()), slices.end());
  Announcer& announcer = announcers_[peer];
  std::erase_if(announcer.slices,
                [&](SliceId id) { return std::ranges::binary_search(slices, id); });
  RemoveAnnouncements(peer, announcer.slices);
  announcer = {route, std::move(slices)};
  return malformed_count;
}

void RouteTable::HandleLinkLoss(Time now, wire::PeerId peer, Time earliest_report_time) {
  const auto entry = announcers_.find(peer);
  if (entry == announcers_.end() || !entry->second.HasLink()) return;
  entry->second.expiry_time = now + kLinkSetupTime;
  for (const SliceId id : entry->second.slices) {
    Slice& slice = slices_.at(id);
    std::ranges::find(slice.announcements, peer, &Announcement::peer)->has_link = false;
    slice.earliest_loss_report_time =
        std::max(slice.earliest_loss_report_time, earliest_report_time);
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

void RouteTable::RemoveAnnouncements(wire::PeerId peer, std::span<const SliceId> slices) {
  for (const SliceId id : slices) {
    std::erase_if(slices_.at(id).announcements,
                  [&](const Announcement& announcement) { return announcement.peer == peer; });
  }
}

Time RouteTable::Update(Time now) {
  deadline_ = kNever;
  absl::erase_if(announcers_, [&](const auto& entry) {
    if (!HasPassed(now, entry.second.expiry_time)) return false;
    RemoveAnnouncements(entry.first, entry.second.slices);
    return true;
  });
  std::vector<SliceId> routed_slices;
  std::vector<SliceId> reachable_slices;
  for (auto& [id, slice] : slices_) {
    if (const Announcement* best = UpdateNextHop(now, slice)) {
      tables_.SetRoute(id, best->route);
      routed_slices.push_back(id);
      if (best->has_link && next_hops_.IsUp(best->route.next_hop)) reachable_slices.push_back(id);
    } else {
      tables_.SetRoute(id, Route());
    }
    UpdateNewestVersion(now, slice);
    UpdateLossReports(now, slice);
  }
  absl::erase_if(slices_, [](const auto& entry) {
    const Slice& slice = entry.second;
    return slice.announcements.empty() && !slice.prefix &&
           slice.newest_version == wire::RecordVersion();
  });
  tables_.SetFallbackSlices(reachable_slices.empty() ? routed_slices : reachable_slices);
  WritePrefixes();
  if (first_link_time_ != kNever && HasPassed(now, first_link_time_ + kLinkSetupTime)) {
    tunnel::StoreShared(tables_.router->has_all_routes, 1);
    is_usable_ = !reachable_slices.empty();
  }
  return deadline_;
}

bool RouteTable::HasPassed(Time now, Time time) {
  if (time > now) deadline_ = std::min(deadline_, time);
  return time <= now;
}

const RouteTable::Announcement* RouteTable::UpdateNextHop(Time now, Slice& slice) {
  if (slice.prefix && !slice.next_hop && now >= slice.next_hop_change_time + route_retention_) {
    // As safe as a restart of the router: only a replica with a lease announces.
    slice.prefix.reset();
    slice.epoch = 0;
  }
  if (const Announcement* owner = FindReplica(slice, RouteRole::kOwner)) {
    slice.epoch = owner->version.epoch;
  }
  const Announcement* best = FindBestRoute(slice, std::nullopt);
  const auto next_hop = best != nullptr ? std::optional(best->peer) : std::nullopt;
  if (std::exchange(slice.next_hop, next_hop) != next_hop) slice.next_hop_change_time = now;
  slice.is_routed_to_owner = best != nullptr && best->has_link && best->role == RouteRole::kOwner;
  if (best != nullptr) {
    slice.prefix = best->prefix;
  } else if (slice.prefix) {
    deadline_ = std::min(deadline_, slice.next_hop_change_time + route_retention_);
  }
  return best;
}

void RouteTable::UpdateNewestVersion(Time now, Slice& slice) {
  wire::RecordVersion announced;
  for (const Announcement& announcement : slice.announcements) {
    if (announcement.has_link) announced = std::max(announced, announcement.version);
  }
  if (announced < slice.newest_version) {
    slice.newest_version_expiry = std::min(slice.newest_version_expiry, now + route_retention_);
    if (!HasPassed(now, slice.newest_version_expiry)) return;
  }
  slice.newest_version = announced;
  slice.newest_version_expiry = kNever;
}

void RouteTable::UpdateLossReports(Time now, Slice& slice) {
  const Announcement* owner = FindReplica(slice, RouteRole::kOwner);
  bool is_owner_lost = owner == nullptr;
  if (owner != nullptr && slice.next_hop != owner->peer) {
    const Time down_time = next_hops_.GetNextHops().at(owner->route.next_hop).down_time;
    is_owner_lost = down_time != kNever && HasPassed(now, down_time + kMaxProbeOutage);
  }
  // After the router's own outage, the buddy's link may come up slightly before the owner's.
  const Duration delay = slice.epoch == 0 ? std::max(kLinkSetupTime, link_timeout_) : link_timeout_;
  for (Announcement& announcement : slice.announcements) {
    const Epoch epoch = announcement.version.epoch;
    announcement.reports_lost_owner =
        (epoch > slice.epoch || (epoch == slice.epoch && is_owner_lost)) &&
        HasPassed(now, std::max(announcement.start_time + delay, slice.earliest_loss_report_time));
  }
}

// A removed slice's prefix may already belong to a new slice, whole or in part.
void RouteTable::WritePrefixes() const {
  std::vector<std::pair<Time, SlicePrefix>> candidates;  // With the last time that each was routed.
  for (const auto& [id, slice] : slices_) {
    if (!slice.prefix) continue;
    candidates.push_back(
        {slice.next_hop ? kNever : slice.next_hop_change_time, {*slice.prefix, id}});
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
    return std::tuple(next_hops_.IsUp(announcement.route.next_hop), announcement.has_link,
                      announcement.route.next_hop != avoided, announcement.version,
                      announcement.role == RouteRole::kOwner, announcement.start_time);
  };
  const Announcement* best = nullptr;
  for (const Announcement& announcement : slice.announcements) {
    if (announcement.role != RouteRole::kObserver && announcement.version.epoch >= slice.epoch &&
        (best == nullptr || get_rank(announcement) > get_rank(*best))) {
      best = &announcement;
    }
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

std::optional<Route> RouteTable::FindReplayRoute(SliceId slice,
                                                 NextHopIndex previous_next_hop) const {
  const auto entry = slices_.find(slice);
  if (entry == slices_.end()) return std::nullopt;
  const Announcement* best = FindBestRoute(entry->second, previous_next_hop);
  // A copy has one attempt, so it waits rather than take a last resort.
  if (best == nullptr || !best->has_link || !next_hops_.IsUp(best->route.next_hop)) {
    return std::nullopt;
  }
  return best->route;
}

std::vector<wire::RouteReport> RouteTable::GetReports(wire::PeerId peer) const {
  std::vector<wire::RouteReport> reports;
  const auto entry = announcers_.find(peer);
  if (entry == announcers_.end()) return reports;
  for (const SliceId id : entry->second.slices) {
    const Slice& slice = slices_.at(id);
    const auto announcement = std::ranges::find(slice.announcements, peer, &Announcement::peer);
    reports.push_back(
        {.slice = id,
         .is_routed = slice.is_routed_to_owner,
         .highest_epoch = slice.epoch,
         .lost_epoch = announcement->reports_lost_owner ? announcement->version.epoch : 0,
         .newest_version = slice.newest_version});
  }
  return reports;
}

std::vector<Ipv4Prefix> RouteTable::GetRoutedPrefixes() const {
  std::vector<Ipv4Prefix> prefixes;
  for (const auto& [id, slice] : slices_) {
    if (slice.next_hop) prefixes.push_back(*slice.prefix);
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
