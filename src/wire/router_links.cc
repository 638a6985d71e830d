#include "wire/router_links.h"

#include "wire/published_state.h"

namespace shardnat::wire {
namespace {

bool IsRouterReady(const Link& link) {
  return link.IsUp() && DecodeStateHeader<RouterState>(link.GetPeerState()).is_ready != 0;
}

}  // namespace

std::vector<RouterWorkerAddress> ListRouterWorkers(std::span<const RouterAddress> routers) {
  std::vector<RouterWorkerAddress> workers;
  for (const RouterAddress& router : routers) {
    for (int worker = 0; worker < router.worker_count; ++worker) {
      workers.push_back({MakePeerId(router.id, worker), router.endpoint});
    }
  }
  return workers;
}

bool IsFullMesh(std::span<const RouterAddress> routers, const LinkSettings& settings) {
  return std::ssize(ListRouterWorkers(routers)) <= settings.max_full_mesh_worker_count;
}

void RouterLinks::SetWorkers(std::span<const RouterWorkerAddress> workers) {
  for (Link* link : links_) {
    if (std::ranges::count(workers, link->GetPeer(), &RouterWorkerAddress::peer) != 0) continue;
    link->PublishState({});  // Makes the router stop using the link before it closes.
    link_set_.Disconnect(link->GetPeer());
  }
  links_.clear();
  entries_.clear();
  group_ = {};
  for (const RouterWorkerAddress& worker : workers) {
    if (worker.peer == link_set_.GetSelf()) continue;
    Link& link = link_set_.Connect(worker.peer, worker.base);
    link.PublishState(state_);
    links_.push_back(&link);
    const size_t index = ToNumber(ToRouterWorkerId(worker.peer));
    entries_.resize(std::max(entries_.size(), index + 1));
    entries_[index] = {.link = &link, .is_preferred = worker.is_preferred};
    HandleLinkChange(link);
  }
}

void RouterLinks::HandleLinkChange(Link& link) {
  const RouterWorkerId worker = ToRouterWorkerId(link.GetPeer());
  if (GetEntry(worker).link == nullptr) return;
  Entry& entry = entries_[ToNumber(worker)];
  entry.health = link.GetHealth();
  entry.is_ready = IsRouterReady(link);
  const PeerId self = link_set_.GetSelf();
  if (self.kind != PeerKind::kRouter || self.node != link.GetPeer().node) {
    group_.UpdateMember(link, entry.is_ready, entry.is_preferred);
  }
  if (self.kind == PeerKind::kRouter) return;
  if (const Link* live_link = group_.SelectLink(0)) {
    last_live_worker_ = ToRouterWorkerId(live_link->GetPeer());
  }
  for (Link* router : links_) {
    if (!router->IsUp()) continue;
    router->SetSignal(LinkSignal::kAvoid, group_.SelectLink(0) != nullptr &&
                                              router->GetHealth() < group_.GetRequiredHealth());
  }
}

void RouterLinks::PublishState(std::vector<uint8_t> state) {
  state_ = std::move(state);
  for (Link* link : links_) link->PublishState(state_);
}

bool RouterLinks::HasReadyRouter() const {
  const Link* best = SelectLink(0);
  return best != nullptr && IsRouterReady(*best);
}

}  // namespace shardnat::wire
