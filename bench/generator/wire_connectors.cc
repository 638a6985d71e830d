#include "bench/generator/wire_connectors.h"

#include <algorithm>
#include <array>

#include "bench/generator/population.h"
#include "packet/ip_header.h"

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
  explicit PlainConnector(Port& port) : port_(port) {}

  void SendPacket(Time /*now*/, uint32_t /*vm_index*/, Bytes packet) override {
    port_.SendPacket(packet);
  }

  void ExchangePackets() override {
    port_.ExchangePackets([this](Bytes packet) { DeliverPacket({}, packet); });
  }

 private:
  Port& port_;
};

class VxlanConnector final : public Connector {
 public:
  VxlanConnector(Port& port, Endpoint gateway) : port_(port), gateway_(gateway) {}

  void SendPacket(Time /*now*/, uint32_t vm_index, Bytes packet) override {
    const Endpoint source = {GetHostAddress(GetHostIndex(vm_index)), gateway_.port};
    port_.SendDatagram(source, gateway_, kTunnelHeaders, packet);
  }

  void ExchangePackets() override {
    port_.ExchangePackets([this](Bytes packet) { DecapsulatePacket(packet); });
  }

 private:
  // Delivers a malformed or misdirected packet to no VM, so that it fails verification.
  void DecapsulatePacket(Bytes outer_packet) {
    const std::optional<UdpPacket> datagram = ParseUdpPacket(outer_packet);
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

  Port& port_;
  Endpoint gateway_;
};

}  // namespace

std::unique_ptr<Connector> MakePlainConnector(Port& port) {
  return std::make_unique<PlainConnector>(port);
}

std::unique_ptr<Connector> MakeVxlanConnector(Port& port, Endpoint gateway) {
  return std::make_unique<VxlanConnector>(port, gateway);
}

}  // namespace shardnat::bench
