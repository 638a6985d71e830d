#include "router/health_reporter.h"

#include <fmt/core.h>

#include "wire/published_state.h"

namespace shardnat::router {
namespace {

using wire::LinkHealth;
using wire::LinkSignal;
using wire::PeerKind;

constexpr int kUpdatesPerHealthPeriod = 20;

template <typename Visitor>
void ForEachShardLink(const HealthReporter::LiveLinks& links, Visitor visit) {
  static_assert(ToNumber(PeerKind::kShard) == 0, "The links to shards must come first");
  for (const auto& [peer, link] : links) {
    if (peer.kind != PeerKind::kShard) return;
    visit(*link);
  }
}

}  // namespace

void HealthReporter::HandleLinkChange(wire::Link& link) {
  if (link.IsUp()) SignalImpairment(link);
  const wire::PeerId peer = link.GetPeer();
  hosts_.erase(peer);
  single_homed_hosts_.erase(peer);
  // A link loses its peer's state before it is destroyed.
  if (peer.kind == PeerKind::kHost && !link.GetPeerState().empty()) {
    hosts_[peer] = &link;
    if (link.HasPeerSignal(LinkSignal::kSingleHomed)) single_homed_hosts_.insert(peer);
  }
  // Links that deliver in bursts can be down at every periodic update.
  if (peer.kind == PeerKind::kShard) next_update_time_ = Time::min();
}

void HealthReporter::SignalImpairment(wire::Link& link) const {
  // A shard would return the signal, and the impairment would never end.
  if (link.GetPeer().kind != PeerKind::kShard) link.SetSignal(LinkSignal::kAvoid, IsImpaired());
}

void HealthReporter::Poll(Time now) {
  if (now < next_update_time_) return;
  next_update_time_ = now + health_period_ / kUpdatesPerHealthPeriod;
  UpdateImpairment(now);
  SignalPacketLoss(now);
  UpdatePeerLinkState(now);
  // A withdrawal loses replies until it has propagated, so it is the last resort. The delay lets
  // the other routers report a fault that they share, which is unlikely while most shards have a
  // better router.
  const bool has_waited =
      impaired_since_ <= now - health_period_ || avoided_since_ <= now - health_period_ / 4;
  // Old hold-downs alone can make a working router impaired.
  const bool may_start = has_waited && now < last_degradation_time_ + health_period_;
  should_withdraw_routes_ = IsImpaired() && (may_start || should_withdraw_routes_) &&
                            are_peer_links_slow_ && CanPeersCarryUplinkTraffic(now);
}

void HealthReporter::UpdateImpairment(Time now) {
  int link_count = 0;
  int unhealthy_count = 0;
  int avoided_count = 0;
  ForEachShardLink(live_links_, [&](const wire::Link& shard) {
    ++link_count;
    if (shard.GetHealth() != LinkHealth::kHealthy) ++unhealthy_count;
    if (shard.HasPeerSignal(LinkSignal::kAvoid)) ++avoided_count;
  });
  if (link_count != 0) {
    avoided_since_ = 2 * avoided_count > link_count ? std::min(avoided_since_, now) : kNever;
  }
  // While every link is down, the state stays as it is.
  if (link_count == 0 ? IsImpaired() : 2 * unhealthy_count > link_count) {
    // Links that go up and down change the majority many times a second.
    impairment_end_ = now + health_period_;
  }
  const bool is_impaired = now < impairment_end_;
  if (is_impaired == IsImpaired()) return;
  impaired_since_ = is_impaired ? now : kNever;
  for (const auto& [peer, link] : live_links_) SignalImpairment(*link);
  events_.ReportEvent({is_impaired ? Event::Severity::kWarning : Event::Severity::kInfo,
                       is_impaired ? "router_impaired" : "router_recovered",
                       fmt::format("{} of the {} links from {} to shards are degraded or avoided",
                                   unhealthy_count, link_count, ToString(links_.GetSelf()))});
}

bool HealthReporter::AreMostHostsLosingPackets() const {
  const auto is_losing = [](const auto& host) { return host.second->IsLosingPackets(); };
  return 2 * std::ranges::count_if(hosts_, is_losing) > std::ssize(hosts_);
}

void HealthReporter::SignalPacketLoss(Time now) {
  const auto has_recent_loss = [&](PeerKind sender) {
    return now < links_.GetLastLossTime(sender) + health_period_ / 4;
  };
  const bool has_host_loss = has_recent_loss(PeerKind::kHost) && AreMostHostsLosingPackets();
  ForEachShardLink(live_links_, [&](wire::Link& shard) {
    shard.SetSignal(LinkSignal::kPacketLoss, has_recent_loss(PeerKind::kUpstream));
    shard.SetSignal(LinkSignal::kHostPacketLoss, has_host_loss);
  });
}

void HealthReporter::UpdatePeerLinkState(Time now) {
  const wire::Link* best_peer = peer_routers_.SelectLink(0);
  bool is_degraded = best_peer != nullptr && best_peer->IsDegraded();
  // The more frequent heartbeats of shards show a slow machine seconds sooner.
  ForEachShardLink(live_links_,
                   [&](const wire::Link& shard) { is_degraded |= shard.IsDegraded(); });
  if (is_degraded) {
    are_peer_links_slow_ = true;
    last_degradation_time_ = now;
  }
  if (best_peer != nullptr && best_peer->GetHealth() == LinkHealth::kHealthy)
    are_peer_links_slow_ = false;
}

bool HealthReporter::CanPeersCarryUplinkTraffic(Time now) const {
  int peer_count = 0;
  int available_count = 0;
  for (const wire::Link* peer : peer_routers_.GetLinks()) {
    if (peer->GetPeer().node == links_.GetSelf().node) continue;
    ++peer_count;
    const auto state = wire::DecodeStateHeader<wire::RouterState>(peer->GetPeerState());
    // The links of a slow machine are often briefly down.
    const bool is_alive = now < peer->GetLastReceiveTime() + 2 * health_period_;
    if (is_alive && state.is_ready != 0 && state.has_uplink != 0 &&
        !peer->HasPeerSignal(LinkSignal::kAvoid)) {
      ++available_count;
    }
  }
  return available_count > 0 && 2 * available_count >= peer_count;
}

}  // namespace shardnat::router
