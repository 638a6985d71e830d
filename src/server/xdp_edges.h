#pragma once

#include <deque>
#include <optional>
#include <set>

#include "config/router_config.h"
#include "server/worker.h"
#include "xdp/interface.h"
#include "xdp/packet_port.h"
#include "xdp/udp_port.h"

namespace shardnat::server {

// The optional AF_XDP paths of a router: to its hosts, and to its uplink. The kernel's paths stay
// open beside them, so a packet that XDP does not take is only slower.
class XdpEdges {
 public:
  // Opens the edges that `config` names, if any.
  absl::Status Open(const config::RouterConfig& config);

  // Each connects `worker`, which has not started, and returns the output that its core must use.
  absl::StatusOr<DatagramSender*> ConnectUnderlay(Worker& worker);
  absl::StatusOr<PacketSink*> ConnectUplink(Worker& worker, PacketSink& kernel_sink,
                                            const Worker::DeviceHandler& handler);

  // Sets the destinations that the uplink's filter selects.
  absl::Status SetPublicPrefixes(const std::set<Ipv4Prefix>& prefixes);
  // Keeps the gateways' neighbor entries fresh, and passes their addresses to the workers.
  absl::Status RefreshNextHops();

 private:
  struct Edge {
    xdp::Interface interface;
    Ipv4Address gateway;
    std::vector<Worker*> workers;
    std::optional<io::MacAddress> next_hop;
  };

  static absl::Status RefreshNextHop(Edge& edge);

  Endpoint listen_;
  std::optional<Edge> underlay_;
  std::optional<Edge> uplink_;
  std::deque<xdp::UdpPort> udp_ports_;
  std::deque<xdp::PacketPort> packet_ports_;
};

}  // namespace shardnat::server
