#pragma once

// Inspection of datagrams in transit, which are authenticated but not encrypted.

#include <optional>
#include <string>
#include <vector>

#include "wire/frame.h"

namespace shardnat::sim {

// Returns no frames for a heartbeat, a handshake or a tunnel datagram.
std::vector<wire::Frame> ParseFrames(MutableBytes datagram);

// The type of the frame that has the job of a tunnel datagram. Returns nullopt for a probe, an
// echo, a host's hello and its answer, and a datagram of a link.
std::optional<wire::FrameType> GetTunnelContent(Bytes datagram);

// Returns no bytes unless `datagram` is a tunnel datagram with a packet.
Bytes GetTunneledPacket(MutableBytes datagram);

// Also tests GetTunnelContent().
bool ContainsFrame(MutableBytes datagram, wire::FrameType type);

// Lines for the trace: one for each frame, or one for a tunnel datagram other than a probe or echo.
std::vector<std::string> FormatDatagram(MutableBytes datagram);

}  // namespace shardnat::sim
