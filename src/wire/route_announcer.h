#pragma once

#include <span>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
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

// A shard worker's side of routing: links to every router worker, reliable announcements, and the
// routers' reports on the announced slices.
class RouteAnnouncer {
 public:
  // Connects `links`, which must outlive the announcer, to every worker of `routers`.
  RouteAnnouncer(LinkSet& links, std::span<const RouterAddress> routers);

  void SetRouters(std::span<const RouterAddress> routers);
  // Tells routers which placement map they can pull from this worker with kMapRequest frames.
  void SetMapVersion(MapVersion version);

  // Must be called from LinkHandler::OnLinkChange() for every link to a router.
  void HandleLinkChange(Link& link);

  // Replaces the announcement of its slice. Both methods are cheap when they change nothing. An
  // owner's withdrawal makes routers report it lost, so in a handoff it keeps announcing until it
  // can announce itself as the backup of the next epoch.
  void Announce(const Announcement& announcement);
  void Withdraw(SliceId slice);

  // Whether most reachable router workers have lost the owner of `slice` at `epoch`: it is silent,
  // has restarted or withdrawn, or is degraded while the backup is not. Routers report only on
  // slices that this worker announces.
  bool IsOwnerLost(SliceId slice, Epoch epoch) const;
  // Whether most of all router workers, reachable or not, report that.
  bool IsOwnerLostByMajority(SliceId slice, Epoch epoch) const;
  // Whether a reachable router worker forwards `slice` directly to its owner at `epoch`.
  bool IsRouted(SliceId slice, Epoch epoch) const;
  // Returns the link to such a router worker, or null.
  Link* FindRoutingLink(SliceId slice, Epoch epoch) const;
  // The highest epoch of `slice` that a reachable router worker reports, or 0.
  Epoch GetHighestEpoch(SliceId slice) const { return GetSummary(slice).highest_epoch; }
  // The latest record of `slice` that a reachable router worker has seen announced.
  RecordVersion GetNewestVersion(SliceId slice) const { return GetSummary(slice).newest_version; }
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
  // The reports of all reachable router workers on one slice, which its replica reads in each poll.
  struct Summary {
    Epoch highest_epoch = 0;
    RecordVersion newest_version;
    std::vector<Epoch> lost_epochs;                  // One for each report of a lost owner.
    absl::btree_map<Epoch, PeerId> routing_workers;  // One with a route to each epoch's owner.
  };

  Link* SelectAlternativeLink(RouterWorkerId ingress, Bytes packet) const;
  void PublishState();
  void SummarizeReports();
  const Summary& GetSummary(SliceId slice) const;

  RouterLinks routers_;
  MapVersion map_version_ = 0;
  absl::btree_map<SliceId, Announcement> announcements_;
  // Has the router workers whose link is up. Each list is ordered by slice.
  absl::btree_map<PeerId, std::vector<RouteReport>> reports_;
  absl::flat_hash_map<SliceId, Summary> summaries_;
  const Summary empty_summary_;
};

}  // namespace shardnat::wire
