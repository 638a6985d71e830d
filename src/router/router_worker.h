#pragma once

#include <span>
#include <vector>

#include "base/node_core.h"
#include "base/packet_sink.h"
#include "base/random.h"
#include "router/router_config.h"
#include "router/router_status.h"

namespace shardnat::router {

// One worker thread of a router. Workers share nothing, and link to each other as peers.
class RouterWorker final : public NodeCore {
 public:
  // `config` must be valid. `uplink` is this worker's queue of the uplink device, or null if the
  // router has only upstream peers. It must outlive the worker, as must `sender` and `events`.
  RouterWorker(const RouterConfig& config, int worker_index, Random random, DatagramSender& sender,
               EventSink& events, PacketSink* uplink);

  void Receive(Time now, std::span<const Datagram> datagrams) override;
  // An input call with plain IPv4 packets from the uplink device. A packet over the tunnel MTU is
  // fragmented, or answered with an ICMP error if it forbids that.
  void ReceiveFromUplink(Time now, std::span<const Bytes> packets);
  Time Poll(Time now, InputState input_state) override;

  // Applies `cluster_keys` and `blocked_destinations` of a valid `config`. The other fields need a
  // restart.
  void Reload(const RouterConfig& config);
  // Asks all peers to prefer other routers, and keeps forwarding. Exiting 300 ms later loses no
  // packet.
  void BeginShutdown();

  // The prefixes to export upstream, ordered: those with a next hop. Empty after BeginShutdown().
  std::vector<Ipv4Prefix> GetRoutedPrefixes() const;
  RouterStatus GetStatus() const;
};

}  // namespace shardnat::router
