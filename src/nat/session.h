#pragma once

#include <cstdint>
#include <string_view>

#include "base/address.h"
#include "base/ids.h"
#include "nat/arena.h"
#include "nat/tick.h"
#include "packet/flow_key.h"
#include "packet/packet_view.h"
#include "tunnel/packet_marks.h"

namespace shardnat::nat {

using packet::Direction;

// A session's index in one table, from 1. Ids are dense, reused, and differ between replicas.
using SessionId = uint32_t;

// The Session::referrer of a session that its flow's home has created.
inline constexpr SliceId kNoReferrer{0xffff};

enum class SessionStatus : uint8_t {
  kFree,
  kPending,      // The Create is not committed. Outbound packets wait.
  kLive,         // The only status in which packets are translated.
  kDeleting,     // The Delete is not committed. Outbound packets wait, and then find no session.
  kUnconfirmed,  // It was pending or deleting when this replica lost ownership.
  kRestoring,    // Its Delete is revoked by a record that is not committed. Outbound packets wait.
};

enum class IdleState : uint8_t {
  kCurrent,
  // The timeout has passed since the last known packet, and the session remains only because a
  // failed owner may have translated a later one. Further takeovers do not extend its life, so a
  // packet must wait until the buddy has left this state.
  kOverdue,
  kRenewing,  // The Update that ends kOverdue may not be committed yet.
};

// Binds one flow to one public endpoint.
// The flow's fields are stored separately so that a session fills exactly one cache line.
struct alignas(kCacheLineSize) Session {
  VmId vm{};
  TenantId tenant{};
  Ipv4Address inside_address;
  Ipv4Address remote_address;
  Ipv4Address public_address;
  uint16_t inside_port = 0;
  uint16_t remote_port = 0;
  uint16_t public_port = 0;
  SliceId referrer = kNoReferrer;  // The slice that had no port for the flow and sent it here.
  packet::Protocol protocol = packet::Protocol::kTcp;
  SessionStatus status = SessionStatus::kFree;

  IdleState idle_state = IdleState::kCurrent;
  // The owner is about to delete the session, so the fast paths of both replicas leave its packets
  // to the owner's worker. Such a packet clears the flag.
  bool is_expiring = false;
  // The flow has ended and has left its tenant's cap, but a deposed replica may still translate it.
  // So the session keeps its port, and the flow's next admission revives it.
  bool has_ended = false;
  // A takeover may still lose `connection_number`, so a packet that can open a session must wait.
  bool is_number_uncommitted = false;
  Tick last_packet_tick = 0;                   // Or the time of the end, if that is later.
  tunnel::ConnectionNumber connection_number;  // The highest of the flow's packets.

  bool CanTranslate() const { return status == SessionStatus::kLive && !has_ended; }
  // For a packet that can open a session. Otherwise a late notice could end its connection.
  bool HasCommittedNumber(tunnel::ConnectionNumber number) const {
    return !is_number_uncommitted && number <= connection_number;
  }
  Endpoint GetInsideEndpoint() const { return {inside_address, inside_port}; }
  Endpoint GetRemoteEndpoint() const { return {remote_address, remote_port}; }
  Endpoint GetPublicEndpoint() const { return {public_address, public_port}; }
  packet::FlowKey GetFlow() const {
    return {tenant, protocol, GetInsideEndpoint(), GetRemoteEndpoint()};
  }

  // Whether the inbound, unfragmented `packet` belongs to this session.
  bool IsDestinationOf(const packet::PacketView& packet) const {
    return protocol == packet.flow_protocol && GetRemoteEndpoint() == packet.flow_source &&
           GetPublicEndpoint() == packet.flow_destination;
  }
  // Whether `packet` must not be tracked or translated before a renewal. See IdleState.
  bool NeedsRenewalFor(const packet::PacketView& packet) const {
    return idle_state != IdleState::kCurrent && packet.kind != packet::PacketKind::kIcmpError;
  }
};
static_assert(sizeof(Session) == kCacheLineSize);

// "pending", "active", "ended", "deleting" or "unconfirmed".
std::string_view GetStateName(const Session& session);

}  // namespace shardnat::nat
