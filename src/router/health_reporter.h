#pragma once

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "wire/router_links.h"

namespace shardnat::router {

// Sets the wire::LinkSignal values of a router worker. They tell hosts, upstream peers and other
// routers that its paths to the shards are slow, and tell shards that packets are being lost.
// See journal/slow-routers.md.
class HealthReporter {
 public:
  using LiveLinks = absl::btree_map<wire::PeerId, wire::Link*>;

  // The references must outlive the reporter. `live_links` has the links that are up.
  HealthReporter(const wire::LinkSet& links, const LiveLinks& live_links,
                 const wire::RouterLinks& peer_routers, EventSink& events)
      : links_(links), live_links_(live_links), peer_routers_(peer_routers), events_(events) {}

  // Must be called from LinkHandler::OnLinkChange().
  void HandleLinkChange(wire::Link& link);
  // Needs no timer, because the links' heartbeats cause frequent calls.
  void Poll(Time now);

  // Whether most shard workers avoid this worker or have a degraded link to it, or recently did.
  bool IsImpaired() const { return impaired_since_ != kNever; }
  // Whether the uplink should send its packets to the other routers.
  bool ShouldWithdrawRoutes() const { return should_withdraw_routes_; }
  // Whether most hosts have no other router. No single host can delay the expiry of others'
  // sessions.
  bool HasSingleHomedHosts() const { return 2 * single_homed_hosts_.size() > hosts_.size(); }

 private:
  void UpdateImpairment(Time now);
  void SignalImpairment(wire::Link& link) const;
  bool AreMostHostsLosingPackets() const;
  void SignalPacketLoss(Time now);
  void UpdatePeerLinkState(Time now);
  bool CanPeersCarryUplinkTraffic(Time now) const;

  const wire::LinkSet& links_;
  const LiveLinks& live_links_;
  const wire::RouterLinks& peer_routers_;
  EventSink& events_;
  const Duration health_period_ = links_.GetSettings().health_period;
  absl::btree_map<wire::PeerId, const wire::Link*> hosts_;  // Also while their links are down.
  absl::btree_set<wire::PeerId> single_homed_hosts_;
  Time next_update_time_ = Time::min();
  Time last_degradation_time_ = Time::min();  // Of a link to a shard, or the best to a router.
  Time avoided_since_ = kNever;               // By most shards.
  Time impaired_since_ = kNever;
  Time impairment_end_ = Time::min();
  bool are_peer_links_slow_ = false;  // None has been healthy since a link was degraded.
  bool should_withdraw_routes_ = false;
};

}  // namespace shardnat::router
