#pragma once

// Inspection of datagrams in transit, which are authenticated but not encrypted.

#include <string>
#include <vector>

#include "wire/frame.h"

namespace shardnat::sim {

// Returns no frames for a heartbeat or handshake.
std::vector<wire::Frame> ParseFrames(MutableBytes datagram);

bool ContainsFrame(MutableBytes datagram, wire::FrameType type);

// One line for the trace.
std::string FormatFrame(const wire::Frame& frame);

}  // namespace shardnat::sim
