#pragma once

#include "host/flow_cache.h"
#include "host/map_follower.h"
#include "packet/packet_view.h"
#include "tunnel/format.h"
#include "wire/attachment.h"

namespace shardnat::host {

// Chooses the slice of an outbound packet: the flow's home, unless a redirect has named another.
class SliceSelector {
 public:
  // `maps` must outlive the selector.
  SliceSelector(const MapFollower& maps, size_t cache_capacity)
      : maps_(maps), cache_(cache_capacity) {}

  // Returns tunnel::kAnySlice if there is no map.
  SliceId SelectSlice(TenantId tenant, const packet::PacketView& packet);
  void HandleRedirect(const wire::Attachment& attachment, const tunnel::Redirect& redirect);
  // Must be called regularly. Also evicts the flows of the slices that a new map lacks.
  void EvictIdleFlows(Time now);
  size_t GetCachedFlowCount() const { return cache_.GetSize(); }

 private:
  SliceId GetHomeSlice(const packet::FlowKey& flow) const;

  const MapFollower& maps_;
  FlowCache cache_;
  MapVersion checked_map_version_ = 0;  // At the last EvictIdleFlows().
};

}  // namespace shardnat::host
