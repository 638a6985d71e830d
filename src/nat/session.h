#pragma once

#include <string_view>

#include "base/address.h"
#include "base/ids.h"
#include "nat/session_entry.h"
#include "nat/tick.h"
#include "packet/flow_key.h"
#include "packet/packet_view.h"

namespace shardnat::nat {

using packet::Direction;

// A session's index in its slice, from 1. The owner chooses it, so it is the same on all replicas.
// It is reused after the commit of the session's Delete.
using SessionId = uint32_t;
inline constexpr SessionId kSessionIdLimit = 1 << 24;

// Whether the inbound, unfragmented `packet` belongs to `session`.
inline bool IsDestination(const Session& session, const packet::PacketView& packet) {
  return session.protocol == packet.flow_protocol &&
         session.GetRemoteEndpoint() == packet.flow_source &&
         session.GetPublicEndpoint() == packet.flow_destination;
}

// Whether `packet` must not be tracked or translated before a renewal. See IdleState.
inline bool NeedsRenewalFor(const Session& session, const packet::PacketView& packet) {
  return session.idle_state != IdleState::kCurrent && packet.kind != packet::PacketKind::kIcmpError;
}

// Whether `packet` must be dropped: an ICMP error cannot renew `session`, and without a renewal a
// former replica does not know that no other flow has the port.
inline bool IsErrorForStaleSession(const Session& session, const packet::PacketView& packet) {
  return session.idle_state != IdleState::kCurrent && packet.kind == packet::PacketKind::kIcmpError;
}

// Covers the binding, `has_ended` and `connection_number`. A restart treats the other fields as
// uncertain in any case.
uint32_t ComputeChecksum(const Session& session);

// "pending", "active", "ended", "dormant", "deleting" or "unconfirmed".
std::string_view GetStateName(const Session& session);

}  // namespace shardnat::nat
