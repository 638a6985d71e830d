#pragma once

#include <cstdint>
#include <string_view>

#include "base/address.h"
#include "base/ids.h"
#include "nat/arena.h"
#include "nat/dns_tracker.h"
#include "nat/tcp_tracker.h"
#include "nat/tick.h"
#include "packet/flow_key.h"
#include "packet/packet_view.h"
#include "tunnel/packet_marks.h"

namespace shardnat::nat {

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

// Binds one flow to one public endpoint.
// The flow's fields are stored separately so that a session fills exactly one cache line.
struct alignas(kCacheLineSize) Session {
  VmId vm{};
  TenantId tenant{};
  Ipv4Address inside_address;
  Ipv4Address remote_address;
  Ipv4Address public_address;
  Tick last_packet_tick = 0;
  // The owner is about to delete the session, so the fast paths of both replicas leave its packets
  // to the owner's worker. Such a packet clears the flag.
  bool is_expiring = false;
  SliceId referrer = kNoReferrer;  // The slice that had no port for the flow and sent it here.
  union {
    TcpTracker tcp_tracker{};  // If `protocol` is kTcp.
    DnsTracker dns_tracker;    // Otherwise. It is not replicated.
  };
  packet::Protocol protocol : 5 = packet::Protocol::kTcp;
  SessionStatus status : 3 = SessionStatus::kFree;
  FlowState flow_state = 0;
  uint16_t inside_port = 0;
  uint16_t remote_port = 0;
  uint16_t public_port = 0;
  // The flow has ended and has left its tenant's cap, but a deposed replica may still translate it.
  // So the session keeps its port, and the flow's next admission revives it.
  bool has_ended = false;
  // A takeover may still lose `connection_number`, so a packet that can open a session must wait.
  bool is_number_uncommitted = false;
  // The highest of the flow's packets. See tunnel::CloseNotice.
  tunnel::ConnectionNumber connection_number;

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

  // For a session that another owner may have tracked packets of.
  void MarkInherited() {
    protocol == packet::Protocol::kTcp ? tcp_tracker.MarkInherited() : dns_tracker.GiveUp();
  }

  // Whether the inbound, unfragmented `packet` belongs to this session.
  bool IsDestinationOf(const packet::PacketView& packet) const {
    return protocol == packet.flow_protocol && GetRemoteEndpoint() == packet.flow_source &&
           GetPublicEndpoint() == packet.flow_destination;
  }
  // True if the outbound `packet` starts a new connection on the tuple of this closed one.
  bool IsReopenedBy(const packet::PacketView& packet) const {
    return packet.IsInitialSyn() && IsClosed(flow_state);
  }
  // Whether the outbound `packet` is a SYN that has not been tracked on this session before.
  bool MayBeRestartedBy(const packet::PacketView& packet) const {
    return packet.IsInitialSyn() && !tcp_tracker.HasTrackedSyn(packet);
  }
  // Whether `packet` must not be tracked or translated before a renewal. See kOverdue.
  bool NeedsRenewalFor(const packet::PacketView& packet) const {
    return (flow_state & (kOverdue | kRenewing)) != 0 &&
           packet.kind != packet::PacketKind::kIcmpError;
  }
};
static_assert(sizeof(Session) == 2 * kCacheLineSize);

// "pending", "deleting", "unconfirmed" or "ended"; for a live TCP session "opening", "established",
// "half_closed" or "closed"; for any other live session "active".
std::string_view GetStateName(const Session& session);

}  // namespace shardnat::nat
