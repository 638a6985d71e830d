#pragma once

#include <span>
#include <vector>

#include "absl/container/btree_map.h"
#include "wire/link_set.h"
#include "wire/published_state.h"
#include "wire/router_links.h"

namespace shardnat::wire {

struct Announcement {
  SliceId slice{};
  Ipv4Prefix prefix;
  Epoch epoch = 0;
  RouteRole role = RouteRole::kOwner;
  uint32_t generation = 0;

  bool operator==(const Announcement&) const = default;
};

// A shard worker's side of routing: links to every router worker, and reliable announcements.
class RouteAnnouncer {
 public:
  // Connects `links`, which must outlive the announcer, to every worker of `routers`.
  RouteAnnouncer(LinkSet& links, std::span<const RouterAddress> routers);

  void SetRouters(std::span<const RouterAddress> routers);
  // Tells routers which placement map they can pull from this worker with kMapRequest frames.
  void SetMapVersion(MapVersion version);

  // Must be called from LinkHandler::OnLinkChange() for every link to a router.
  void HandleLinkChange(Link& link);

  // Replaces the announcement of its slice. Both methods are cheap when they change nothing.
  void Announce(const Announcement& announcement);
  void Withdraw(SliceId slice);

  // The links to router workers that are up and not degraded.
  size_t GetHealthyLinkCount() const;
  const RouterLinks& routers() const { return routers_; }

  // Returns the link for `packet`, which has arrived through `ingress`, or null if none is up. That
  // is the link to `ingress` unless it is avoided. Its flows are then spread over the best links.
  // `packet` is empty for a frame that has none.
  Link* SelectLink(RouterWorkerId ingress, Bytes packet = {}) const {
    Link* link = routers_.FindUsableLink(ingress);
    return link != nullptr ? link : SelectAlternativeLink(ingress, packet);
  }
  // Returns the link for messages between two slices, or null if none is up. The pairs are spread
  // over the routers, because the messages of a new owner can congest a single link.
  Link* SelectLink(SliceId source, SliceId destination) const {
    return routers_.SelectLink(uint64_t{ToNumber(source)} << 16 | ToNumber(destination));
  }

 private:
  Link* SelectAlternativeLink(RouterWorkerId ingress, Bytes packet) const;
  void PublishState();

  RouterLinks routers_;
  MapVersion map_version_ = 0;
  absl::btree_map<SliceId, Announcement> announcements_;
};

}  // namespace shardnat::wire
