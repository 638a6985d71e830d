#pragma once

#include "absl/container/btree_map.h"
#include "base/random.h"
#include "placement/map_transfer.h"
#include "wire/link.h"

namespace shardnat::router {

// Pulls the newest placement map from shards or peer routers, and serves it to hosts.
class MapRelay {
 public:
  explicit MapRelay(Random random) : random_(std::move(random)) {}

  MapVersion GetVersion() const { return placement::GetVersion(client_.map()); }

  // Must be called whenever the link to a shard or peer router changes.
  void HandleOffer(wire::Link& source, MapVersion version);
  void HandleRequest(wire::Link& link, Bytes request);
  void HandleChunk(Bytes chunk);
  // Returns the time of the next call.
  Time RunTimers(Time now);

 private:
  struct Offer {
    wire::Link* source = nullptr;
    MapVersion version = 0;
  };

  Random random_;
  placement::MapClient client_{placement::MapDetail::kHomesOnly};
  placement::MapServer server_;
  absl::btree_map<wire::PeerId, Offer> offers_;  // Of newer maps, on links that are up.
};

}  // namespace shardnat::router
