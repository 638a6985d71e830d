#include "wire/route_announcer.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/mix_bits.h"

namespace shardnat::wire {

void RouteAnnouncer::SetRouters(std::span<const RouterAddress> routers) {
  for (const Router& router : std::exchange(routers_, {})) {
    const PeerId peer = router.link->GetPeer();
    if (std::ranges::count(routers, static_cast<RouterId>(peer.node), &RouterAddress::id) != 0) {
      continue;
    }
    router.link->PublishState({});  // Makes the router stop using the link before it closes.
    links_.Disconnect(peer);
  }
  for (const RouterAddress& address : routers) {
    Link& link = links_.Connect(MakePeerId(address.id, 0), address.endpoint);
    routers_.push_back({&link, address.endpoint});
    HandleLinkChange(link);
  }
  PublishState();
}

void RouteAnnouncer::SetMap(MapVersion version, std::vector<SliceId> slices) {
  map_slices_ = std::move(slices);
  if (std::exchange(map_version_, version) != version) PublishState();
}

void RouteAnnouncer::Announce(const Announcement& announcement) {
  const auto [entry, is_new] = announcements_.try_emplace(announcement.slice, announcement);
  if (is_new || std::exchange(entry->second, announcement) != announcement) PublishState();
}

void RouteAnnouncer::Withdraw(SliceId slice) {
  if (announcements_.erase(slice) != 0) PublishState();
}

std::vector<Announcement> RouteAnnouncer::ListAnnouncements() const {
  std::vector<Announcement> list;
  for (const auto& [slice, announcement] : announcements_) list.push_back(announcement);
  return list;
}

void RouteAnnouncer::ExportChanges() {
  if (!std::exchange(has_unexported_change_, false) || !exporter_) return;
  exporter_(ListAnnouncements(),
            map_slices_.empty() ? std::nullopt : std::optional(map_slices_.front()));
}

void RouteAnnouncer::PublishState() {
  has_unexported_change_ = true;
  ShardState state{.map_version = map_version_, .map_slices = map_slices_};
  state.announcements = ListAnnouncements();
  const std::string bytes = EncodeState(state);
  for (const Router& router : routers_) router.link->PublishState(AsBytes(bytes));
}

void RouteAnnouncer::HandleLinkChange(const Link& link) {
  const auto router = std::ranges::find(routers_, &link, &Router::link);
  if (router == routers_.end()) return;
  router->state = link.IsUp() ? DecodeRouterState(link.GetPeerState()) : RouterState();
  router->is_healthy = link.IsUp() && !link.IsDegraded() && !router->state.is_path_degraded;
}

size_t RouteAnnouncer::GetHealthyLinkCount() const {
  return std::ranges::count_if(routers_, &Router::is_healthy);
}

bool RouteAnnouncer::MayBeSaturated() const {
  const auto uncongested_count = std::ranges::count_if(routers_, [](const Router& router) {
    return router.is_healthy && !router.state.is_path_congested;
  });
  return 2 * uncongested_count < std::ssize(routers_);
}

bool RouteAnnouncer::DoHalfOfTheRoutersReport(bool RouterState::*flag) const {
  const auto count =
      std::ranges::count_if(routers_, [&](const Router& router) { return router.state.*flag; });
  return count > 0 && 2 * count >= std::ssize(routers_);
}

bool RouteAnnouncer::IsDropping() const {
  const auto count = std::ranges::count_if(
      routers_, [](const Router& router) { return router.state.is_path_dropping; });
  return 2 * count > std::ssize(routers_);
}

bool RouteAnnouncer::HasFullQueue() const {
  return std::ranges::any_of(routers_,
                             [](const Router& router) { return router.state.has_full_queue; });
}

bool RouteAnnouncer::IsAnyLinkUp() const {
  return std::ranges::any_of(routers_, [](const Router& router) { return router.link->IsUp(); });
}

bool RouteAnnouncer::HasReadyRouter() const {
  return std::ranges::any_of(routers_,
                             [](const Router& router) { return router.state.route_count > 0; });
}

std::optional<Endpoint> RouteAnnouncer::SelectRouter(uint32_t key) const {
  const auto best = std::ranges::max_element(routers_, {}, [&](const Router& router) {
    const Link& link = *router.link;
    // If no link is up, the router that ran last may only be stalled.
    return std::tuple(link.IsUp() ? kNever : link.GetPeerActivityTime(), router.state.route_count,
                      !router.state.is_impaired && !link.IsDegraded(),
                      MixBits(uint64_t{key} << 32 | link.GetPeer().node));
  });
  if (best == routers_.end() || best->link->GetPeerActivityTime() == Time::min()) {
    return std::nullopt;
  }
  return GetWorkerEndpoint(best->base, 0, SocketIndex::kSecondary);
}

}  // namespace shardnat::wire
