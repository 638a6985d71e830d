#pragma once

// Inspection of datagrams in transit, which are authenticated but not encrypted.

#include <string>
#include <vector>

#include "base/bytes.h"

namespace shardnat::sim {

// The job of a link's frame or of a tunnel datagram.
enum class FrameType : uint8_t {
  // The body is a packet.
  kOutbound,
  kLookup,
  kInbound,
  kDelivery,

  kRedirect,
  kSliceMessage,  // The body starts with a tunnel::TopicHeader.
  kMapRequest,
  kMapChunk,
  kReplication,
  kStoreRelay,
  kActivity,
  kState,
  kTenantRecords,
  kOther,
};

constexpr bool HasPacket(FrameType type) { return type <= FrameType::kDelivery; }

struct Frame {
  FrameType type = FrameType::kOther;
  Bytes body;
};

// Returns no frames for a heartbeat, a probe or an echo, and one for another tunnel datagram.
std::vector<Frame> ParseFrames(Bytes datagram);
bool ContainsFrame(Bytes datagram, FrameType type);

// Returns no bytes unless `datagram` is a tunnel datagram with a packet.
Bytes GetTunneledPacket(Bytes datagram);

// Lines for the trace, one for each frame.
std::vector<std::string> FormatDatagram(Bytes datagram);

}  // namespace shardnat::sim
