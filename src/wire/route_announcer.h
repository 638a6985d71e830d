#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "absl/container/btree_map.h"
#include "wire/link_set.h"
#include "wire/published_state.h"

namespace shardnat::wire {

// A shard worker's links to the routers, on which it announces its slices. On the BGP fabric it has
// none, and passes the announcements to an Exporter.
class RouteAnnouncer {
 public:
  using Exporter =
      std::function<void(std::span<const Announcement>, std::optional<SliceId> first_slice)>;

  // `links` must outlive the announcer.
  RouteAnnouncer(LinkSet& links, std::span<const RouterAddress> routers,
                 Exporter exporter = nullptr)
      : links_(links), exporter_(std::move(exporter)) {
    SetRouters(routers);
  }

  // Connects to `routers`, and disconnects from all others.
  void SetRouters(std::span<const RouterAddress> routers);
  // `slices` are those of that map, in order.
  void SetMap(MapVersion version, std::vector<SliceId> slices);

  // Replaces the announcement of its slice. Both methods are cheap when they change nothing.
  void Announce(const Announcement& announcement);
  void Withdraw(SliceId slice);

  // Passes the announcements to the exporter if they have changed. Call it only once every slice
  // has had its turn: a partial list would withdraw the routes of a restarted shard.
  void ExportChanges();

  // The links that are up and not degraded.
  size_t GetHealthyLinkCount() const;
  bool AreMostLinksUnhealthy() const { return 2 * GetHealthyLinkCount() < routers_.size(); }
  // Like the previous method, but a congested path counts as unhealthy too.
  bool MayBeSaturated() const;
  // Whether at least half of the routers report this path as degraded, and no other shard's.
  bool IsOnlyDegradedShard() const {
    return DoHalfOfTheRoutersReport(&RouterState::is_path_degraded);
  }
  // Whether at least half of them report this path and another shard's as degraded.
  bool IsCongested() const { return DoHalfOfTheRoutersReport(&RouterState::is_path_congested); }
  // Whether most routers report drops. With fewer, the fault can be on their own links.
  bool IsDropping() const;
  // One router suffices, because the others may send too little to notice.
  bool HasFullQueue() const;
  bool IsAnyLinkUp() const;
  bool HasReadyRouter() const;

  // Returns the tunnel endpoint of one of the best routers, or nullopt if none has ever answered. A
  // `key` keeps its router while that remains among the best.
  std::optional<Endpoint> SelectRouter(uint32_t key) const;

  // Must be called from LinkHandler::OnLinkChange() for every link to a router.
  void HandleLinkChange(const Link& link);

 private:
  struct Router {
    Link* link = nullptr;
    Endpoint base;
    RouterState state{};      // The default unless `link` is up.
    bool is_healthy = false;  // Each ack of a log needs it, and should not load every link.
  };

  bool DoHalfOfTheRoutersReport(bool RouterState::*flag) const;
  std::vector<Announcement> ListAnnouncements() const;
  void PublishState();

  LinkSet& links_;
  const Exporter exporter_;
  std::vector<Router> routers_;
  bool has_unexported_change_ = false;
  MapVersion map_version_ = 0;
  std::vector<SliceId> map_slices_;
  absl::btree_map<SliceId, Announcement> announcements_;
};

}  // namespace shardnat::wire
