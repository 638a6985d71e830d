#pragma once

#include "placement/map_transfer.h"
#include "wire/route_announcer.h"
#include "wire/testing/test_peer.h"

namespace shardnat::router {

inline constexpr VmId kTestVm{77};
inline constexpr TenantId kTestTenant{1};
inline constexpr SliceId kTestSlice{3};
inline constexpr Ipv4Prefix kTestPrefix{Ipv4Address::FromOctets(198, 18, 0, 0), 30};
inline constexpr Ipv4Address kTestInsideAddress = Ipv4Address::FromOctets(10, 0, 0, 2);

// Exchanges kTestInsideAddress and the first address of kTestPrefix in every packet that it gets,
// whatever its role.
class FakeShard : public wire::TestPeer {
 public:
  FakeShard(wire::TestNetwork& network, ShardId id, std::span<const wire::RouterAddress> routers);

  // Announces kTestSlice, and translates at `epoch` from now on.
  void Announce(Epoch epoch, wire::RouteRole role);
  // Offers a map in which `home` is the home of every bucket.
  void OfferMap(MapVersion version, SliceId home);

  void OnFrame(Time now, wire::Link& link, const wire::Frame& frame) override;
  void OnLinkChange(Time /*now*/, wire::Link& link) override { announcer.HandleLinkChange(link); }

  wire::RouteAnnouncer announcer;
  wire::OutboundHeader last_outbound;
  size_t packet_count = 0;

 private:
  placement::MapServer map_server_;
  Epoch epoch_ = 0;
};

}  // namespace shardnat::router
