#pragma once

// The body of a MessageType::kLookup: a LookupHeader, the route, the ConnectionNumber and the
// host's send time if the packet has a number, `group_miss` and the FlowTag unless they are 0, and
// the packet. Its size varies so that the usual lookup stays within kMaxOverhead.

#include <optional>

#include "tunnel/datagram.h"

namespace shardnat::tunnel {

struct LookupMessage {
  LookupHeader header;
  std::array<SliceId, kMaxRouteLength> route{};
  uint8_t route_length = 0;
  PacketMarks marks;
  CoarseTime host_send_time = 0;  // Only with a connection number.
  uint32_t group_miss = 0;        // See slice::PacketHeader.
  Bytes packet;
};

// Returns all of the body before `lookup.packet`. Sets the fields of `header` that describe it.
Buffer EncodeLookupPrefix(const LookupMessage& lookup, SliceMessageHeader& header);

// Returns nullopt if the untrusted `body` is truncated before its packet, or its route is too long.
std::optional<LookupMessage> DecodeLookup(const SliceMessageHeader& header, Bytes body);

}  // namespace shardnat::tunnel
