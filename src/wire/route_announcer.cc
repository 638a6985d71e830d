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

void RouteAnnouncer::HandleLinkChange(Link& link) { routers_.HandleLinkChange(link); }

void RouteAnnouncer::Announce(const Announcement& announcement) {
  const auto [entry, is_new] = announcements_.try_emplace(announcement.slice, announcement);
  if (is_new || std::exchange(entry->second, announcement) != announcement) PublishState();
}

void RouteAnnouncer::Withdraw(SliceId slice) {
  if (announcements_.erase(slice) != 0) PublishState();
}

size_t RouteAnnouncer::GetHealthyLinkCount() const {
  return std::ranges::count_if(
      routers_.GetLinks(), [](const Link* link) { return link->IsUp() && !link->IsDegraded(); });
}

Link* RouteAnnouncer::SelectAlternativeLink(RouterWorkerId ingress, Bytes packet) const {
  if (packet.empty()) return routers_.SelectLink(ToNumber(ingress));
  return routers_.SelectLink(packet::ipv4::GetAddressPair(packet));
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

}  // namespace shardnat::wire
