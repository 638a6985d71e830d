#include "shard/peer_links.h"

namespace shardnat::shard {

const store::ShardRegistration* PeerLinks::FindRegistration(const store::ClusterState& state,
                                                            ShardId shard) const {
  const store::ShardRegistration* watched = state.registrations.Find(shard);
  const auto read = read_registrations_.find(shard);
  const bool is_read_newer = watched != nullptr && read != read_registrations_.end() &&
                             read->second.incarnation > watched->incarnation;
  return is_read_newer ? &read->second : watched;
}

void PeerLinks::LearnRegistration(const store::ShardRegistration& registration) {
  store::ShardRegistration& known = read_registrations_[registration.id];
  if (registration.incarnation > known.incarnation) known = registration;
  cached_usages_.clear();
}

std::vector<ShardId> PeerLinks::ListUnconfirmedPeers(const store::ClusterState& state) const {
  std::vector<ShardId> shards;
  for (const auto& [peer, usage] : usages_) {
    const auto shard = static_cast<ShardId>(peer.node);
    const store::ShardRegistration* registration = FindRegistration(state, shard);
    if (registration == nullptr || (!shards.empty() && shards.back() == shard)) continue;
    if (!usage.link->IsUp() || usage.link->GetPeerIncarnation() > registration->incarnation) {
      shards.push_back(shard);
    }
  }
  return shards;
}

wire::Link* PeerLinks::UseLink(Time now, const store::ClusterState& state, ShardId shard,
                               SliceId slice) {
  if (!cached_registrations_.SharesStorageWith(state.registrations)) {
    cached_registrations_ = state.registrations;
    cached_usages_.clear();
  }
  Usage*& usage = cached_usages_[{shard, slice}];
  if (usage == nullptr) usage = FindOrAddUsage(state, shard, slice);
  if (usage == nullptr) return nullptr;
  usage->last_use = now;
  return usage->link;
}

PeerLinks::Usage* PeerLinks::FindOrAddUsage(const store::ClusterState& state, ShardId shard,
                                            SliceId slice) {
  const store::ShardRegistration* registration = FindRegistration(state, shard);
  if (registration == nullptr) return nullptr;
  const wire::PeerId peer =
      wire::MakePeerId(shard, GetWorkerIndex(slice, registration->worker_count));
  Usage& usage = usages_[peer];
  FollowRegistration(peer, usage, *registration);
  return &usage;
}

void PeerLinks::FollowRegistration(wire::PeerId peer, Usage& usage,
                                   const store::ShardRegistration& registration) {
  if (usage.link != nullptr && usage.endpoint == registration.endpoint) return;
  usage.link = &links_.Connect(peer, registration.endpoint);
  usage.endpoint = registration.endpoint;
}

void PeerLinks::MaintainLinks(Time oldest_use, const store::ClusterState& state) {
  if (!followed_registrations_.SharesStorageWith(state.registrations)) {
    followed_registrations_ = state.registrations;
    for (auto& [peer, usage] : usages_) {
      const auto* registration = FindRegistration(state, static_cast<ShardId>(peer.node));
      if (registration != nullptr) FollowRegistration(peer, usage, *registration);
    }
  }
  for (auto usage = usages_.begin(); usage != usages_.end();) {
    if (usage->second.last_use >= oldest_use) {
      ++usage;
    } else {
      links_.Disconnect(usage->first);
      usage = usages_.erase(usage);
      cached_usages_.clear();
    }
  }
}

}  // namespace shardnat::shard
