#include "bench/generator/wire_connectors.h"

#include <algorithm>
#include <array>

#include "bench/generator/population.h"
#include "packet/ip_header.h"
#include "xdp/udp_port.h"

namespace shardnat::bench {
namespace {

constexpr std::array<uint8_t, 22> kTunnelHeaders = {
    8, 0, 0, 0, 0, 0, 1, 0,  // VXLAN network 1.
    2, 0, 0, 0, 0, 1,        // To the gateway.
    2, 0, 0, 0, 0, 2,        // From a host.
    8, 0,                    // IPv4.
};

class PlainConnector final : public Connector {
 public:
  explicit PlainConnector(WireQueue queue) : queue_(queue) {}

  void SendPacket(Time /*now*/, uint32_t /*vm_index*/, Bytes packet) override {
    const MutableBytes frame = queue_.output->AppendPacket(packet.size());
    std::copy_n(packet.begin(), frame.size(), frame.begin());
  }

  void ExchangePackets() override {
    queue_.output->FlushPackets();
    for (const MutableBytes packet : queue_.input->ReadPackets()) DeliverPacket({}, packet);
  }

 private:
  WireQueue queue_;
};

class VxlanConnector final : public Connector {
 public:
  VxlanConnector(WireQueue queue, Endpoint gateway) : queue_(queue), gateway_(gateway) {}

  void SendPacket(Time /*now*/, uint32_t vm_index, Bytes packet) override {
    const Endpoint source = {GetHostAddress(GetHostIndex(vm_index)), gateway_.port};
    const MutableBytes payload = xdp::AppendUdpPacket(*queue_.output, source, gateway_,
                                                      kTunnelHeaders.size() + packet.size());
    if (payload.empty()) return;
    StoreUnaligned(payload.data(), kTunnelHeaders);
    std::copy(packet.begin(), packet.end(), &payload[kTunnelHeaders.size()]);
  }

  void ExchangePackets() override {
    queue_.output->FlushPackets();
    for (const MutableBytes packet : queue_.input->ReadPackets()) DecapsulatePacket(packet);
  }

 private:
  // Delivers a malformed or misdirected packet to no VM, so that it fails verification.
  void DecapsulatePacket(MutableBytes outer_packet) {
    const std::optional<xdp::UdpPacket> datagram = xdp::ParseUdpPacket(outer_packet);
    if (!datagram ||
        datagram->payload.size() < kTunnelHeaders.size() + packet::ipv4::kMinHeaderSize) {
      return DeliverPacket({}, outer_packet);
    }
    const Bytes packet = datagram->payload.subspan(kTunnelHeaders.size());
    const Ipv4Address vm_address = packet::ipv4::GetDestinationAddress(packet);
    const uint32_t host_index = (vm_address.value - kVmPrefix.base.value) / kVmAddressesPerHost;
    const bool is_local = datagram->destination.address == GetHostAddress(host_index);
    DeliverPacket(is_local ? vm_address : Ipv4Address(), packet);
  }

  WireQueue queue_;
  Endpoint gateway_;
};

}  // namespace

std::unique_ptr<Connector> MakePlainConnector(WireQueue queue) {
  return std::make_unique<PlainConnector>(queue);
}

std::unique_ptr<Connector> MakeVxlanConnector(WireQueue queue, Endpoint gateway) {
  return std::make_unique<VxlanConnector>(queue, gateway);
}

}  // namespace shardnat::bench
