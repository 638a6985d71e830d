#pragma once

#include "placement/map_transfer.h"
#include "shard/peer_links.h"

namespace shardnat::shard {

// A worker's newest placement map. It normally comes from the store. If a slice needs a version
// that the store's watch has not delivered, it is pulled from the other shards, each in turn.
class MapSource {
 public:
  // `peer_timeout` is how long the watch has to deliver, and then each peer's link to come up.
  MapSource(ShardId self, PeerLinks& peers, Duration peer_timeout)
      : self_(self), peers_(peers), peer_timeout_(peer_timeout), peer_(self) {}

  const placement::MapPointer& map() const { return client_.map(); }

  void SetStoredMap(const placement::MapPointer& map);
  void RequireVersion(Time now, MapVersion version);

  void AnswerRequest(Bytes request, absl::FunctionRef<void(Bytes chunk)> send_chunk) {
    server_.HandleRequest(request, send_chunk);
  }
  void HandleRequest(wire::Link& link, Bytes request);
  // Returns whether `chunk` completed a newer map.
  bool HandleChunk(Time now, Bytes chunk);

  // Returns the time of the next call.
  Time Poll(Time now, const store::ClusterState& state);

 private:
  const ShardId self_;
  PeerLinks& peers_;
  const Duration peer_timeout_;
  placement::MapServer server_;
  placement::MapClient client_{placement::MapDetail::kWithHolders};
  ShardId peer_;  // `self_` while waiting for the watch.
  Time peer_deadline_{};
};

}  // namespace shardnat::shard
