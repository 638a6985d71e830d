#include "slice/port_directory.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/mix_bits.h"

namespace shardnat::slice {
namespace {

constexpr Duration kQueryInterval = 250ms;
// Outlasts one lost query.
constexpr Duration kReportLifetime = 600ms;
constexpr Duration kDemandLifetime = 10s;
constexpr size_t kMaxQueriesPerRound = 32;
constexpr size_t kMaxPreferredCount = kMaxQueriesPerRound / 2;
constexpr size_t kMaxTenantsPerQuery = 128;
// A slice that answers and has a buddy counts as more than twice one that does not.
constexpr uint64_t kReportedPortWeight = 4;

}  // namespace

void PortDirectory::HandleMapChange() {
  std::vector<Peer> peers;
  for (const placement::SliceEntry& slice : context_.map->slices()) {
    if (slice.weight == 0 || slice.id == context_.id) continue;
    Peer* known = FindPeer(slice.id);
    peers.push_back(known != nullptr ? std::move(*known) : Peer{.id = slice.id});
  }
  peers_ = std::move(peers);
}

PortDirectory::Peer* PortDirectory::FindPeer(SliceId id) {
  const auto peer = std::ranges::lower_bound(peers_, id, {}, &Peer::id);
  return peer != peers_.end() && peer->id == id ? &*peer : nullptr;
}

void PortDirectory::HandleReport(Time now, SliceId source, const proto::PortReport& report) {
  Peer* peer = FindPeer(source);
  if (peer == nullptr) return;
  peer->expiry_time = now + kReportLifetime;
  peer->free_port_count = report.free_port_count();
  peer->has_buddy = report.has_buddy();
  peer->tenants_over_share.clear();
  for (const uint32_t tenant : report.tenants_over_share()) {
    peer->tenants_over_share.insert(static_cast<TenantId>(tenant));
  }
}

void PortDirectory::RecordShortage(SliceId slice, const packet::FlowKey& flow) {
  if (Peer* peer = FindPeer(slice)) peer->shortages.emplace(flow.tenant, flow.remote);
}

void PortDirectory::RecordDemand(Time now, TenantId tenant) {
  demand_end_time_ = now + kDemandLifetime;
  if (demanding_tenants_.size() < kMaxTenantsPerQuery) demanding_tenants_.insert(tenant);
}

Time PortDirectory::Poll(Time now, bool is_short) {
  if (!is_short && now >= demand_end_time_) return kNever;
  if (now < next_query_time_) return next_query_time_;
  proto::OverflowMessage message;
  proto::PortQuery& query = *message.mutable_port_query();
  for (const TenantId tenant : demanding_tenants_) query.add_tenants(ToNumber(tenant));
  demanding_tenants_.clear();
  size_t turn_count = std::min(peers_.size(), kMaxQueriesPerRound) - UpdatePreferences(now);
  const auto send_query = [&](Peer& peer) {
    peer.shortages.clear();
    SendOverflowMessage(context_, peer.id, message);
  };
  for (Peer& peer : peers_) {
    if (peer.is_preferred) send_query(peer);
  }
  while (turn_count > 0) {
    Peer& peer = peers_[++last_turn_ % peers_.size()];
    if (peer.is_preferred) continue;
    send_query(peer);
    --turn_count;
  }
  return next_query_time_ = now + kQueryInterval;
}

bool PortDirectory::AreQueriedInTurn() const { return peers_.size() > kMaxQueriesPerRound; }

// A peer stays preferred while it has half of the most free ports, so that targets are stable.
size_t PortDirectory::UpdatePreferences(Time now) {
  const auto count_ports = [now](const Peer& peer) -> uint64_t {
    return now < peer.expiry_time && peer.has_buddy ? peer.free_port_count : 0;
  };
  uint64_t max_count = 1;
  for (const Peer& peer : peers_) max_count = std::max(max_count, count_ports(peer));
  const auto qualifies = [&](const Peer& peer) {
    return AreQueriedInTurn() && 2 * count_ports(peer) >= max_count;
  };
  size_t count = 0;
  for (Peer& peer : peers_) count += peer.is_preferred = peer.is_preferred && qualifies(peer);
  for (Peer& peer : peers_) {
    if (count == kMaxPreferredCount || peer.is_preferred || !qualifies(peer)) continue;
    peer.is_preferred = true;
    ++count;
  }
  return count;
}

uint64_t PortDirectory::EstimateFreePorts(Time now, const Peer& peer,
                                          const packet::FlowKey& flow) const {
  if (!peer.shortages.empty() && peer.shortages.contains({flow.tenant, flow.remote})) return 0;
  // A report of no ports holds until the peer's next turn.
  const size_t round_count =
      AreQueriedInTurn() ? peers_.size() / (kMaxQueriesPerRound - kMaxPreferredCount) : 0;
  if (now - static_cast<int>(round_count) * kQueryInterval >= peer.expiry_time) return 1;
  if (peer.free_port_count == 0 || peer.tenants_over_share.contains(flow.tenant)) return 0;
  return peer.has_buddy && now < peer.expiry_time ? kReportedPortWeight * peer.free_port_count : 1;
}

std::optional<SliceId> PortDirectory::ChooseTarget(Time now, const packet::FlowKey& flow) const {
  uint64_t max_count = 0;
  for (const Peer& peer : peers_) {
    max_count = std::max(max_count, EstimateFreePorts(now, peer, flow));
  }
  if (max_count == 0) return std::nullopt;
  // Rendezvous hashing among the slices with at least half of the maximum.
  const uint64_t pair_hash =
      MixBits(MixBits(uint64_t{flow.inside.address.value} << 32 | flow.remote.address.value) ^
              ToNumber(flow.tenant));
  std::tuple<bool, uint64_t, SliceId> best{};
  for (const Peer& peer : peers_) {
    const std::tuple rank(peer.is_preferred, MixBits(pair_hash ^ ToNumber(peer.id)), peer.id);
    if (rank >= best && 2 * EstimateFreePorts(now, peer, flow) >= max_count) best = rank;
  }
  return std::get<SliceId>(best);
}

}  // namespace shardnat::slice
