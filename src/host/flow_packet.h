#pragma once

#include <optional>

#include "host/datapath/flow_packet_reader.h"
#include "packet/packet_view.h"

namespace shardnat::host {

// Fills `head` from the untrusted `packet`.
void ReadPacketHead(Bytes packet, uint16_t segment_size, PacketHead& head);

// The flow of the valid `packet`, which an ICMP error has too.
FlowId GetFlowId(AttachmentKey attachment, const packet::PacketView& packet,
                 packet::Direction direction);

// Returns nothing for a valid `packet` that affects no entry.
std::optional<FlowPacket> ReadFlowPacket(AttachmentKey attachment, const packet::PacketView& packet,
                                         packet::Direction direction);

}  // namespace shardnat::host
