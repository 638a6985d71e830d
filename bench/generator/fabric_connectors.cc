#include "bench/generator/fabric_connectors.h"

#include "base/check.h"
#include "base/status.h"
#include "host/host_agent.h"
#include "host/routed_agent.h"
#include "io/udp_socket.h"
#include "os/clock.h"
#include "upstream/upstream_peer.h"
#include "xdp/udp_port.h"

namespace shardnat::bench {
namespace {

constexpr uint16_t kHostPort = 7000;
constexpr Duration kTimerScanInterval = 5ms;
// The length of a busy worker's iteration. The wait counts as delay.
constexpr Duration kFlushInterval = 100us;

VmId GetVmId(uint32_t vm_index) { return static_cast<VmId>(vm_index + 1); }

// Receives the output of the cores.
class CoreConnector : public Connector,
                      public EventSink,
                      public host::VmPacketSink,
                      public PacketSink {
 public:
  // Whatever a core could report also shows as loss.
  void ReportEvent(Event /*event*/) override {}
  void WritePacket(VmId vm, Bytes packet) override {
    DeliverPacket(GetVmAddress(ToNumber(vm) - 1), packet);
  }
  void WritePacket(Bytes packet) override { DeliverPacket({}, packet); }

 protected:
  std::unique_ptr<host::Agent> MakeAgent(const Fabric& fabric, uint32_t host_index,
                                         DatagramSender& sender,
                                         const wire::LinkSettings& link = {}) {
    host::HostConfig config = {
        .id = static_cast<HostId>(host_index),
        .routers = fabric.routers,
        .host_keys = wire::DeriveNodeKeys(fabric.cluster_keys, wire::PeerKind::kHost, host_index)};
    config.link = link;
    const Endpoint listen{GetHostAddress(host_index), kHostPort};
    std::unique_ptr<host::Agent> agent;
    if (fabric.is_routed) {
      agent = std::make_unique<host::RoutedAgent>(
          config, host::HostEnvironment{listen}, Random::CreateFromEntropy(), sender, *this, *this);
    } else {
      agent = std::make_unique<host::HostAgent>(config, Random::CreateFromEntropy(), sender, *this,
                                                *this);
    }
    for (uint32_t index = host_index * kVmsPerHost; GetHostIndex(index) == host_index; ++index) {
      const wire::Attachment attachment = {
          GetVmId(index), static_cast<TenantId>(1 + index / kVmsPerHost % kTenantCount),
          GetVmAddress(index), config.id};
      SHARDNAT_CHECK(
          agent->AttachVm(tunnel::IssueToken(fabric.cluster_keys[0], attachment, listen)).ok());
    }
    return agent;
  }
};

class WireHostsConnector final : public CoreConnector {
 public:
  WireHostsConnector(const Fabric& fabric, const Population& population, uint32_t lane,
                     WireQueue queue)
      : queue_(queue),
        lane_count_(population.GetLaneCount()),
        hosts_(population.GetHostCount() / lane_count_) {
    for (size_t index = 0; index < hosts_.size(); ++index) {
      const uint32_t host_index = index * lane_count_ + lane;
      Host& host = hosts_[index];
      host.output = queue.output;
      host.endpoint = {GetHostAddress(host_index), kHostPort};
      // A lane reads one queue, so its hosts can link to only one router worker.
      host.agent = MakeAgent(fabric, host_index, host, {.max_full_mesh_worker_count = 0});
    }
  }

  void SendPacket(Time now, uint32_t vm_index, Bytes packet) override {
    Host& host = hosts_[GetHostIndex(vm_index) / lane_count_];
    host.agent->ReceiveFromVm(now, GetVmId(vm_index), {&packet, 1});
    host.PollAgent(now);
  }

  void ExchangePackets() override {
    queue_.output->FlushPackets();
    const std::span<const MutableBytes> packets = queue_.input->ReadPackets();
    const Time now = os::ReadClock();
    for (const MutableBytes packet : packets) ReceiveDatagram(now, packet);
    RunTimers(now);
  }

 private:
  struct Host final : DatagramSender {
    void Send(std::span<const DatagramTrain> trains) override {
      for (const DatagramTrain& train : trains) xdp::AppendTrain(*output, endpoint, train);
    }
    void PollAgent(Time now) { poll_time = agent->Poll(now, InputState::kDrained); }

    xdp::Port* output = nullptr;
    Endpoint endpoint;
    std::unique_ptr<host::Agent> agent;
    Time poll_time;
  };

  void ReceiveDatagram(Time now, MutableBytes packet) {
    const std::optional<xdp::UdpPacket> udp = xdp::ParseUdpPacket(packet);
    if (!udp) return DeliverPacket({}, packet);
    Host& host =
        hosts_.at((udp->destination.address.value - GetHostAddress(0).value) / lane_count_);
    const Datagram datagram = {.source = udp->source, .bytes = udp->payload};
    host.agent->Receive(now, {&datagram, 1});
    host.PollAgent(now);
  }

  // Visits the hosts in turn at a steady pace, so that their heartbeats do not form bursts.
  void RunTimers(Time now) {
    if (scan_time_ == Time()) {
      for (size_t index = 0; index < hosts_.size(); ++index)
        hosts_[index].poll_time = now + index * 1ms;
    }
    scan_time_ = std::max(scan_time_, now - kTimerScanInterval);
    for (; scan_time_ < now; scan_time_ += kTimerScanInterval / hosts_.size()) {
      scan_index_ = (scan_index_ + 1) % hosts_.size();
      if (hosts_[scan_index_].poll_time <= now) hosts_[scan_index_].PollAgent(now);
    }
  }

  WireQueue queue_;
  uint32_t lane_count_;
  std::vector<Host> hosts_;
  size_t scan_index_ = 0;
  Time scan_time_;
};

class SocketConnector : public CoreConnector {
 public:
  explicit SocketConnector(std::unique_ptr<io::UdpTransport> transport)
      : transport_(std::move(transport)) {}

  void ExchangePackets() override {
    if (const Time now = os::ReadClock(); now >= flush_time_) {
      GetCore().Poll(now, input_state_);
      flush_time_ = now + kFlushInterval;
    }
    input_state_ = batch_.ReadSocket(transport_->GetSockets()[0], SocketIndex::kPrimary);
    GetCore().Receive(os::ReadClock(), batch_.GetDatagrams());
  }

 protected:
  DatagramSender& GetSender() { return *transport_; }
  virtual NodeCore& GetCore() = 0;

 private:
  std::unique_ptr<io::UdpTransport> transport_;
  io::ReceiveBatch batch_;
  Time flush_time_;
  InputState input_state_ = InputState::kDrained;
};

class HostConnector final : public SocketConnector {
 public:
  HostConnector(std::unique_ptr<io::UdpTransport> transport, const Fabric& fabric,
                uint32_t host_index)
      : SocketConnector(std::move(transport)), agent_(MakeAgent(fabric, host_index, GetSender())) {}

  void SendPacket(Time now, uint32_t vm_index, Bytes packet) override {
    agent_->ReceiveFromVm(now, GetVmId(vm_index), {&packet, 1});
  }

 private:
  NodeCore& GetCore() override { return *agent_; }

  std::unique_ptr<host::Agent> agent_;
};

class UpstreamConnector final : public SocketConnector {
 public:
  UpstreamConnector(std::unique_ptr<io::UdpTransport> transport,
                    const upstream::UpstreamConfig& config)
      : SocketConnector(std::move(transport)),
        peer_(config, Random::CreateFromEntropy(), GetSender(), *this, *this) {}

  void SendPacket(Time now, uint32_t /*vm_index*/, Bytes packet) override {
    peer_.ReceiveFromInternet(now, {&packet, 1});
  }

 private:
  NodeCore& GetCore() override { return peer_; }

  upstream::UpstreamPeer peer_;
};

}  // namespace

std::unique_ptr<Connector> MakeWireHostsConnector(const Fabric& fabric,
                                                  const Population& population, uint32_t lane,
                                                  WireQueue queue) {
  return std::make_unique<WireHostsConnector>(fabric, population, lane, queue);
}

absl::StatusOr<std::unique_ptr<Connector>> OpenHostConnector(const Fabric& fabric,
                                                             uint32_t host_index) {
  ASSIGN_OR_RETURN(auto transport, io::UdpTransport::Open({Endpoint()}));
  return std::make_unique<HostConnector>(std::move(transport), fabric, host_index);
}

absl::StatusOr<std::unique_ptr<Connector>> OpenUpstreamConnector(const Fabric& fabric,
                                                                 uint32_t lane) {
  ASSIGN_OR_RETURN(auto transport, io::UdpTransport::Open({Endpoint()}));
  const upstream::UpstreamConfig config = {
      .id = lane,
      .routers = fabric.routers,
      .upstream_keys = wire::DeriveNodeKeys(fabric.cluster_keys, wire::PeerKind::kUpstream, lane),
      .prefixes = {GetServerPrefix(lane)}};
  return std::make_unique<UpstreamConnector>(std::move(transport), config);
}

}  // namespace shardnat::bench
