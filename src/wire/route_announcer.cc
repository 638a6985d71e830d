#include "wire/route_announcer.h"

#include <algorithm>

#include "packet/packet_view.h"

namespace shardnat::wire {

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
  SummarizeReports();
}

void RouteAnnouncer::Announce(const Announcement& announcement) {
  const auto [entry, is_new] = announcements_.try_emplace(announcement.slice, announcement);
  if (is_new || std::exchange(entry->second, announcement) != announcement) PublishState();
}

void RouteAnnouncer::Withdraw(SliceId slice) {
  if (announcements_.erase(slice) != 0) PublishState();
}

bool RouteAnnouncer::IsOwnerLost(SliceId slice, Epoch epoch) const {
  return 2 * std::ranges::count(GetSummary(slice).lost_epochs, epoch) > std::ssize(reports_);
}

bool RouteAnnouncer::IsOwnerLostByMajority(SliceId slice, Epoch epoch) const {
  return 2 * std::ranges::count(GetSummary(slice).lost_epochs, epoch) >
         std::ssize(routers_.GetLinks());
}

bool RouteAnnouncer::IsRouted(SliceId slice, Epoch epoch) const {
  return GetSummary(slice).routing_workers.contains(epoch);
}

Link* RouteAnnouncer::FindRoutingLink(SliceId slice, Epoch epoch) const {
  if (!IsRouted(slice, epoch)) return nullptr;
  Link* link = routers_.FindLiveLink(ToRouterWorkerId(GetSummary(slice).routing_workers.at(epoch)));
  // A slow router still reports an owner that the others have lost, and packets would expire there.
  return link != nullptr && link->GetHealth() > LinkHealth::kDegraded ? link : nullptr;
}

size_t RouteAnnouncer::GetHealthyLinkCount() const {
  return std::ranges::count_if(
      routers_.GetLinks(), [](const Link* link) { return link->IsUp() && !link->IsDegraded(); });
}

Link* RouteAnnouncer::SelectAlternativeLink(RouterWorkerId ingress, Bytes packet) const {
  if (packet.empty()) return routers_.SelectLink(ToNumber(ingress));
  // Another router could only pass a stub to the one that has its payload.
  Link* link = packet::IsStub(packet) ? routers_.FindLiveLink(ingress) : nullptr;
  return link != nullptr ? link : routers_.SelectLink(packet::ipv4::GetAddressPair(packet));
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

void RouteAnnouncer::SummarizeReports() {
  summaries_.clear();
  for (const auto& [router, reports] : reports_) {
    for (const RouteReport& report : reports) {
      Summary& summary = summaries_[report.slice];
      summary.highest_epoch = std::max(summary.highest_epoch, report.highest_epoch);
      summary.newest_version = std::max(summary.newest_version, report.newest_version);
      if (report.lost_epoch != 0) summary.lost_epochs.push_back(report.lost_epoch);
      if (report.is_routed != 0) summary.routing_workers.try_emplace(report.highest_epoch, router);
    }
  }
}

const RouteAnnouncer::Summary& RouteAnnouncer::GetSummary(SliceId slice) const {
  const auto entry = summaries_.find(slice);
  return entry != summaries_.end() ? entry->second : empty_summary_;
}

}  // namespace shardnat::wire
