#pragma once

// A number that identifies a simulated packet on both sides of the gateway.

#include <optional>
#include <string>

#include "packet/testing/packet_builder.h"

namespace shardnat::sim {

using PacketId = uint32_t;

// Puts `id` in a TCP option, or at the start of a UDP or ICMP payload.
void AddPacketTag(packet::PacketSpec& spec, PacketId id);
std::optional<PacketId> FindPacketTag(const packet::PacketView& packet);

// "packet 12 tcp 10.0.0.2:40000 > 203.0.113.1:443 flags 0x02"
std::string FormatPacket(const packet::PacketView& packet);

}  // namespace shardnat::sim
