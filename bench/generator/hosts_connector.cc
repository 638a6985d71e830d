#include "bench/generator/hosts_connector.h"

#include "base/check.h"
#include "host/host_agent.h"
#include "os/clock.h"

namespace shardnat::bench {
namespace {

constexpr uint16_t kHostPort = 7000;
constexpr Duration kTimerScanInterval = 5ms;

VmId GetVmId(uint32_t vm_index) { return static_cast<VmId>(vm_index + 1); }

class HostsConnector final : public Connector, public EventSink, public host::VmPacketSink {
 public:
  HostsConnector(const Fabric& fabric, const Population& population, uint32_t lane, Port& port)
      : port_(port),
        lane_count_(population.GetLaneCount()),
        hosts_(population.GetHostCount() / lane_count_) {
    for (size_t index = 0; index < hosts_.size(); ++index) {
      const uint32_t host_index = index * lane_count_ + lane;
      Host& host = hosts_[index];
      host.output = &port;
      host.endpoint = {GetHostAddress(host_index), kHostPort};
      host.data_path.emplace(host.tables, wire::LinkSettings().replay_ring_bytes, host, *this,
                             [&host](const host::AgentEvent& event, Bytes packet) {
                               host.agent->HandleEvent(os::ReadClock(), event, packet);
                             });
      host.agent = MakeAgent(fabric, host_index, host);
    }
  }

  void SendPacket(Time now, uint32_t vm_index, Bytes packet) override {
    Host& host = hosts_[GetHostIndex(vm_index) / lane_count_];
    host.data_path->ForwardVmPacket(now, GetVmId(vm_index), packet);
    host.PollAgent(now);
  }

  void ExchangePackets() override {
    const Time now = os::ReadClock();
    port_.ExchangePackets([&](Bytes packet) { ReceiveDatagram(now, packet); });
    RunTimers(now);
  }

  // Whatever an agent could report also shows as loss.
  void ReportEvent(Event /*event*/) override {}
  void WritePacket(VmId vm, Bytes packet) override {
    DeliverPacket(GetVmAddress(ToNumber(vm) - 1), packet);
  }

 private:
  struct Host final : DatagramSender {
    void Send(std::span<const DatagramTrain> trains) override {
      for (const DatagramTrain& train : trains) {
        for (Bytes rest = train.bytes; !rest.empty();) {
          const size_t size = std::min<size_t>(train.segment_size, rest.size());
          output->SendDatagram(endpoint, train.destination, rest.first(size));
          rest = rest.subspan(size);
        }
      }
    }
    void PollAgent(Time now) {
      data_path->Flush();
      poll_time = agent->Poll(now, InputState::kDrained);
    }

    Port* output = nullptr;
    Endpoint endpoint;
    host::HostTables tables;
    std::optional<host::PacketForwarder> data_path;
    std::unique_ptr<host::HostAgent> agent;
    Time poll_time;
  };

  std::unique_ptr<host::HostAgent> MakeAgent(const Fabric& fabric, uint32_t host_index,
                                             Host& host) {
    const host::HostConfig config = {
        .id = static_cast<HostId>(host_index),
        .routers = fabric.routers,
        .slice_addresses = fabric.slice_addresses,
        .host_keys = wire::DeriveNodeKeys(fabric.cluster_keys, wire::PeerKind::kHost, host_index)};
    auto agent = std::make_unique<host::HostAgent>(
        config, host::HostEnvironment{.listen = host.endpoint, .announces_attachments = false},
        Random::CreateFromEntropy(), host.tables, *host.data_path, host, *this, *this);
    for (uint32_t index = host_index * kVmsPerHost; GetHostIndex(index) == host_index; ++index) {
      const wire::Attachment attachment = {
          GetVmId(index), static_cast<TenantId>(1 + index / kVmsPerHost % kTenantCount),
          GetVmAddress(index), config.id};
      SHARDNAT_CHECK(
          agent->AttachVm(tunnel::IssueToken(fabric.cluster_keys[0], attachment, host.endpoint))
              .ok());
    }
    return agent;
  }

  void ReceiveDatagram(Time now, Bytes packet) {
    const std::optional<UdpPacket> udp = ParseUdpPacket(packet);
    if (!udp) return DeliverPacket({}, packet);
    Host& host =
        hosts_.at((udp->destination.address.value - GetHostAddress(0).value) / lane_count_);
    payload_.assign(udp->payload.begin(), udp->payload.end());
    const Datagram datagram = {.source = udp->source, .bytes = payload_};
    if (!host.data_path->ForwardDatagram(now, datagram.source, datagram.bytes)) {
      host.agent->Receive(now, {&datagram, 1});
    }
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

  Port& port_;
  uint32_t lane_count_;
  std::vector<Host> hosts_;
  std::vector<uint8_t> payload_;  // The port's queue is read-only.
  size_t scan_index_ = 0;
  Time scan_time_;
};

}  // namespace

std::unique_ptr<Connector> MakeHostsConnector(const Fabric& fabric, const Population& population,
                                              uint32_t lane, Port& port) {
  return std::make_unique<HostsConnector>(fabric, population, lane, port);
}

}  // namespace shardnat::bench
