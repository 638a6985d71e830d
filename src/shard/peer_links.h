#pragma once

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "store/cluster_state.h"
#include "wire/link_set.h"

namespace shardnat::shard {

// A worker's links to other shards. They exist only while they are used, so that heartbeats do not
// grow with the square of the shard count.
class PeerLinks {
 public:
  explicit PeerLinks(wire::LinkSet& links) : links_(links) {}

  // Returns the newest known registration of `shard`, or null if `state` has none.
  const store::ShardRegistration* FindRegistration(const store::ClusterState& state,
                                                   ShardId shard) const;
  // Takes a registration that was read from the store, and that the watch may not deliver.
  void LearnRegistration(const store::ShardRegistration& registration);
  // The shards that may have registered again: a link to them is down, or is to a later
  // incarnation.
  std::vector<ShardId> ListUnconfirmedPeers(const store::ClusterState& state) const;

  // Returns the link to the worker of `shard` that serves `slice`, and opens it if necessary.
  // Returns null if `shard` is not registered in `state`.
  wire::Link* UseLink(Time now, const store::ClusterState& state, ShardId shard, SliceId slice);

  // Returns the open link at `index` modulo their count, or null. This does not count as a use.
  wire::Link* SelectOpenLink(size_t index) const {
    return usages_.empty() ? nullptr
                           : std::next(usages_.begin(), index % usages_.size())->second.link;
  }

  bool IsAnyLinkUp() const {
    return std::ranges::any_of(usages_,
                               [](const auto& entry) { return entry.second.link->IsUp(); });
  }
  bool AreAllLinksDown() const { return !usages_.empty() && !IsAnyLinkUp(); }

  // Closes the links that were last used before `oldest_use`, and moves the others to their peers'
  // newest endpoints. A link that this worker has opened answers only to that endpoint.
  void MaintainLinks(Time oldest_use, const store::ClusterState& state);

 private:
  struct Usage {
    wire::Link* link = nullptr;
    Endpoint endpoint;
    Time last_use;
  };

  // Returns null if `shard` is not registered in `state`.
  Usage* FindOrAddUsage(const store::ClusterState& state, ShardId shard, SliceId slice);
  void FollowRegistration(wire::PeerId peer, Usage& usage,
                          const store::ShardRegistration& registration);

  wire::LinkSet& links_;
  store::RecordTable<store::ShardRegistration> followed_registrations_;
  std::map<wire::PeerId, Usage> usages_;
  // The results of UseLink() under `cached_registrations_`. Each log message needs several.
  absl::flat_hash_map<std::pair<ShardId, SliceId>, Usage*> cached_usages_;
  store::RecordTable<store::ShardRegistration> cached_registrations_;
  absl::btree_map<ShardId, store::ShardRegistration> read_registrations_;
};

}  // namespace shardnat::shard
