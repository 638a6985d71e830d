#pragma once

#include <span>
#include <vector>

#include "absl/container/btree_map.h"
#include "base/packet_sink.h"
#include "base/rate_limiter.h"
#include "fabric/packet_path.h"
#include "packet/packet_view.h"
#include "tunnel/stall_detector.h"
#include "wire/link_set.h"

namespace shardnat::fabric {

struct NextHopStatus {
  NextHopIdentity identity;
  PathHealth health = PathHealth::kDown;
};

struct RouterStatus {
  bool is_ready = false;       // Reaches a slice and is not shutting down.
  bool is_impaired = false;    // Ready, but its uplink or a route is not healthy.
  MapVersion map_version = 0;  // The newest that a shard with a link uses.
  std::vector<RouteStatus> routes;
  std::vector<NextHopStatus> next_hops;
  CounterMap counters;
  CounterMap drops;
  wire::LinkSetStatus links;
};

// The one worker of a router. It learns routes from the shards' control links, probes its next
// hops, and replays what they have not confirmed. An XDP program may forward from the same tables.
class Router final : public NodeCore, private wire::LinkHandler {
 public:
  static constexpr Duration kUplinkProbeInterval = 20ms;
  static constexpr Duration kMinUplinkProbeTimeout = 60ms;
  // A later answer counts as lost.
  static Duration GetUplinkProbeTimeout(Duration health_period);

  // `settings` must be valid, and `tables` new. `uplink` gets the ICMP errors for the internet, and
  // may be null. It must outlive the router, as must the tables' memory, `sender` and `events`.
  Router(const Settings& settings, const TableSet& tables, Random random, DatagramSender& sender,
         EventSink& events, PacketSink* uplink);

  // The input calls. The bytes are untrusted.
  void Receive(Time now, std::span<const Datagram> datagrams) override;
  // A packet over the tunnel MTU is fragmented, or gets an ICMP error if it forbids that.
  void ReceivePlainPackets(Time now, Time arrival_time, std::span<const Bytes> packets);
  // For a datagram that the XDP program has passed to the worker.
  void ReceivePassedDatagram(Time now, Time arrival_time, Endpoint source, Bytes datagram) {
    packet_path_.ForwardDatagram(now, arrival_time, source, datagram);
  }
  // Also call it when Verdict::wakes_worker is set.
  Time Poll(Time now, InputState input_state) override;

  // `keys` must be valid.
  void SetKeys(const wire::KeyRing& keys);
  const std::vector<tunnel::ClusterKey>& keys() const { return next_hops_.keys(); }
  void SetRouters(std::span<const wire::RouterAddress> routers);
  // Tells hosts, shards and routers to prefer other routers, and keeps forwarding.
  void BeginShutdown();
  // Call it once in each kUplinkProbeInterval. No prefix is healthy while the uplink is degraded.
  // `answer_count` has all answers since the last call, also those to earlier probes.
  void RecordUplinkProbe(Time now, int answer_count);

  std::vector<RoutedPrefix> GetRoutedPrefixes() const;
  std::vector<NextHopStatus> GetNextHops() const;
  RouterStatus GetStatus() const;

 private:
  static constexpr uint64_t kIcmpErrorsPerSecond = 10'000;
  static constexpr uint64_t kIcmpErrorsPerSecondAndSource = 1'000;
  static constexpr size_t kIcmpSourceBucketCount = 1024;

  void OnFrame(Time now, wire::Link& link, const wire::Frame& frame) override;
  void OnLinkChange(Time now, wire::Link& link) override;

  void RejectOversizePacket(Time now, const packet::PacketView& packet, size_t mtu);
  // Replaces any earlier run of the shard, and any other shard at its endpoint.
  std::optional<NextHopIndex> FindOrAddNextHop(Time now, const NextHopIdentity& identity);
  void UpdateRoutes(Time now);
  // See tunnel::Probe::route_count.
  uint16_t GetRouteCount() const {
    return is_shutting_down_ ? 0 : routes_.GetReachableSliceCount();
  }
  void UpdatePeers(Time now);

  const RouterId id_;
  const TableSet tables_;
  PacketSink* const uplink_;
  tunnel::DatagramBatch output_;
  DatagramSender& sender_;
  wire::LinkSet links_;
  tunnel::StallDetector stall_detector_;
  RateLimiter icmp_limiter_{kIcmpErrorsPerSecond};
  // By a hash of the source address.
  std::vector<RateLimiter> icmp_source_limiters_{kIcmpSourceBucketCount,
                                                 RateLimiter(kIcmpErrorsPerSecondAndSource)};
  NextHopSet next_hops_;
  RouteTable routes_;
  PacketPath packet_path_;
  absl::btree_map<wire::PeerId, wire::Link*> shard_links_;  // Those that are up.
  std::vector<Datagram> link_datagrams_;                    // Of one Receive().
  std::vector<NextHopIdentity> peers_;                      // The other configured routers.
  Time route_update_time_ = kNever;
  bool is_shutting_down_ = false;
  tunnel::PathQuality uplink_quality_;
  int unanswered_uplink_probe_count_ = 0;
  int surplus_uplink_answer_count_ = 0;
  bool is_uplink_degraded_ = false;
  CounterMap drops_ = {
      {"authentication_failed", 0}, {"forbidden_frame", 0},  {"link_limit", 0},
      {"malformed_message", 0},     {"malformed_packet", 0}, {"packet_too_big", 0},
      {"stale_device_packet", 0},   {"stale_packet", 0},     {"unsupported_packet", 0}};
};

}  // namespace shardnat::fabric
