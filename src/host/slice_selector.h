#pragma once

#include <array>
#include <tuple>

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
  struct FragmentedPacket {
    std::tuple<TenantId, Ipv4Address, Ipv4Address, uint16_t> key;  // The last is the IP ID.
    SliceId slice = tunnel::kAnySlice;
  };

  SliceId GetHomeSlice(const packet::FlowKey& flow) const;
  // All fragments of a packet must meet on one slice, also if the map changes between them.
  SliceId SelectFragmentSlice(const packet::FlowKey& flow, const packet::PacketView& fragment);

  const MapFollower& maps_;
  FlowCache cache_;
  std::array<FragmentedPacket, 1021> recent_packets_{};  // By a hash of the key.
  MapVersion checked_map_version_ = 0;                   // At the last EvictIdleFlows().
};

}  // namespace shardnat::host
