#pragma once

// The body of a MessageType::kLookup: a LookupHeader, the route, the ConnectionNumber and the
// host's send time if the packet has a number, and the packet. Its size varies so that the usual
// lookup stays within kMaxOverhead.

#include <optional>

#include "tunnel/datagram.h"

namespace shardnat::tunnel {

struct LookupMessage {
  LookupHeader header;
  std::array<SliceId, kMaxRouteLength> route{};
  uint8_t route_length = 0;
  PacketMarks marks;
  CoarseTime host_send_time = 0;  // Only with a connection number.
  Bytes packet;
};

// Returns all of the body before `lookup.packet`. Sets `header.route_length_and_marks`.
Buffer EncodeLookupPrefix(const LookupMessage& lookup, SliceMessageHeader& header);

// Returns nullopt if the untrusted `body` is truncated before its packet, or its route is too long.
std::optional<LookupMessage> DecodeLookup(const SliceMessageHeader& header, Bytes body);

}  // namespace shardnat::tunnel
