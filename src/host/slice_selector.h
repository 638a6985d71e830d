#pragma once

#include <array>
#include <tuple>

#include "host/map_follower.h"
#include "packet/packet_view.h"
#include "tunnel/format.h"

namespace shardnat::host {

// Chooses the slice of an outbound packet: the flow's home, unless a redirect has named another.
class SliceSelector {
 public:
  // `maps` must outlive the selector.
  explicit SliceSelector(const MapFollower& maps) : maps_(maps) {}

  // `redirect` is that of the flow's entry. Both return tunnel::kAnySlice if there is no map.
  SliceId SelectSlice(TenantId tenant, const packet::PacketView& packet, SliceId redirect);
  SliceId GetHomeSlice(TenantId tenant, Ipv4Address inside, Ipv4Address remote) const;

 private:
  struct FragmentedPacket {
    std::tuple<TenantId, Ipv4Address, Ipv4Address, uint16_t> key;  // The last is the IP ID.
    SliceId slice = tunnel::kAnySlice;
  };

  // All fragments of a packet must meet on one slice, also if the map changes between them.
  SliceId SelectFragmentSlice(const packet::FlowKey& flow, const packet::PacketView& fragment);

  const MapFollower& maps_;
  std::array<FragmentedPacket, 1021> recent_packets_{};  // By a hash of the key.
};

}  // namespace shardnat::host
