#pragma once

#include <span>
#include <vector>

#include "wire/link_group.h"
#include "wire/link_set.h"

namespace shardnat::wire {

struct RouterWorkerAddress {
  PeerId peer;
  Endpoint base;
  bool is_preferred = true;  // Otherwise it is used only if it is better than all of those.
};

std::vector<RouterWorkerAddress> ListRouterWorkers(std::span<const RouterAddress> routers);

// Whether every host links to every router worker. Any worker can then deliver a reply, so the one
// that receives it from the uplink can keep its payload.
bool IsFullMesh(std::span<const RouterAddress> routers, const LinkSettings& settings);

// The links from one worker to router workers, and the choice among them. Unless the worker is
// a router, it signals LinkSignal::kAvoid on the links that it avoids for their health.
class RouterLinks {
 public:
  // `links` must outlive this object.
  explicit RouterLinks(LinkSet& links) : link_set_(links) {}

  // Connects to `workers`, except the local worker, and disconnects from all others.
  void SetWorkers(std::span<const RouterWorkerAddress> workers);
  // Must be called from LinkHandler::OnLinkChange() for every link to a router.
  void HandleLinkChange(Link& link);
  // Publishes `state` on every present and future link.
  void PublishState(std::vector<uint8_t> state);

  std::span<Link* const> GetLinks() const { return links_; }
  // Returns the link to `worker`, also if it is down, or null if `worker` is unknown.
  Link* FindLink(RouterWorkerId worker) const { return GetEntry(worker).link; }
  // Returns the link to `worker` if it is up, otherwise null.
  Link* FindLiveLink(RouterWorkerId worker) const {
    Link* link = FindLink(worker);
    return link != nullptr && link->IsUp() ? link : nullptr;
  }
  // Selects by `key` among the best links to other nodes. If none is up, returns the link that was
  // up last, because its router may only be stalled. Returns null if there is no such link, and in
  // a router, which holds the frame instead.
  Link* SelectLink(uint64_t key) const {
    Link* link = group_.SelectLink(key);
    return link != nullptr ? link : FindLink(last_live_worker_);
  }
  // Returns the link to `worker` if its router is ready and the link is not avoided, otherwise
  // null.
  Link* FindUsableLink(RouterWorkerId worker) const {
    const Entry entry = GetEntry(worker);
    return entry.is_ready && entry.health >= group_.GetRequiredHealth() ? entry.link : nullptr;
  }
  bool HasReadyRouter() const;

 private:
  struct Entry {
    Link* link = nullptr;
    LinkHealth health = LinkHealth::kDown;
    bool is_ready = false;
    bool is_preferred = true;
  };

  Entry GetEntry(RouterWorkerId worker) const {
    return ToNumber(worker) < entries_.size() ? entries_[ToNumber(worker)] : Entry{};
  }

  LinkSet& link_set_;
  std::vector<Link*> links_;
  std::vector<Entry> entries_;  // By RouterWorkerId.
  LinkGroup group_;
  RouterWorkerId last_live_worker_ = kNoRouterWorker;  // As of the last change of a link.
  std::vector<uint8_t> state_;
};

}  // namespace shardnat::wire
