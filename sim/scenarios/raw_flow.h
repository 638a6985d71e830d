#pragma once

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {

// A flow whose every packet the test builds, for headers that Traffic does not produce.
class RawFlow {
 public:
  // Sends the first packet, and for TCP completes a handshake after which each side's next sequence
  // number is 1. `spec.inside_port` must not be 0.
  RawFlow(Scenario& sim, const FlowSpec& spec,
          const packet::PacketSpec& first_packet = {.tcp_flags = packet::tcp::kSyn});

  Endpoint GetPublicEndpoint() const { return public_endpoint_; }

  // Sets the protocol and the endpoints of `spec` as `sender` knows them.
  packet::PacketBuffer BuildPacket(Side sender, packet::PacketSpec spec) const;
  void SendPacket(Side sender, packet::PacketBuffer packet);
  // Sends one packet and returns everything that any endpoint receives as a result.
  std::vector<RawPacket> ExchangePacket(Side sender, const packet::PacketSpec& spec);
  // Whether the packet reaches the other side, and nothing else is sent.
  bool IsTranslated(Side sender, const packet::PacketSpec& spec);

 private:
  Scenario& sim_;
  FlowSpec spec_;
  Endpoint public_endpoint_;
};

// Sends `packet` of `vm` as a copy that has arisen behind its `host`, which does not track it.
void SendCopyBehindHost(Scenario& sim, Node host, VmId vm, packet::PacketBuffer packet);

// From now on, only a VM's host sees its RSTs.
void DropResetsOfVms(Scenario& sim);

// Waits for the packets in transit and returns those that no Flow sent.
std::vector<RawPacket> CollectRawPackets(Scenario& sim);

}  // namespace shardnat::sim
