#pragma once

#include <deque>
#include <span>
#include <vector>

#include "base/node_core.h"
#include "base/packet_sink.h"
#include "base/random.h"
#include "router/directory_exchange.h"
#include "router/forwarder.h"
#include "router/health_reporter.h"
#include "router/host_registry.h"
#include "router/ingress.h"
#include "router/map_relay.h"
#include "router/router_config.h"
#include "router/router_status.h"
#include "wire/device_gate.h"

namespace shardnat::router {

// One worker thread of a router. Workers share nothing, and link to each other as peers.
class RouterWorker final : public NodeCore, private wire::LinkHandler {
 public:
  // `config` must be valid. `uplink` is this worker's queue of the uplink device, or null if the
  // router has only upstream peers. It must outlive the worker, as must `sender` and `events`.
  RouterWorker(const RouterConfig& config, int worker_index, Random random, DatagramSender& sender,
               EventSink& events, PacketSink* uplink);

  void Receive(Time now, std::span<const Datagram> datagrams) override;
  // An input call with plain IPv4 packets from the uplink device. A packet over the tunnel MTU is
  // fragmented, or answered with an ICMP error if it forbids that.
  void ReceiveFromUplink(Time now, std::span<const Bytes> packets);
  // An input call. Returns false if the caller has to pass the segments to ReceiveFromUplink().
  bool TryReceiveLargeFromUplink(Time now, const packet::LargePacket& packet);
  // Tells whether the socket for hosts and upstream peers has used much of its buffer.
  void SetEdgeQueueLong(bool is_long) { ingress_.SetQueueLong(is_long); }
  // Tells whether packets written to the uplink device reach the internet. If not, they are passed
  // to a router that has an uplink, and written to the device only if there is none.
  void SetUplinkDeviceUsable(bool is_usable) { tables_.is_uplink_device_usable = is_usable; }
  Time Poll(Time now, InputState input_state) override;

  // Applies `routers`, `cluster_keys` and `blocked_destinations` of a valid `config`. The other
  // fields need a restart.
  void Reload(const RouterConfig& config);
  // Asks all peers to prefer other routers, and keeps forwarding. Exiting 300 ms later loses no
  // packet.
  void BeginShutdown() { tables_.is_shutting_down = true; }

  // The prefixes that have a next hop, ordered.
  std::vector<Ipv4Prefix> GetRoutedPrefixes() const;
  // Whether upstream should send those prefixes' packets here. They are forwarded in any case.
  bool ShouldExportRoutes() const;
  RouterStatus GetStatus() const;
  const VmDirectory& GetVmDirectory() const { return tables_.directory; }

 private:
  // Announcements that wait for RouterConfig::route_delay.
  struct DelayedAnnouncements {
    Time apply_time;
    wire::Link* shard = nullptr;
    std::vector<wire::AnnouncementRecord> records;
  };

  void OnFrame(Time now, wire::Link& link, const wire::Frame& frame) override;
  void OnLinkChange(Time now, wire::Link& link) override;
  void OnUnacknowledgedFrame(Time now, const wire::Frame& frame) override;

  void SetRouters(std::span<const wire::RouterAddress> routers);
  void HandleControlFrame(Time now, wire::Link& link, const wire::Frame& frame);
  void HandleShardChange(Time now, wire::Link& shard);
  void HandlePeerRouterChange(Time now, wire::Link& peer);
  // Returns the time of the next call.
  Time ApplyDueAnnouncements(Time now);
  wire::RouterState GetState() const;
  void PublishChangedStates(Time now);
  // Returns the time of the next call.
  Time OfferMapToHosts(Time now);
  void PublishState(Time now, wire::PeerId peer);

  const Duration route_delay_;
  PacketSink* const uplink_device_;
  Counters<RouterDrop> drops_;
  wire::LinkSet links_;
  wire::DeviceGate device_gate_;
  ForwardingTables tables_;
  Forwarder forwarder_;
  Ingress ingress_;
  HostRegistry hosts_;
  DirectoryExchange directory_exchange_;
  MapRelay map_relay_;
  std::deque<DelayedAnnouncements> delayed_announcements_;

  HealthReporter::LiveLinks live_links_;
  HealthReporter health_reporter_;
  std::vector<wire::PeerId> peers_to_update_;  // Those whose view of this worker may be outdated.
  std::vector<wire::PeerId> hosts_awaiting_offer_;  // Of the newest map version.
  Time next_offer_time_;
  wire::RouterState published_state_;
  uint64_t published_directory_sequence_ = 0;
};

}  // namespace shardnat::router
