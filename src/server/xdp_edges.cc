#include "server/xdp_edges.h"

#include "os/clock.h"

namespace shardnat::server {
namespace {

constexpr SocketIndex kHostSocket =
    wire::GetSocketIndex(wire::PeerKind::kRouter, wire::PeerKind::kHost);

}  // namespace

absl::Status XdpEdges::Open(const config::RouterConfig& config) {
  listen_ = config.node.listen;
  const auto open_edge = [&](const config::XdpSettings& settings,
                             absl::StatusOr<xdp::Filter> filter) -> absl::StatusOr<Edge> {
    RETURN_IF_ERROR(filter.status());
    ASSIGN_OR_RETURN(
        xdp::Interface interface,
        xdp::Interface::Open(settings.interface, config.node.worker_count, *std::move(filter)));
    return Edge{std::move(interface), settings.gateway};
  };
  if (config.xdp_underlay) {
    const Endpoint first_endpoint = GetWorkerEndpoint(listen_, 0, kHostSocket);
    ASSIGN_OR_RETURN(underlay_,
                     open_edge(*config.xdp_underlay,
                               xdp::Filter::CreateForUdpPorts(first_endpoint, kSocketsPerWorker)));
  }
  if (config.xdp_uplink) {
    ASSIGN_OR_RETURN(uplink_, open_edge(*config.xdp_uplink, xdp::Filter::CreateForDestinations()));
  }
  return absl::OkStatus();
}

absl::StatusOr<DatagramSender*> XdpEdges::ConnectUnderlay(Worker& worker) {
  if (!underlay_) return &worker.GetSender();
  underlay_->workers.push_back(&worker);
  xdp::Port& port = *underlay_->interface.ports[worker.GetIndex()];
  xdp::UdpPort& udp_port =
      udp_ports_.emplace_back(port, GetWorkerEndpoint(listen_, worker.GetIndex(), kHostSocket),
                              kHostSocket, worker.GetSender());
  const auto read_datagrams = [&port, &udp_port](NodeCore& core) {
    const std::span<const Datagram> datagrams = udp_port.ReadDatagrams();
    core.Receive(os::ReadClock(), datagrams);
    return port.GetInputState();
  };
  RETURN_IF_ERROR(worker.AddDatagramInput(
      {port.GetDescriptor(), read_datagrams, std::bind_front(&xdp::Port::AddDropCounters, &port)}));
  return &udp_port;
}

absl::StatusOr<PacketSink*> XdpEdges::ConnectUplink(Worker& worker, PacketSink& kernel_sink,
                                                    const Worker::DeviceHandler& handler) {
  if (!uplink_) return &kernel_sink;
  uplink_->workers.push_back(&worker);
  xdp::PacketPort& port =
      packet_ports_.emplace_back(*uplink_->interface.ports[worker.GetIndex()], kernel_sink);
  RETURN_IF_ERROR(worker.AddDevice(port, handler));
  return &port;
}

absl::Status XdpEdges::SetPublicPrefixes(const std::set<Ipv4Prefix>& prefixes) {
  return uplink_ ? uplink_->interface.filter.SetDestinations(prefixes) : absl::OkStatus();
}

absl::Status XdpEdges::RefreshNextHops() {
  absl::Status status;
  if (underlay_) status.Update(RefreshNextHop(*underlay_));
  if (uplink_) status.Update(RefreshNextHop(*uplink_));
  return status;
}

absl::Status XdpEdges::RefreshNextHop(Edge& edge) {
  const io::NetworkInterface& device = edge.interface.device;
  const std::optional<io::Neighbor> neighbor = device.FindNeighbor(edge.gateway);
  absl::Status status;
  if (!neighbor || !neighbor->is_static) status = device.RefreshNeighbor(edge.gateway);
  std::optional<io::MacAddress> next_hop;
  if (neighbor) next_hop = neighbor->address;
  if (next_hop == edge.next_hop) return status;
  for (Worker* worker : edge.workers) {
    xdp::Port& port = *edge.interface.ports[worker->GetIndex()];
    RETURN_IF_ERROR(
        worker->GetMailbox().Post([&port, next_hop](Time) { port.SetNextHop(next_hop); }));
  }
  edge.next_hop = next_hop;
  return status;
}

}  // namespace shardnat::server
