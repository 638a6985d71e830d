#include "wire/route_announcer.h"

#include <algorithm>

namespace shardnat::wire {
namespace {

const RouteReport* FindReport(const std::vector<RouteReport>& reports, SliceId slice) {
  const auto report = std::ranges::lower_bound(reports, slice, {}, &RouteReport::slice);
  return report != reports.end() && report->slice == slice ? &*report : nullptr;
}

}  // namespace

RouteAnnouncer::RouteAnnouncer(LinkSet& links, std::span<const RouterAddress> routers)
    : routers_(links) {
  SetRouters(routers);
}

void RouteAnnouncer::SetRouters(std::span<const RouterAddress> routers) {
  routers_.SetWorkers(ListRouterWorkers(routers));
}

void RouteAnnouncer::SetMapVersion(MapVersion version) {
  if (std::exchange(map_version_, version) != version) PublishState();
}

void RouteAnnouncer::HandleLinkChange(Link& link) {
  routers_.HandleLinkChange(link);
  if (link.IsUp()) {
    reports_[link.GetPeer()] = DecodeStateList<RouterState, RouteReport>(link.GetPeerState());
  } else {
    reports_.erase(link.GetPeer());
  }
}

void RouteAnnouncer::Announce(const Announcement& announcement) {
  const auto [entry, is_new] = announcements_.try_emplace(announcement.slice, announcement);
  if (is_new || std::exchange(entry->second, announcement) != announcement) PublishState();
}

void RouteAnnouncer::Withdraw(SliceId slice) {
  if (announcements_.erase(slice) != 0) PublishState();
}

bool RouteAnnouncer::IsOwnerLost(SliceId slice, Epoch epoch) const {
  const size_t lost_count =
      CountReports(slice, [&](const RouteReport& report) { return report.lost_epoch == epoch; });
  return lost_count * 2 > reports_.size();
}

bool RouteAnnouncer::IsRouted(SliceId slice, Epoch epoch) const {
  return CountReports(slice, [&](const RouteReport& report) {
           return report.is_routed != 0 && report.highest_epoch == epoch;
         }) > 0;
}

Epoch RouteAnnouncer::GetHighestEpoch(SliceId slice) const {
  Epoch highest = 0;
  for (const auto& [router, reports] : reports_) {
    const RouteReport* report = FindReport(reports, slice);
    if (report != nullptr) highest = std::max(highest, report->highest_epoch);
  }
  return highest;
}

RecordVersion RouteAnnouncer::GetNewestVersion(SliceId slice) const {
  RecordVersion newest;
  for (const auto& [router, reports] : reports_) {
    const RouteReport* report = FindReport(reports, slice);
    if (report != nullptr) newest = std::max(newest, report->newest_version);
  }
  return newest;
}

bool RouteAnnouncer::HasHealthyRouter() const {
  return std::ranges::any_of(routers_.GetLinks(),
                             [](const Link* link) { return link->IsUp() && !link->IsDegraded(); });
}

void RouteAnnouncer::PublishState() {
  std::vector<AnnouncementRecord> records;
  for (const auto& [slice, announcement] : announcements_) {
    const PrefixRecord prefix{announcement.prefix.base, announcement.prefix.length};
    records.push_back(
        {prefix, announcement.epoch, slice, announcement.role, announcement.generation});
  }
  routers_.PublishState(EncodeState(NodeState{map_version_}, records));
}

size_t RouteAnnouncer::CountReports(SliceId slice,
                                    absl::FunctionRef<bool(const RouteReport&)> predicate) const {
  size_t count = 0;
  for (const auto& [router, reports] : reports_) {
    const RouteReport* report = FindReport(reports, slice);
    if (report != nullptr && predicate(*report)) ++count;
  }
  return count;
}

}  // namespace shardnat::wire
