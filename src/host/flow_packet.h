#pragma once

#include <optional>

#include "host/datapath/flow_entry.h"
#include "packet/packet_view.h"

namespace shardnat::host {

// The flow of the valid `packet`, which an ICMP error has too.
FlowId GetFlowId(AttachmentKey attachment, const packet::PacketView& packet,
                 packet::Direction direction);

// Returns nothing for a valid `packet` that affects no entry: an ICMP error, a fragment other than
// the first, an outbound echo reply or an inbound echo request.
std::optional<FlowPacket> ReadFlowPacket(AttachmentKey attachment, const packet::PacketView& packet,
                                         packet::Direction direction);

}  // namespace shardnat::host
